package pool

import (
	"slices"
	"testing"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/node/internal/mempool"
	changeover "example.org/changeover/x/changeover/types"
)

// newChainWithGas is newChain with a limit on a block's gas, as nearly every public chain has.
func newChainWithGas(t *testing.T, limits Limits, blockGas int64) *chain {
	app, err := larkspur.New(log.NewNopLogger(), dbm.NewMemDB(), viper.New(), baseapp.SetChainID(larkspurtest.ChainID))
	require.NoError(t, err)
	params := cmttypes.DefaultConsensusParams().ToProto()
	params.Block.MaxGas = blockGas
	_, err = app.InitChain(&abci.RequestInitChain{
		ChainId: larkspurtest.ChainID, AppStateBytes: larkspurtest.Genesis(t, people, validator).AppState, InitialHeight: 1, ConsensusParams: &params,
	})
	require.NoError(t, err)
	c := &chain{t: t, app: app}
	c.Pool = New(app.BaseApp, app.Codec, limits)
	c.commit()
	return c
}

// askingGas pays one coin for each unit that it asks for.
func askingGas(t *testing.T, from, sequence, gas uint64, messages ...sdk.Msg) []byte {
	tx, err := ibcclient.Tx{
		ChainID: larkspurtest.ChainID, AccountNumber: population.AccountNumber(from), Sequence: sequence, Gas: gas, Fee: coins(int64(gas)), Msgs: messages,
	}.Sign(people.Key(from))
	require.NoError(t, err)
	return tx
}

func oneCoinFrom(from uint64) sdk.Msg {
	return banktypes.NewMsgSend(people.Address(from), people.Address(0), coins(1))
}

func ballotOf(from uint64) sdk.Msg {
	return govtypes.NewMsgVote(people.Address(from), 1, govtypes.OptionYes, "")
}

// BaseApp fails whatever comes after a block's gas is spent, before the ante handler: no fee is paid, and no sequence is used.
func TestAProposerCannotLoseAPaymentByLeavingItNoBlockGas(t *testing.T) {
	const blockGas = 2_000_000
	for name, included := range map[string]int{"control: it leaves the payments out": 0, "it puts the first after the gas is spent": 1} {
		t.Run(name, func(t *testing.T) {
			c, accepted := newChainWithGas(t, testLimits, blockGas), stream(t, 3)
			cosmos.MeterBlocks(c.app.BaseApp)
			c.submit(accepted...)

			burner := askingGas(t, 9, 0, blockGas, slices.Repeat([]sdk.Msg{oneCoinFrom(9)}, 200)...)
			require.Equal(t, 1+included, c.commit(slices.Concat([][]byte{burner}, accepted[:included])...))
			require.Zero(t, c.view.Load().sequence(string(people.Address(1))), "nothing has used the signer's first sequence")
			require.Equal(t, len(accepted), len(c.Txs()), "payments that got a yes, and are as valid as ever, must still wait")
		})
	}
}

// What is first in its line and fits no block never pays, and nor does anything behind it.
func TestWhatNoBlockWillTakeCannotKeepThePoolFull(t *testing.T) {
	const blockGas, small = 50_000_000, 200_000
	for name, headGas := range map[string]uint64{"control: the first asks for little gas": small, "the first asks for a whole block's gas": blockGas} {
		t.Run(name, func(t *testing.T) {
			c := newChainWithGas(t, Limits{Txs: 100, Bytes: 1 << 20, TxBytes: 10_000, BlockBytes: 1 << 20}, blockGas)
			c.submit(askingGas(t, 8, 0, headGas, oneCoinFrom(8)))
			for sequence := uint64(1); sequence < 90; sequence++ {
				c.submit(askingGas(t, 8, sequence, small, oneCoinFrom(8)))
			}
			for sequence := range uint64(60) { // a minute, in which the attacker pays for one small vote in each block
				c.submit(askingGas(t, 9, sequence, small, ballotOf(9)))
				c.commit(c.proposal()...)
			}
			require.NoError(t, c.Submit(askingGas(t, 1, 0, small, oneCoinFrom(1))), "after 60 blocks that were 99% empty")
		})
	}
}

