package node_test

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"

	"example.org/changeover/internal/testing/testport"
)

// A question has one true answer, however far the chain goes on. REST passes its questions on to gRPC.
type question struct {
	path string
	// request is set for a call by gRPC, and rest for one by REST.
	request []byte
	rest    bool
	// lowest is the first block that it needs, and stateAt the height of the state that it names, if any.
	lowest, stateAt int64
	// open is set if it reaches the latest block, of which a node in a stall is unsure.
	open bool
}

// someQuestion is about the blocks up to top, which have all the payments that there will be, at those heights.
func someQuestion(random *rand.Rand, top int64, payments []cmttypes.Tx, paidAt []int64) question {
	i, height, other := random.IntN(len(payments)), 2+random.Int64N(top-1), 2+random.Int64N(top-1)
	if random.IntN(3) == 0 {
		height = paidAt[i]
	}
	payer, hash := people.Address(uint64(i+1)).String(), fmt.Sprintf("%X", payments[i].Hash())
	// The last two are not read as they are written.
	bounds := []question{
		{path: fmt.Sprint("HEIGHT=", height), lowest: height},
		{path: fmt.Sprint("HEIGHT<=", height), lowest: 1},
		{path: fmt.Sprint("HEIGHT>=", height, " AND HEIGHT<=", top), lowest: height},
		{path: fmt.Sprint("HEIGHT=", height, " AND HEIGHT<=", top), lowest: 1},
		{path: fmt.Sprint("HEIGHT>=", other, " AND HEIGHT>=", height, " AND HEIGHT<=", top), lowest: height},
	}[random.IntN(5)]
	event := []string{"", "message.module='records' AND ", "message.sender='" + payer + "' AND ", "tx.acc_seq EXISTS AND "}[random.IntN(4)]
	ofTxs := url.QueryEscape(event + strings.ReplaceAll(bounds.path, "HEIGHT", "tx.height"))
	ofBlocks := url.QueryEscape(strings.ReplaceAll(bounds.path, "HEIGHT", "block.height"))
	paging := fmt.Sprintf("&page=%d&per_page=%d&order_by=%%22%s%%22", 1+random.IntN(2), random.IntN(4), []string{"", "asc", "desc"}[random.IntN(3)])
	all := []question{
		{path: "/tx_search?query=%22" + ofTxs + "%22" + paging, lowest: bounds.lowest},
		{path: "/block_search?query=%22" + ofBlocks + "%22" + paging, lowest: bounds.lowest},
		{path: "/cosmos/tx/v1beta1/txs?limit=2&order_by=2&query=" + ofTxs, lowest: bounds.lowest},
		{path: "/tx_search?query=%22message.sender='" + payer + "'%22", lowest: 1, open: true},
		{path: "/tx_search?query=%22tx.hash='" + hash + "'%22", lowest: paidAt[i], open: true},
		{path: "/tx?hash=0x" + hash, lowest: paidAt[i]},
		{path: "/cosmos/tx/v1beta1/txs/" + hash, lowest: paidAt[i]},
		{path: "/cosmos/bank/v1beta1/balances/" + payer, lowest: height, stateAt: height},
		{path: "/cosmos/auth/v1beta1/accounts/" + payer, lowest: height, stateAt: height},
	}
	for _, path := range []string{
		"/block?height=", "/block_results?height=", "/header?height=", "/commit?height=", "/validators?height=",
		"/cosmos/base/tendermint/v1beta1/blocks/", "/cosmos/base/tendermint/v1beta1/validatorsets/", "/cosmos/tx/v1beta1/txs/block/",
	} {
		all = append(all, question{path: fmt.Sprint(path, height), lowest: height})
	}
	return all[random.IntN([]int{3, len(all)}[random.IntN(2)])] // searches have most forms
}

// A witnessed node is asked over HTTP.
type witnessed struct {
	*process
	name, rest string
}

