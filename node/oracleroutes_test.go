package node_test

import (
	"encoding/base64"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	rpccore "github.com/cometbft/cometbft/rpc/core"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"example.org/changeover/internal/larkspur"
)

// notCompared are the routes that write, or tell of the node itself, or of whichever block it has last.
var notCompared = regexp.MustCompile(`^(broadcast_.*|(un)?subscribe(_all)?|health|status|net_info|abci_info|(dump_)?consensus_state|(num_)?unconfirmed_txs?|check_tx)$` +
	`|/(BroadcastTx|Simulate|GetNodeInfo|GetSyncing|GetLatest.*)$|^/cosmos.base.node`)

// moduleAccounts makes up each account that does not exist yet. From SDK 0.54 on its number is drawn from the header, and an
// unmodified node gives every query its newest. So that node's answer for a height is true only while it has no later block.
const moduleAccounts = "/cosmos.auth.v1beta1.Query/ModuleAccounts"

// fleetingTruths has an unmodified node's answers to moduleAccounts, by each route, for the block that it has last.
func (w witnessed) fleetingTruths() (all []pastTruth) {
	last := func() int64 {
		info, err := w.ABCIInfo(w.t.Context()) // which waits for a commit that has begun
		require.NoError(w.t, err)
		return info.Response.LastBlockHeight
	}
	for _, route := range []question{{path: moduleAccounts, request: []byte{}}, {path: "/cosmos/auth/v1beta1/module_accounts"}, {path: "/abci_query"}} {
		w.await("answer between two blocks", func() bool {
			q, height := route, last()
			if q.lowest, q.stateAt = height, height; q.path == "/abci_query" {
				q.path += fmt.Sprintf("?path=%%22%s%%22&height=%d", moduleAccounts, height)
			}
			truth, refused := w.reply(q)
			if refused || last() != height {
				return false
			}
			all = append(all, pastTruth{q, truth})
			return true
		})
	}
	return all
}

type pastTruth struct {
	question
	truth string
}

// A subject is the payment that one round of questions is about.
type subject struct {
	block *cmttypes.Block
	tx    cmttypes.Tx
	payer sdk.AccAddress
}

// everyRoute has a question for each route of the RPC, and for each service's method one by gRPC, by abci_query and by REST.
func everyRoute(t *testing.T, random *rand.Rand, s subject) []question {
	all := rpcQuestions(t, s)
	methods := map[string]protoreflect.MethodDescriptor{}
	for file := range larkspur.Encoding().InterfaceRegistry.RangeFiles {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				name := fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(j).Name())
				if (service.Name() == "Query" || service.Name() == "Service") && !strings.HasPrefix(name, "/testpb.") && !notCompared.MatchString(name) {
					methods[name] = service.Methods().Get(j)
				}
			}
		}
	}
	delete(methods, moduleAccounts) // see fleetingTruths
	for _, name := range slices.Sorted(maps.Keys(methods)) {
		all = append(all, serviceQuestions(random, s, name, methods[name])...)
	}
	return all
}

func rpcQuestions(t *testing.T, s subject) (all []question) {
	height, hash := fmt.Sprint("height=", s.block.Height), fmt.Sprint("hash=0x", s.block.Hash())
	parameters := map[string]string{
		"block": height, "block_results": height, "commit": height, "header": height, "validators": height, "consensus_params": height,
		"block_by_hash": hash, "header_by_hash": hash, "genesis": "", "genesis_chunked": "chunk=0",
		"blockchain":   fmt.Sprint("minHeight=", s.block.Height, "&maxHeight=", s.block.Height),
		"tx":           fmt.Sprintf("hash=0x%X&prove=true", s.tx.Hash()),
		"tx_search":    "prove=true&query=%22tx." + height + "%22",
		"block_search": "query=%22block." + height + "%22",
		"abci_query":   fmt.Sprintf("path=%%22/store/acc/key%%22&data=0x01%X&prove=true&%s", s.payer.Bytes(), height),
	}
	for _, route := range slices.Sorted(maps.Keys(new(rpccore.Environment).GetRoutes())) {
		if notCompared.MatchString(route) {
			continue
		}
		require.Contains(t, parameters, route)
		all = append(all, question{path: "/" + route + "?" + parameters[route], lowest: s.block.Height})
	}
	return all
}