// Of four equal validators, each proposes every fourth block for good. The other three may leave heartbeats out.
func TestHeavyTransactionsCannotKeepHeartbeatsFromAllOfOneProposersBlocks(t *testing.T) {
	const blockGas = 50_000_000
	c, heartbeat := newChainWithGas(t, testLimits, blockGas), &entry{id: ID{1}, class: heartbeats, tx: []byte("heartbeat"), gas: 100_000}
	heavy := askingGas(t, 8, 0, blockGas, oneCoinFrom(8))
	c.submit(heavy)
	c.queue.arrived[heartbeats], c.queue.held[heartbeats].count = []*entry{heartbeat}, 1
	for i, want := range [][]byte{heavy, heartbeat.tx, heavy, heartbeat.tx} {
		height := int64(i+2) * heavyEvery
		require.Equal(t, [][]byte{want}, c.queue.propose(blockLimits{bytes: 1 << 20, gas: blockGas, enough: 1 << 20, height: height}), "after block %d", height)
	}
}

func TestProtocolTxsGetOnlyHalfOfABlockThatPaymentsCouldFill(t *testing.T) {
	t.Run("one vote asks for all the gas", func(t *testing.T) {
		const blockGas = 50_000_000
		c, payment := newChainWithGas(t, testLimits, blockGas), askingGas(t, 1, 0, 200_000, oneCoinFrom(1))
		c.submit(payment)
		for sequence := range uint64(60) {
			c.submit(askingGas(t, 9, sequence, blockGas, ballotOf(9)))
			if c.commit(c.proposal()...); !c.holds(IDOf(payment)) {
				return
			}
		}
		t.Fatal("a payment that came before every one of the votes was passed over by 60 blocks")
	})
	for name, blockBytes := range map[string]int{"control: block-bytes is the chain's limit": 100_000, "the chain's limit is below half of block-bytes": 3_000_000} {
		t.Run(name, func(t *testing.T) {
			limits := testLimits
			limits.BlockBytes = blockBytes
			c, waiting := newChain(t, limits), stream(t, 400)
			c.submit(waiting...)
			for sequence := range uint64(500) {
				c.submit(vote(t, 9, sequence))
			}
			block := c.Propose(100_000)
			taken := slices.DeleteFunc(block, func(tx []byte) bool { return c.get(IDOf(tx)).class != payments })
			require.Greater(t, len(slices.Concat(taken...)), 45_000, "bytes of payments, in a block of 100,000")
		})
	}
}

// An account's first transaction stores its key, which costs gas that the second need not allow for.
func TestAProposerCannotLoseAPaymentThatRunsOutOfGasOnlyAheadOfItsTurn(t *testing.T) {
	c := newChain(t, testLimits)
	c.submit(pay(t, 1, 0))
	var tight []byte
	for gas := uint64(20_000); tight == nil || c.Submit(tight) != nil; gas += 500 {
		require.Less(t, gas, uint64(200_000))
		tight = askingGas(t, 1, 1, gas, oneCoinFrom(1))
	}
	c.submit(pay(t, 1, 2))
	require.Equal(t, 1, c.commit(tight, pay(t, 1, 0)))
	require.Equal(t, [][]byte{tight, pay(t, 1, 2)}, c.Txs())
}

// allowTinyBlocks keeps the module from raising limits that leave a block next to no room.
func (c *chain) allowTinyBlocks() {
	c.app.Modules.OrderEndBlockers = slices.DeleteFunc(c.app.Modules.OrderEndBlockers, func(name string) bool { return name == changeover.ModuleName })
}

func TestWhatTheChainsLimitsNoLongerLetInIsDropped(t *testing.T) {
	c := newChainWithGas(t, testLimits, 50_000_000)
	c.allowTinyBlocks()
	c.submit(bulky(t, 1), pay(t, 1, 1), pay(t, 2, 0))
	ctx := c.app.NewUncachedContext(false, cmtproto.Header{})
	params := c.app.GetConsensusParams(ctx)
	params.Block.MaxBytes = 4000
	require.NoError(t, c.app.StoreConsensusParams(ctx, params))
	for range passedOver {
		c.commit()
	}
	require.Equal(t, [][]byte{pay(t, 2, 0)}, c.Txs())
}

