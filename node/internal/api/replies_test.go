package api

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/rpc"
)

// someBlocks has every block from its base to the ninth, but for the seventh.
type someBlocks struct {
	comet.Blocks
	base, loaded, metas atomic.Int64
}

func (b *someBlocks) Base() int64 { return b.base.Load() }
func (*someBlocks) Height() int64 { return 9 }

func (b *someBlocks) LoadBlock(height int64) *cmttypes.Block {
	if b.loaded.Add(1); height == 7 {
		return nil
	}
	block := cmttypes.MakeBlock(height, [][]cmttypes.Tx{nil, {}, {[]byte("tx"), {}, {0xff}}}[height%3], &cmttypes.Commit{}, nil)
	block.ChainID = `<a>"data":{"txs":[]`
	return block
}

func (b *someBlocks) LoadBlockMeta(height int64) *cmttypes.BlockMeta {
	b.metas.Add(1)
	return &cmttypes.BlockMeta{BlockID: cmttypes.BlockID{Hash: []byte{byte(height)}}, Header: cmttypes.Header{ChainID: "<é>", Height: height}}
}

func someResults(height int64) *abci.ResponseFinalizeBlock {
	odd := []abci.Event{{}, {Type: "a", Attributes: []abci.EventAttribute{}}, {Type: "<b>", Attributes: []abci.EventAttribute{
		{}, {Key: "k,", Value: strings.Repeat("long,", 40), Index: true}, {Value: "\"é\u2028\x00\xff"},
	}}}
	return []*abci.ResponseFinalizeBlock{
		{AppHash: []byte{1}, TxResults: []*abci.ExecTxResult{}, Events: []abci.Event{}, ValidatorUpdates: []abci.ValidatorUpdate{}},
		{
			AppHash: []byte{1}, Events: odd, TxResults: []*abci.ExecTxResult{
				{}, {Data: []byte{}, Events: []abci.Event{}}, {Data: bytes.Repeat([]byte{0xff}, 200), GasWanted: 1 << 60, GasUsed: -1, Events: odd},
				{Code: 300, Log: "<\"é>", Info: "\\", Codespace: "sdk"},
			},
			ValidatorUpdates:      []abci.ValidatorUpdate{abci.Ed25519ValidatorUpdate(make([]byte, 32), 5)},
			ConsensusParamUpdates: new(cmttypes.DefaultConsensusParams().ToProto()),
		},
	}[height%2]
}

func TestASharedReplyIsTheOneThatEachWouldHaveHad(t *testing.T) {
	blocks, db := &someBlocks{}, dbm.NewMemDB()
	env := &rpccore.Environment{BlockStore: blocks, StateStore: comet.NewStateStore(db, comet.StateStoreOptions{}), Logger: cmtlog.NewNopLogger()}
	for _, height := range []int64{4, 5, 6, 9} {
		require.NoError(t, env.StateStore.SaveFinalizeBlockResponse(height, someResults(height)))
	}
	routes := rpc.Routes{Stock: env.GetRoutes(), Shortcuts: []rpc.Shortcut{ShareReplies(blocks, db, blocks.Height)}}
	stock := http.NewServeMux()
	rpcserver.RegisterRPCFuncs(stock, routes.Stock, env.Logger)
	shared := rpc.NewServer(cmtconfig.DefaultRPCConfig(), routes, env.Logger)
	ask := func(of http.Handler, call string) string {
		w, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(call))
		if strings.HasPrefix(call, "/") {
			request = httptest.NewRequest(http.MethodGet, call, nil)
		}
		if of.ServeHTTP(w, request); strings.Contains(call, "},{") { // the head of a batch's answer is sent before any is known
			return w.Body.String()
		}
		return fmt.Sprintln(w.Code, w.Header().Get("Cache-Control"), w.Body)
	}
	const five = `{"jsonrpc":"2.0","id":12,"method":"block","params":{"height":"5"}}`
	calls := []string{
		five, "[" + five + "]", "[" + five + "," + five + "]", five[1:], strings.Replace(five, "block", "blocks", 1),
		strings.Replace(five, "12", `"mine"`, 1), strings.Replace(five, "12", "null", 1),
	}
	for _, method := range []string{"block", "block_results", "header"} {
		calls = append(calls, "/"+method, "/"+method+"?height=5", "/"+method+"?height=05", "/"+method+"?height=0x5", "/"+method+"?height=5&height=6")
		for _, height := range []string{`"0"`, `"4"`, `"5"`, `"6"`, `"7"`, `"10"`, "null"} {
			calls = append(calls, strings.NewReplacer(`"5"`, height, "block", method).Replace(five), "/"+method+"?height="+height)
		}
	}
	for _, base := range []int64{1, 6} {
		blocks.base.Store(base)
		for _, call := range calls {
			require.Equal(t, ask(stock, call), ask(shared, call), call)
		}
	}
	whole := strings.NewReplacer(`"5"`, `"9"`, "block", "block_results").Replace(five)
	own := strings.Replace(whole, `"9"`, `"9","without_txs":true`, 1)
	require.Equal(t, ask(stock, whole), ask(stock, own))
	require.Equal(t, regexp.MustCompile(`"txs_results":.*,"finalize`).ReplaceAllString(ask(stock, whole), `"txs_results":null,"finalize`), ask(shared, own))
	require.Equal(t, ask(stock, whole), ask(shared, whole))

	before := blocks.loaded.Load()
	for range 2 {
		ask(shared, strings.Replace(five, "5", "8", 1))
		ask(shared, "/block?height=8")
	}
	require.Equal(t, before+1, blocks.loaded.Load())
	before = blocks.metas.Load()
	for range 2 {
		ask(shared, "/header?height=8")
	}
	require.Equal(t, before+1, blocks.metas.Load())
}
