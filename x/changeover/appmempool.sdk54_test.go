//go:build ignore

package changeover_test

import (
	"sync"
	"testing"
	"time"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	simtestutil "github.com/cosmos/cosmos-sdk/testutil/sims"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/module/wired"
	"example.org/changeover/x/changeover/types"
)

// withAppMempool has a plan, and a mempool that passes on whatever it is given.
func withAppMempool(t *testing.T) *chain {
	var held [][]byte
	mempool := func(app *baseapp.BaseApp) {
		app.SetInsertTxHandler(func(req *abci.RequestInsertTx) (*abci.ResponseInsertTx, error) {
			held = append(held, req.Tx)
			return &abci.ResponseInsertTx{}, nil
		})
		app.SetReapTxsHandler(func(*abci.RequestReapTxs) (res *abci.ResponseReapTxs, _ error) {
			res, held = &abci.ResponseReapTxs{Txs: held}, nil
			return res, nil
		})
	}
	params := cmttypes.DefaultConsensusParams().ToProto()
	params.Evidence.MaxAgeDuration = unbonding
	c := startChainWith(t, func(c *chain) (err error) {
		c.app, err = larkspur.New(log.NewNopLogger(), c.db, simtestutil.EmptyAppOptions{}, baseapp.SetChainID(chainID), mempool)
		return err
	}, genesisOf(t, oldSet), params, 1, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	c.blocks(2)
	c.do(plan(t, listOf(listedSet), types.Rules{}))
	c.blocks(4)
	return c
}

func (c *chain) reap() [][]byte { return must(c.app.ReapTxs(&abci.RequestReapTxs{})).Txs }

func (c *chain) proposeFromNothing() [][]byte {
	return must(c.app.PrepareProposal(&abci.RequestPrepareProposal{Height: c.height + 1, Time: c.now, MaxTxBytes: 1 << 20})).Txs
}

func TestHeartbeatsTravelBesideAnAppMempool(t *testing.T) {
	c := withAppMempool(t)
	own, peers, payment := c.encode(c.heartbeat("listed1", c.height-2)), c.encode(c.notice("old1")), []byte("a payment")
	require.Zero(t, must(c.app.CheckTx(&abci.RequestCheckTx{Tx: own})).Code)
	require.Zero(t, must(c.app.InsertTx(&abci.RequestInsertTx{Tx: peers})).Code)
	require.Zero(t, must(c.app.InsertTx(&abci.RequestInsertTx{Tx: payment})).Code)
	require.Equal(t, [][]byte{own, peers, payment}, c.reap())
	require.Empty(t, c.reap())

	second, strangers := c.encode(c.heartbeat("listed1", c.height-3)), c.encode(c.heartbeat("nobody", c.height-2))
	require.Equal(t, types.ErrEarlyHeartbeat.ABCICode(), must(c.app.CheckTx(&abci.RequestCheckTx{Tx: second})).Code)
	require.Equal(t, abci.CodeTypeRetry, must(c.app.InsertTx(&abci.RequestInsertTx{Tx: strangers})).Code)

	c.block()
	require.Equal(t, [][]byte{own, peers}, c.reap(), "a block has left them out")
	proposed := c.proposeFromNothing()
	require.Equal(t, [][]byte{own, peers}, proposed)
	c.block(proposed...)
	require.True(t, c.validatorStatus("listed1").Counted)
	require.True(t, c.validatorStatus("old1").GaveNotice)
	require.Empty(t, c.reap())
	require.Empty(t, c.proposeFromNothing())
}

// CometBFT takes no lock for a peer's transaction. This is for the race detector.
func TestAnAppMempoolsHeartbeatsAreCheckedWhileBlocksAreCommitted(t *testing.T) {
	c := withAppMempool(t)
	strangers, done := c.encode(c.heartbeat("nobody", c.height-2)), make(chan struct{})
	var gossip sync.WaitGroup
	gossip.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
				if res, err := c.app.InsertTx(&abci.RequestInsertTx{Tx: strangers}); err != nil || res.Code == abci.CodeTypeOK {
					t.Error("a stranger's heartbeat was not refused:", err)
				}
			}
		}
	})
	c.blocks(20)
	close(done)
	gossip.Wait()
	require.Empty(t, c.reap())
}

func TestOurNodeCarriesHeartbeatsBesideAnAppMempoolItself(t *testing.T) {
	c := withAppMempool(t)
	parts, _ := wired.Of(c.app)
	parts.NodeCarries.Store(true)
	require.Zero(t, must(c.app.CheckTx(&abci.RequestCheckTx{Tx: c.encode(c.heartbeat("listed1", c.height-2))})).Code)
	require.Empty(t, c.reap())
	require.Empty(t, c.proposeFromNothing())
}