func TestWhatTheVotesOfALargerSetLeaveNoRoomForIsDroppedAndRefused(t *testing.T) {
	const validators = 180
	c := newChainWithGas(t, testLimits, 50_000_000)
	c.allowTinyBlocks()
	large := bulky(t, 1)
	setRoom := func(room int64) {
		ctx := c.app.NewUncachedContext(false, cmtproto.Header{})
		params := c.app.GetConsensusParams(ctx)
		params.Block.MaxBytes = 1<<20 - cmttypes.MaxDataBytesNoEvidence(1<<20, validators) + room
		require.NoError(t, c.app.StoreConsensusParams(ctx, params))
		for range passedOver {
			c.commit()
		}
	}
	needed := cmttypes.ComputeProtoSizeForTxs([]cmttypes.Tx{large})
	c.submit(large, pay(t, 1, 1))
	setRoom(needed - 1)
	require.Len(t, c.Txs(), 2)

	c.SetValidators(validators)
	c.commit()
	require.Empty(t, c.Txs())
	require.ErrorIs(t, c.Submit(large), mempool.ErrTooLarge)
	setRoom(-1)
	require.ErrorIs(t, c.Submit(pay(t, 1, 0)), mempool.ErrTooLarge)
	setRoom(needed + 2)
	c.submit(large)
}

func TestWhatWaitsOrWasSavedIsKnownThoughTheSetHasLeftNoRoomForIt(t *testing.T) {
	c, saved, waiting := newChain(t, testLimits), pay(t, 1, 0), pay(t, 2, 0)
	c.commit(saved)
	c.submit(waiting)
	c.SetValidators(cmttypes.MaxBlockSizeBytes / 100)
	require.ErrorIs(t, c.Submit(pay(t, 3, 0)), mempool.ErrTooLarge)
	require.ErrorIs(t, c.Submit(saved), mempool.ErrSeen)
	require.ErrorIs(t, c.Submit(waiting), mempool.ErrSeen)
}

// A standard or a stock node goes by CometBFT's bound, and may have said yes.
func TestAPeersTransactionThatFillsABlockIsTakenAndProposed(t *testing.T) {
	c, large := newChainWithGas(t, Limits{Txs: 10, Bytes: 1 << 20, TxBytes: 1 << 20, BlockBytes: 1 << 20}, -1), largeVote(t, 1, 100_000)
	c.allowTinyBlocks()
	c.SetValidators(1)
	setRoom := func(room int64) {
		ctx := c.app.NewUncachedContext(false, cmtproto.Header{})
		params := c.app.GetConsensusParams(ctx)
		params.Block.MaxBytes = 1<<20 - cmttypes.MaxDataBytesNoEvidence(1<<20, 1) + room
		require.NoError(t, c.app.StoreConsensusParams(ctx, params))
		c.commit()
	}
	needed := cmttypes.ComputeProtoSizeForTxs([]cmttypes.Tx{large})
	setRoom(needed - 1)
	require.ErrorIs(t, c.hear(large, inFull), mempool.ErrTooLarge)
	setRoom(needed)
	require.NoError(t, c.hear(large, inFull))
	for range passedOver {
		c.commit()
	}
	require.Equal(t, [][]byte{large}, c.Propose(needed))
}

func TestManyHeavyTransactionsCannotKeepThePoolFull(t *testing.T) {
	const blockGas, small = 50_000_000, 200_000
	for name, perLine := range map[string]uint64{"they fill it themselves": 1, "what waits behind them fills it": 5} {
		t.Run(name, func(t *testing.T) {
			c := newChainWithGas(t, Limits{Txs: 40, Bytes: 1 << 20, TxBytes: 10_000, BlockBytes: 1 << 20}, blockGas)
			for from := uint64(10); from < 50; from++ {
				_ = c.Submit(askingGas(t, from, 0, blockGas, oneCoinFrom(from)))
				for sequence := uint64(1); sequence < perLine; sequence++ {
					_ = c.hear(askingGas(t, from, sequence, small, oneCoinFrom(from)), inFull)
				}
			}
			c.submit(askingGas(t, 9, 0, small, ballotOf(9)))
			c.commit(c.proposal()...)
			payment := askingGas(t, 1, 0, small, oneCoinFrom(1))
			require.NoError(t, c.Submit(payment), "after a block that was 99% empty")
			require.Contains(t, c.proposal(), payment)
		})
	}
}
