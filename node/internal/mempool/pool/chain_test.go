package pool

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/node/internal/failures"
	"example.org/changeover/node/internal/txindex"
)

var (
	people     = population.New(5, 50, 0)
	testLimits = Limits{Txs: 10_000, Bytes: 10 << 20, TxBytes: 100_000, BlockBytes: 1 << 20}
	validator  = ed25519.GenPrivKey().PubKey()
)

// chain is a pool on a real application, whose blocks and clock the test makes.
type chain struct {
	*Pool
	t      *testing.T
	app    *larkspur.App
	blocks *blocks
}

// blocks is a [History].
type blocks struct {
	txs, results sync.Map
	server       *blocks // nil if none answers
}

func (b *blocks) Ask(_ context.Context, txs cmttypes.Txs, skipped txindex.Span) map[cmttypes.TxKey]failures.Fate {
	if b.server == nil {
		return nil
	}
	fates := map[cmttypes.TxKey]failures.Fate{}
	for _, tx := range txs {
		fates[tx.Key()] = failures.LeftWaiting
		for height := skipped.First; height <= skipped.Last; height++ {
			if block, _ := b.server.Txs(height); block.Index(tx) >= 0 {
				fates[tx.Key()] = failures.Included
			}
		}
	}
	return fates
}

func (b *blocks) Txs(height int64) (cmttypes.Txs, bool) {
	_, held := b.txs.Load(height)
	return loadFrom[cmttypes.Txs](&b.txs, height), held
}

func (b *blocks) Results(height int64) []*abci.ExecTxResult {
	return loadFrom[[]*abci.ExecTxResult](&b.results, height)
}

func loadFrom[T any](byHeight *sync.Map, height int64) T {
	found, _ := byHeight.Load(height)
	value, _ := found.(T)
	return value
}

func newChain(t *testing.T, limits Limits) *chain { return newChainOf(t, limits, larkspur.Plain) }

func newChainOf(t *testing.T, limits Limits, variant *larkspur.Variant) *chain {
	app, err := variant.New(log.NewNopLogger(), dbm.NewMemDB(), viper.New(), baseapp.SetChainID(larkspurtest.ChainID))
	require.NoError(t, err)
	state := larkspurtest.Genesis(t, people, validator).AppState
	params := cmttypes.DefaultConsensusParams().ToProto()
	_, err = app.InitChain(&abci.RequestInitChain{ChainId: larkspurtest.ChainID, AppStateBytes: state, InitialHeight: 1, ConsensusParams: &params})
	require.NoError(t, err)

	c := &chain{t: t, app: app, blocks: &blocks{}}
	c.Pool, err = New(app.BaseApp, app.Codec, limits)
	require.NoError(t, err)
	require.ErrorIs(t, c.Submit(pay(t, 1, 0)), ErrClosed)
	c.commit()
	return c
}

// commit makes a block, and returns how many of its transactions failed.
func (c *chain) commit(txs ...[]byte) (failed int) { return c.commitDated(time.Now(), txs...) }

func (c *chain) commitDated(now time.Time, txs ...[]byte) (failed int) {
	height := c.app.LastBlockHeight() + 1
	res, err := c.app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: height, Time: now, Txs: txs})
	require.NoError(c.t, err)
	_, err = c.app.Commit()
	require.NoError(c.t, err)
	c.blocks.txs.Store(height, cmttypes.ToTxs(txs))
	c.blocks.results.Store(height, res.TxResults)
	require.NoError(c.t, c.Committed(height, now, txs, res.TxResults))
	c.tend()
	for _, result := range res.TxResults {
		if result.IsErr() {
			failed++
		}
	}
	return failed
}

func (c *chain) proposal() [][]byte { return c.Propose(20<<20, false) }

func (c *chain) submit(txs ...[]byte) {
	c.t.Helper()
	for _, tx := range txs {
		require.NoError(c.t, c.Submit(tx))
	}
}

// hasYes allows a yes ample time to come.
func (c *chain) hasYes(tx []byte) bool {
	soon, cancel := context.WithTimeout(c.t.Context(), 100*time.Millisecond)
	defer cancel()
	return c.AwaitBlock(soon, IDOf(tx)) == nil
}

func pay(t *testing.T, from, sequence uint64) []byte {
	return larkspurtest.Payment(t, people, from, 0, sequence)
}

// stream is account 1's first payments.
func stream(t *testing.T, count uint64) (txs [][]byte) {
	for sequence := range count {
		txs = append(txs, pay(t, 1, sequence))
	}
	return txs
}

func vote(t *testing.T, from, sequence uint64) []byte {
	return larkspurtest.Tx(t, people, from, sequence, govtypes.NewMsgVote(people.Address(from), 1, govtypes.OptionYes, ""))
}

// idNumbered is for an entry that is made up.
func idNumbered(number int) ID { return IDOf(fmt.Append(nil, number)) }

func coins(amount int64) sdk.Coins { return sdk.Coins{sdk.NewInt64Coin(larkspur.Denom, amount)} }

// spendAll leaves account 1 nothing for its second transaction's fee.
func spendAll(t *testing.T) []byte {
	return larkspurtest.Tx(t, people, 1, 0, banktypes.NewMsgSend(people.Address(1), people.Address(2), coins(people.Balance)))
}

func topUp(t *testing.T) []byte {
	return larkspurtest.Tx(t, people, 2, 0, banktypes.NewMsgSend(people.Address(2), people.Address(1), coins(1000)))
}
