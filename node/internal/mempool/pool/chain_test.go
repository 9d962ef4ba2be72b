package pool

import (
	"context"
	"fmt"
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
	"example.org/changeover/node/internal/mempool"
)

var (
	people     = population.New(5, 50, 0)
	testLimits = Limits{Txs: 10_000, Bytes: 10 << 20, TxBytes: 100_000, BlockBytes: 1 << 20}
	validator  = ed25519.GenPrivKey().PubKey()
)

// chain is a pool on a real application, whose blocks and clock the test makes.
type chain struct {
	*Pool
	t   testing.TB
	app *larkspur.App
}

func newChain(t testing.TB, limits Limits) *chain { return newChainOf(t, limits, larkspur.Plain) }

// newChainWithOwnAnte is a fast node's, in an application for which nothing can stand in.
func newChainWithOwnAnte(t testing.TB) *chain {
	return newChainOf(t, testLimits, &larkspur.Variant{Add: larkspur.Plain.Add})
}

func newChainOf(t testing.TB, limits Limits, variant *larkspur.Variant) *chain {
	return newChainWith(t, limits, variant, viper.New())
}

func newChainWith(t testing.TB, limits Limits, variant *larkspur.Variant, settings *viper.Viper) *chain {
	app, err := variant.New(log.NewNopLogger(), dbm.NewMemDB(), settings, baseapp.SetChainID(larkspurtest.ChainID))
	require.NoError(t, err)
	state := larkspurtest.Genesis(t, people, validator).AppState
	params := cmttypes.DefaultConsensusParams().ToProto()
	_, err = app.InitChain(&abci.RequestInitChain{ChainId: larkspurtest.ChainID, AppStateBytes: state, InitialHeight: 1, ConsensusParams: &params})
	require.NoError(t, err)

	c := &chain{t: t, app: app}
	c.Pool = New(app.BaseApp, app.Codec, limits)
	require.ErrorIs(t, c.Submit(pay(t, 1, 0)), mempool.ErrClosed)
	c.commit()
	return c
}

// commit makes a block, and returns how many of its transactions failed.
func (c *chain) commit(txs ...[]byte) (failed int) { return c.commitDated(time.Now(), txs...) }

func (c *chain) commitDated(now time.Time, txs ...[]byte) (failed int) {
	defer c.tend()
	return c.commitUntended(now, txs...)
}

// commitUntended leaves out what the pool does after a block, in its own time.
func (c *chain) commitUntended(now time.Time, txs ...[]byte) (failed int) {
	height := c.app.LastBlockHeight() + 1
	res, err := c.app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: height, Time: now, Txs: txs})
	require.NoError(c.t, err)
	_, err = c.app.Commit()
	require.NoError(c.t, err)
	require.NoError(c.t, c.Committed(height, now, txs, res.TxResults))
	for _, result := range res.TxResults {
		if result.IsErr() {
			failed++
		}
	}
	return failed
}

func (c *chain) proposal() [][]byte { return c.Propose(20 << 20) }

func (c *chain) submit(txs ...[]byte) {
	c.t.Helper()
	for _, tx := range txs {
		require.NoError(c.t, c.Submit(tx))
	}
}

// Submit is a patient client's.
func (c *chain) Submit(tx []byte) error { return c.submitSince(c.t.Context(), tx, time.Now()) }

func (c *chain) submitSince(ctx context.Context, tx []byte, asked time.Time) error {
	return c.Pool.submit(ctx, mempool.Offer{Tx: tx, Since: asked, Patient: true})
}

func (c *chain) hear(tx []byte, how depth) error {
	heard, err := c.prepare(incomingOf(tx), fromPeer, how)
	if err != nil {
		return err
	}
	return c.admit(heard)
}

func (c *chain) holds(id ID) bool { return c.get(id) != nil }

func pay(t testing.TB, from, sequence uint64) []byte {
	return larkspurtest.Payment(t, people, from, 0, sequence)
}

// stream is account 1's first payments.
func stream(t testing.TB, count uint64) (txs [][]byte) {
	for sequence := range count {
		txs = append(txs, pay(t, 1, sequence))
	}
	return txs
}

func vote(t testing.TB, from, sequence uint64) []byte {
	return larkspurtest.Tx(t, people, from, sequence, govtypes.NewMsgVote(people.Address(from), 1, govtypes.OptionYes, ""))
}

// idNumbered is for an entry that is made up.
func idNumbered(number int) ID { return IDOf(fmt.Append(nil, number)) }

func coins(amount int64) sdk.Coins { return sdk.Coins{sdk.NewInt64Coin(larkspur.Denom, amount)} }

// spendAll leaves account 1 nothing for its second transaction's fee.
func spendAll(t testing.TB) []byte {
	return larkspurtest.Tx(t, people, 1, 0, banktypes.NewMsgSend(people.Address(1), people.Address(2), coins(people.Balance)))
}

func topUp(t testing.TB) []byte {
	return larkspurtest.Tx(t, people, 2, 0, banktypes.NewMsgSend(people.Address(2), people.Address(1), coins(1000)))
}
