package courier

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/cosmos/gogoproto/proto"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/x/changeover/types"
)

// paperModule is the module of a [paperChain], and the account that sends it headers.
type paperModule struct {
	*paperChain
	bridges []int64
	kept    sync.Map // encoded headers, by height
	// intercept may answer the n-th transaction in the module's place.
	intercept func(n int32) (answered bool, _ error)
	sent      atomic.Int32
}

func (*paperModule) Address() string { return "courier" }

func (m *paperModule) Submit(_ context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
	if n := m.sent.Add(1); m.intercept != nil {
		if answered, err := m.intercept(n); answered {
			return nil, err
		}
	}
	encoded := msgs[0].(*types.MsgKeepHandoff).SignedHeader
	signed, err := types.ParseSignedHeader(encoded)
	if err == nil {
		m.kept.Store(signed.Height, encoded)
	}
	return nil, err
}

// hasHeader reports whether the module has the handoff's header, with all its signatures.
func (m *paperModule) hasHeader() bool {
	kept, _ := m.kept.Load(m.handoff)
	encoded, _ := kept.([]byte)
	return bytes.Equal(encoded, m.encoded(m.signed(m.handoff)))
}

func (*paperModule) encoded(signed cmttypes.SignedHeader) []byte {
	encoded, _ := signed.ToProto().Marshal()
	return encoded
}

func (m *paperModule) answer(method string, request []byte) proto.Message {
	var asked types.QueryPastValidatorsRequest // the height comes first in each request
	_ = asked.Unmarshal(request)
	switch method {
	case "History":
		handoff := m.signed(m.handoff)
		return &types.QueryHistoryResponse{Changeovers: []types.Changeover{{Id: 1, HandoffHeight: m.handoff, HandoffHash: handoff.Hash()}}}
	case "Bridges":
		var answer types.QueryBridgesResponse
		for _, height := range m.bridges {
			signed := m.signed(height)
			answer.Bridges = append(answer.Bridges, types.Bridge{Height: height, Hash: signed.Hash()})
		}
		return &answer
	case "PastValidators":
		var answer types.QueryPastValidatorsResponse
		for _, v := range m.setAt(asked.Height).Validators {
			answer.Validators = append(answer.Validators, types.Validator{PubKey: types.PublicKey{Ed25519: v.PubKey.Bytes()}, Power: v.VotingPower})
		}
		return &answer
	case "HandoffHeader":
		if kept, ok := m.kept.Load(asked.Height); ok {
			return &types.QueryHandoffHeaderResponse{SignedHeader: kept.([]byte)}
		}
	}
	return nil
}

// stockNode is an endpoint with no block below base, whose height rises. A lie replaces the module's answer to one query.
func (m *paperModule) stockNode(t *testing.T, base int64, lies map[string]proto.Message) string {
	blocks := m.serve(t, untampered)
	var risen atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request rpctypes.RPCRequest
		var params struct {
			Height, Path string
			Data         cmtbytes.HexBytes
		}
		body, _ := io.ReadAll(r.Body)
		if json.Unmarshal(body, &request) != nil || json.Unmarshal(request.Params, &params) != nil {
			return
		}
		reply := func(result any) { _ = json.NewEncoder(w).Encode(rpctypes.NewRPCSuccessResponse(request.ID, result)) }
		height, _ := strconv.ParseInt(params.Height, 10, 64)
		switch {
		case request.Method == "abci_query":
			method := strings.TrimPrefix(params.Path, "/changeover.v1.Query/")
			response := abci.ResponseQuery{Codespace: sdkerrors.RootCodespace, Code: sdkerrors.ErrKeyNotFound.ABCICode()}
			if answer := cmp.Or(lies[method], m.answer(method, params.Data)); answer != nil {
				response = abci.ResponseQuery{}
				response.Value, _ = proto.Marshal(answer)
			}
			reply(coretypes.ResultABCIQuery{Response: response})
		case request.Method == "header" && height == 0:
			header := *m.signed(m.tip).Header
			header.Height += risen.Add(1)
			reply(coretypes.ResultHeader{Header: &header})
		case 0 < height && height < base:
			_ = json.NewEncoder(w).Encode(rpctypes.RPCInternalError(request.ID, fmt.Errorf("height %d is not available, lowest height is %d", height, base)))
		default:
			if response, err := http.Post(blocks, "application/json", bytes.NewReader(body)); err == nil {
				defer response.Body.Close()
				_, _ = io.Copy(w, response.Body)
			}
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// keptThrough runs a keeper of the module's headers, and its feed.
func (m *paperModule) keptThrough(t *testing.T, rpc ...string) {
	board := &statusBoard{log: slog.New(slog.DiscardHandler)}
	tips, err := newFeed(ChainConfig{ID: testChain, RPC: rpc}, board)
	require.NoError(t, err)
	tips.changesHands = true
	chain, err := ibcclient.Dial(testChain, rpc...)
	require.NoError(t, err)
	keeper := newHeaderKeeper(chain, &dutySender{Submitter: m, common: &budget{}}, tips, board)
	var running sync.WaitGroup
	running.Go(func() { tips.run(t.Context()) })
	running.Go(func() { keeper.run(t.Context()) })
	t.Cleanup(running.Wait)
}

func TestAHeaderIsSentUntilTheModuleReturnsIt(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]error{
		"a lagging node refuses it":         &ibcclient.Refusal{Log: types.ErrHandoffHeader.Wrap("block 100 was no handoff").Error()},
		"a liar says that it is in a block": nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := &paperModule{paperChain: newPaperChain(4, 1000, 100), intercept: func(n int32) (bool, error) { return n == 1, first }}
			m.keptThrough(t, m.stockNode(t, 1, nil))
			require.Eventually(t, m.hasHeader, ibcclienttest.Patience, tick)
		})
	}
}

