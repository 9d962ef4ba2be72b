package fast

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/rpc"
)

// someBlocks has every block from its base, but for the seventh.
type someBlocks struct {
	base   int64
	loaded int
}

func (b *someBlocks) Block(_ *rpctypes.Context, height *int64) (*coretypes.ResultBlock, error) {
	if b.loaded++; height == nil {
		height = new(int64(9))
	}
	if *height < b.base || *height == 7 {
		return nil, errors.New("not here")
	}
	block := cmttypes.MakeBlock(*height, []cmttypes.Tx{[]byte("tx")}, &cmttypes.Commit{}, nil)
	block.ChainID = "<a>"
	return &coretypes.ResultBlock{Block: block}, nil
}

func (b *someBlocks) BlockResults(_ *rpctypes.Context, height *int64) (*coretypes.ResultBlockResults, error) {
	if *height < b.base || *height == 7 {
		return nil, errors.New("not here")
	}
	return &coretypes.ResultBlockResults{Height: *height, TxsResults: []*abci.ExecTxResult{{Log: "<a>"}}}, nil
}

func TestASharedReplyIsTheOneThatEachWouldHaveHad(t *testing.T) {
	blocks := &someBlocks{}
	routes := rpc.Routes{Stock: map[string]*rpcserver.RPCFunc{
		"block":         rpcserver.NewRPCFunc(blocks.Block, "height"),
		"block_results": rpcserver.NewRPCFunc(blocks.BlockResults, "height"),
	}}
	stock := http.NewServeMux()
	rpcserver.RegisterRPCFuncs(stock, routes.Stock, cmtlog.NewNopLogger())
	routes.Shortcuts = []rpc.Shortcut{shareReplies(*newExecutedBlocks(blocks, func(height int64) bool { return height >= blocks.base }))}
	shared := rpc.NewServer(cmtconfig.DefaultRPCConfig(), routes, cmtlog.NewNopLogger())
	ask := func(of http.Handler, call string) string {
		w := httptest.NewRecorder()
		of.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(call)))
		return w.Body.String()
	}
	const five = `{"jsonrpc":"2.0","id":12,"method":"block","params":{"height":"5"}}`
	calls := []string{
		five, "[" + five + "]", "[" + five + "," + five + "]", five[1:], strings.Replace(five, "block", "blockchain", 1),
		strings.Replace(five, "12", `"mine"`, 1), strings.Replace(five, "12", "null", 1),
		strings.Replace(five, "5", "6", 1), strings.Replace(five, "5", "7", 1), strings.Replace(five, `"5"`, "null", 1),
	}
	for _, height := range []string{"5", "6", "7"} {
		calls = append(calls, strings.NewReplacer("5", height, "block", "block_results").Replace(five))
	}
	for _, blocks.base = range []int64{1, 6} {
		for _, call := range calls {
			require.Equal(t, ask(stock, call), ask(shared, call), call)
		}
	}
	before := blocks.loaded
	ask(shared, strings.Replace(five, "5", "6", 1))
	require.Equal(t, before, blocks.loaded)
}