// reply has the refusal's words if refused is set.
func (w witnessed) reply(q question) (reply string, refused bool) {
	if q.request != nil {
		return w.replyByGRPC(q)
	}
	address := w.rpc
	if q.rest || strings.HasPrefix(q.path, "/cosmos/") {
		address = w.rest
	}
	request, err := http.NewRequestWithContext(w.t.Context(), http.MethodGet, "http://"+address+q.path, nil)
	require.NoError(w.t, err)
	if q.stateAt > 0 {
		request.Header.Set("X-Cosmos-Block-Height", fmt.Sprint(q.stateAt))
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(w.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(w.t, err)
	var rpc struct {
		Error  json.RawMessage
		Result struct{ Response struct{ Code uint32 } }
	}
	require.NoError(w.t, json.Unmarshal(body, &rpc))
	return ownHeight.ReplaceAllString(string(body), ""), response.StatusCode != http.StatusOK || rpc.Error != nil || rpc.Result.Response.Code != 0
}

// ownHeight is in a list of blocks.
var ownHeight = regexp.MustCompile(`"last_height":"\d+",`)

func (w witnessed) replyByGRPC(q question) (reply string, refused bool) {
	conn, err := grpc.NewClient(w.grpc, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(w.t, err)
	defer conn.Close()
	ctx := w.t.Context()
	if q.stateAt > 0 {
		ctx = metadata.AppendToOutgoingContext(ctx, "x-cosmos-block-height", fmt.Sprint(q.stateAt))
	}
	var request, answer emptypb.Empty // which keep any fields as they are
	request.ProtoReflect().SetUnknown(q.request)
	if err := conn.Invoke(ctx, q.path, &request, &answer); err != nil {
		return string(must(json.Marshal(err.Error()))), true
	}
	return string(must(json.Marshal(fmt.Sprintf("%+q", answer.ProtoReflect().GetUnknown())))), false
}

// lacksState comes within a reply of the service ABCIQuery.
const lacksState = "does not have the state of height"

var (
	lacksBlocks = regexp.MustCompile("cannot search blocks below|lowest height is|are pruned|failed to load state at height|height has not been pruned|" + lacksState)
	sizes       = regexp.MustCompile(`"(block_size|num_txs)":"\d+"`)
)

// requireTruth reports whether the node has answered. It may say that it is catching up, but in the end only if it lacks a block that is needed.
func (w witnessed) requireTruth(oracle witnessed, q question, truth string, invalid bool) bool {
	var reply string
	var refused, lacking bool
	w.await("answer "+q.path, func() bool {
		reply, refused = w.reply(q)
		status, err := w.Status(w.t.Context())
		require.NoError(w.t, err)
		lacking = q.lowest < status.SyncInfo.EarliestBlockHeight
		return !refused || lacking || !strings.Contains(reply, "catching up")
	})
	if (refused || strings.Contains(reply, lacksState)) && lacking && (lacksBlocks.MatchString(reply) || strings.Contains(reply, "catching up")) {
		return false
	}
	switch {
	case lacking && strings.Contains(reply, `"block_size":"-1"`): // no header has them
		truth = sizes.ReplaceAllString(truth, `"$1":"-1"`)
	case lacking && strings.HasPrefix(q.path, "/tx") && !strings.Contains(reply, `"proof"`): // CometBFT, too, has no proof once a block is pruned
		truth, _ = oracle.reply(question{path: strings.Replace(q.path, "prove=true", "prove=false", 1)})
	}
	require.JSONEq(w.t, truth, reply, "%s: %s", w.name, q.path)
	return !invalid
}

func TestEveryAnswerIsAnUnmodifiedNodesOrATrueRefusal(t *testing.T) {
	const seed, rounds = 1, 250
	nodes := newNetwork(t, 1, 6)
	var all []witnessed
	for i, name := range []string{"unmodified", "fast", "standard", "standard, pruned", "fast, joined", "standard, joined"} {
		w := witnessed{nodes[i+1], name, testport.Reserve(t)}
		if !strings.HasPrefix(name, "fast") {
			standard(w.process)
		}
		settings, _ := os.ReadFile(w.path("config", "app.toml"))
		require.NoError(t, os.WriteFile(w.path("config", "app.toml"), fmt.Appendf(settings, "\n[api]\nenable = true\naddress = 'tcp://%s'\n", w.rest), 0o600))
		all = append(all, w)
	}
	validator, oracle, ours, joiners := nodes[0], all[0], all[1:], nodes[5:]
	oracle.kind, all[3].keepBlocks = stockDaemon, 1
	var payments []cmttypes.Tx
	var paidAt []int64
	pay := func() int64 {
		for range 4 {
			tx := payment(t, uint64(len(payments)+1))
			validator.submit(tx)
			payments, paidAt = append(payments, tx), append(paidAt, validator.awaitSaved(tx))
		}
		return paidAt[len(paidAt)-1]
	}
	start(nodes[:5]...)
	validator.awaitReady(2)
	fleeting := func(from int64) []pastTruth {
		oracle.await("have that block", func() bool {
			status, err := oracle.Status(t.Context())
			return err == nil && status.SyncInfo.LatestBlockHeight > from
		})
		return oracle.fleetingTruths()
	}
	paid := pay()
	past := fleeting(paid)
	validator.awaitReady(paid + 4*snapshotEvery)
	for _, p := range joiners {
		p.trust(validator)
	}
	start(joiners...)
	for _, p := range joiners {
		p.awaitReady(validator.status().Height)
	}
	top := pay() + 2
	past = append(past, fleeting(top+2)...)
	for _, w := range ours {
		w.awaitReady(past[len(past)-1].stateAt + 2)
	}

	random := rand.New(rand.NewPCG(seed, 0))
	compare := func(stalled bool) {
		answered := map[string]int{}
		var questions []question
		for range rounds {
			questions = append(questions, someQuestion(random, top, payments, paidAt))
		}
		for _, i := range []int{random.IntN(4), 4 + random.IntN(4)} { // from before the joiners came, and after
			block, err := oracle.Block(t.Context(), &paidAt[i])
			require.NoError(t, err)
			questions = append(questions, everyRoute(t, random, subject{block.Block, payments[i], people.Address(uint64(i + 1))})...)
		}
		for _, q := range questions {
			if stalled && q.open {
				continue
			}
			truth, invalid := oracle.reply(q)
			for _, w := range ours {
				if w.requireTruth(oracle, q, truth, invalid) {
					answered[w.name]++
				}
			}
		}
		for _, then := range past {
			for _, w := range ours {
				w.requireTruth(oracle, then.question, then.truth, false)
			}
		}
		t.Log(len(questions), answered)
		require.Len(t, answered, len(ours))
		require.Greater(t, answered["standard"], rounds/2)
	}
	compare(false)
	validator.kill()
	for _, w := range ours {
		w.await("be unsure", func() bool {
			status, err := w.Status(t.Context())
			return err == nil && status.SyncInfo.CatchingUp
		})
	}
	compare(true)
}