func TestNoEndpointCanKeepAHeaderFromTheModule(t *testing.T) {
	t.Parallel()
	chain := newPaperChain(4, 1000, 100)
	for name, lies := range map[string]map[string]proto.Message{
		"an empty answer":         {"HandoffHeader": &types.QueryHandoffHeaderResponse{}},
		"the true header":         {"HandoffHeader": &types.QueryHandoffHeaderResponse{SignedHeader: new(paperModule).encoded(chain.signed(100))}},
		"a history that omits it": {"History": &types.QueryHistoryResponse{}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := &paperModule{paperChain: chain}
			m.keptThrough(t, m.stockNode(t, 1, lies), m.stockNode(t, 1, nil))
			require.Eventually(t, m.hasHeader, ibcclienttest.Patience, tick)
		})
	}
}

func TestAThinCommitIsReplaced(t *testing.T) {
	t.Parallel()
	m := &paperModule{paperChain: newPaperChain(4, 1000, 100)}
	full := m.signed(100)
	thin := &cmttypes.Commit{Height: 100, BlockID: full.Commit.BlockID, Signatures: slices.Clone(full.Commit.Signatures)}
	thin.Signatures[0] = cmttypes.NewCommitSigAbsent()
	m.kept.Store(int64(100), m.encoded(cmttypes.SignedHeader{Header: full.Header, Commit: thin}))
	m.keptThrough(t, m.stockNode(t, 1, nil))
	require.Eventually(t, m.hasHeader, ibcclienttest.Patience, tick)
}

func TestABridgesHeaderIsKeptToo(t *testing.T) {
	t.Parallel()
	m := &paperModule{paperChain: newPaperChain(4, 1000, 100), bridges: []int64{100}}
	m.keptThrough(t, m.stockNode(t, 1, map[string]proto.Message{"History": &types.QueryHistoryResponse{}}))
	require.Eventually(t, m.hasHeader, ibcclienttest.Patience, tick)
}

// keeperAt is a keeper whose rounds the test makes.
func (m *paperModule) keeperAt(t *testing.T, rpc string) *headerKeeper {
	chain, err := ibcclient.Dial(testChain, rpc)
	require.NoError(t, err)
	return newHeaderKeeper(chain, &dutySender{Submitter: m, common: &budget{}}, nil, &statusBoard{log: slog.New(slog.DiscardHandler)})
}

func TestAHandoffsHeaderThatNobodyHasIsARiskUntilItIsKept(t *testing.T) {
	t.Parallel()
	m := &paperModule{paperChain: newPaperChain(4, 1000, 100)}
	k := m.keeperAt(t, m.stockNode(t, 103, nil))
	require.False(t, k.round(t.Context()))
	missing := k.ledgers[0].unkept[0]
	missing.since, missing.notBefore = time.Now().Add(-2*keptWithin), time.Time{}
	require.Equal(t, NoPath, k.risk().Cause)

	m.kept.Store(int64(100), m.encoded(m.signed(100)))
	require.False(t, k.round(t.Context()))
	require.Zero(t, k.risk())
	require.Zero(t, m.sent.Load())
}

// The old validators go on signing after the handoff, as in an overlap.
func newOverlappingChain(leftAt int64) *paperChain {
	c := newPaperChain(4, leftAt, 100)
	c.next = cmttypes.NewValidatorSet(append(c.old.Copy().Validators, c.next.Copy().Validators...))
	c.next.TotalVotingPower()
	return c
}

func TestAClientThatCannotBeGivenTheHandoffHeaderCrossesInTheOverlap(t *testing.T) {
	t.Parallel()
	for name, kept := range map[string]bool{"the header is lost": false, "the way to it is pruned": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := &paperModule{paperChain: newOverlappingChain(50)} // only three of the four have signed L, which is not enough
			if kept {
				m.kept.Store(int64(100), m.encoded(m.signed(100)))
			}
			crossed := m.follow(t, ibctm.Fraction{Numerator: 3, Denominator: 4}, m.stockNode(t, 103, nil))
			require.Eventually(t, crossed, ibcclienttest.Patience, tick)
		})
	}
}