var (
	restRoute    = regexp.MustCompile(`get:\s*"([^"]+)"`)
	restVariable = regexp.MustCompile(`\{([^=}]+)[^}]*\}`)
)

func serviceQuestions(random *rand.Rand, s subject, name string, method protoreflect.MethodDescriptor) []question {
	request, values := dynamicpb.NewMessage(method.Input()), url.Values{}
	for i := range method.Input().Fields().Len() {
		field := string(method.Input().Fields().Get(i).Name())
		value, part := s.valueOf(field), dynamicpb.NewMessage(method.Input())
		text := fmt.Sprintf("{%q:%q}", field, value)
		if field == "pagination" {
			field, value = "pagination.limit", fmt.Sprint(random.IntN(4))
			text = fmt.Sprintf(`{"pagination":{"limit":%s}}`, value)
		}
		if protojson.Unmarshal([]byte(text), part) == nil { // or else the field is of another type, and stays empty
			proto.Merge(request, part)
			values.Set(field, value)
		}
	}
	q := question{lowest: s.block.Height}
	if method.Parent().Name() == "Query" {
		q.stateAt = q.lowest
	}
	q.open = strings.Contains(name, "Service/Tx") // these only translate, and name no height
	byGRPC, byABCI, byREST := q, q, q
	byGRPC.path, byGRPC.request = name, append([]byte{}, must(proto.Marshal(request))...)
	byABCI.open = q.open || strings.HasSuffix(name, "/ABCIQuery")
	byABCI.path = fmt.Sprintf("/abci_query?path=%%22%s%%22&data=0x%X&height=%d", name, byGRPC.request, s.block.Height)
	route := restRoute.FindStringSubmatch(prototext.Format(method.Options()))
	if route == nil {
		return []question{byGRPC, byABCI}
	}
	byREST.rest, byREST.path = true, restVariable.ReplaceAllStringFunc(route[1], func(variable string) string {
		field := restVariable.FindStringSubmatch(variable)[1]
		values.Del(field)
		return url.PathEscape(s.valueOf(field))
	})
	byREST.path += "?" + values.Encode()
	return []question{byGRPC, byABCI, byREST}
}

// valueOf guesses by its name what a field of a request wants. A wrong guess compares two errors.
func (s subject) valueOf(field string) string {
	has := func(words ...string) bool {
		return slices.ContainsFunc(words, func(word string) bool { return strings.Contains(field, word) })
	}
	operator := secp256k1.GenPrivKeyFromSecret([]byte("operator 0")).PubKey().Address()
	switch {
	case has("height"):
		return fmt.Sprint(s.block.Height)
	case has("validator"):
		return sdk.ValAddress(operator).String()
	case has("delegator"):
		return sdk.AccAddress(operator).String()
	case has("cons_address"):
		return sdk.ConsAddress(s.block.ProposerAddress).String()
	case has("addr", "owner", "grant", "voter", "depositor"):
		return s.payer.String()
	case has("denom"):
		return larkspur.Denom
	case has("hash"):
		return fmt.Sprintf("%X", s.tx.Hash())
	}
	if value, known := map[string]string{
		"tx_bytes": base64.StdEncoding.EncodeToString(s.tx), "query": fmt.Sprint("tx.height=", s.block.Height),
		"path": "/store/acc/key", "data": base64.StdEncoding.EncodeToString(append([]byte{1}, s.payer...)),
		"name": "gov", "status": "BOND_STATUS_BONDED", "params_type": "voting",
		"port_id": "transfer", "channel_id": "channel-0", "client_id": "07-tendermint-0", "connection_id": "connection-localhost",
	}[field]; known {
		return value
	}
	return "1"
}
