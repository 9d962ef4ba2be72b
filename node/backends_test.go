package node_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/internal/standard/nodehooks"
	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/node"
)

const (
	// idle is a daemon whose app hash never changes. CometBFT makes a block whenever it has, whatever create_empty_blocks says.
	idle = "idle"
	// picky has a CheckTx method of its own.
	picky = "picky"
)

type idleApp struct{ abci.Application }

func (a idleApp) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	res, err := a.Application.FinalizeBlock(ctx, req)
	if err == nil {
		res = new(*res)
		res.AppHash = make([]byte, 32)
	}
	return res, err
}

type pickyApp struct{ *larkspur.App }

func (a pickyApp) CheckTx(req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if bytes.Contains(req.Tx, []byte(people.Address(1).String())) {
		return &abci.ResponseCheckTx{Code: 77, Log: "not from this account"}, nil
	}
	return a.App.CheckTx(req)
}

func init() {
	daemons[idle] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return idleApp{app} }}
	programs[picky] = func(root *cobra.Command) {
		node.AddCommands(root, "", cosmos.Creator(func(logger log.Logger, db dbm.DB, options servertypes.AppOptions) servertypes.Application {
			app, err := larkspur.New(logger, db, options, server.DefaultBaseappOptions(options)...)
			if err != nil {
				panic(err)
			}
			return pickyApp{app}
		}), nil, node.Options{})
	}
}

// awaitRefusal returns once the node refuses a transaction for a reason, by a code or by an error.
func (p *process) awaitRefusal(tx cmttypes.Tx, reason string) {
	p.t.Helper()
	p.await("refuse a transaction for "+reason, func() bool {
		res, err := p.BroadcastTxSync(p.t.Context(), tx)
		if err != nil {
			return strings.Contains(err.Error(), reason)
		}
		require.NotZero(p.t, res.Code, "it was accepted")
		return strings.Contains(res.Log, reason)
	})
}

func TestAStandardNodeMakesNoEmptyBlocksIfToldNotTo(t *testing.T) {
	behindBothMempools(t, 1, 0, func(t *testing.T, nodes []*process) {
		validator := nodes[0]
		validator.kind, validator.config.Consensus.CreateEmptyBlocks = idle, false
		start(validator)
		validator.submit(payment(t, 1))
		first := validator.awaitSaved(payment(t, 1))
		time.Sleep(20 * validator.config.Consensus.TimeoutCommit) // in which it would have made blocks
		validator.submit(payment(t, 2))
		for height := validator.awaitSaved(payment(t, 2)); height > max(first, 2); height-- {
			block, err := validator.Block(t.Context(), &height)
			require.NoError(t, err)
			require.NotEmpty(t, block.Block.Txs, "block %d", height)
		}
	})
}

func TestAStandardNodeObeysItsMinimumGasPriceAndRefusesAForgery(t *testing.T) {
	behindBothMempools(t, 1, 0, func(t *testing.T, nodes []*process) {
		validator := nodes[0]
		validator.gasPrice = "0.1ulark"
		start(validator)
		send := banktypes.NewMsgSend(people.Address(1), people.Address(0), sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, 1)))
		paying := func(number uint64, fee int64) cmttypes.Tx {
			return larkspurtest.SignedTx(t, people.Key(1), population.AccountNumber(number), 0, sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, fee)), send)
		}
		const enough = 1_000_000
		validator.awaitRefusal(paying(1, 1), "insufficient fee")
		validator.awaitRefusal(paying(2, enough), "signature verification failed")
		validator.submit(paying(1, enough))
		validator.awaitSaved(paying(1, enough))
	})
}

func TestTheMempoolsSizeIsAmongCometBFTsMetrics(t *testing.T) {
	behindBothMempools(t, 1, 1, func(t *testing.T, nodes []*process) {
		entry, address := nodes[1], testport.Reserve(t)
		entry.config.Mempool.Broadcast = false
		entry.config.Instrumentation.Prometheus, entry.config.Instrumentation.PrometheusListenAddr = true, address
		start(nodes...)
		entry.leave(payment(t, 1))
		entry.await("count the payment", func() bool {
			reply, err := http.Get("http://" + address + "/metrics") //nolint:noctx // the node is ours, and await bounds it
			if err != nil {
				return false
			}
			defer reply.Body.Close()
			text, _ := io.ReadAll(reply.Body)
			return strings.Contains(string(text), `cometbft_mempool_size{chain_id="`+larkspurtest.ChainID+`"} 1`+"\n")
		})
	})
}

func TestAnApplicationsOwnCheckTxIsCalledUnasked(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	validator.kind = picky
	validator.useStore(node.StockStore)
	start(validator)
	validator.awaitRefusal(payment(t, 1), "not from this account")
	validator.submit(payment(t, 2))
	validator.awaitSaved(payment(t, 2))
	require.Contains(t, validator.logLines("Using CometBFT's mempool"), "CheckTx method of its own")
}
