package pool

import (
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/server"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	ethcrypto "github.com/ethereum/go-ethereum/crypto"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/turns"
	"example.org/changeover/node/internal/mempool/typed"
)

// around stands before an application's ante handler, once the genesis file has been read.
type around func(app *larkspur.App, ctx sdk.Context, tx sdk.Tx, next func(sdk.Context) (sdk.Context, error)) (sdk.Context, error)

func unchanged(_ *larkspur.App, ctx sdk.Context, _ sdk.Tx, next func(sdk.Context) (sdk.Context, error)) (sdk.Context, error) {
	return next(ctx)
}

// newSerialChain has the default pool, on an application that takes no shortcuts.
func newSerialChain(t *testing.T, recheck bool, own around) *chain {
	settings := viper.New()
	settings.Set("changeover.fast.execution", false)
	c := newChainWith(t, testLimits, larkspurWith(func(app *larkspur.App) {
		stock := app.AnteHandler()
		app.SetAnteHandler(func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
			next := func(ctx sdk.Context) (sdk.Context, error) { return stock(ctx, tx, simulate) }
			if ctx.BlockHeight() == 0 {
				return next(ctx)
			}
			return own(app, ctx, tx, next)
		})
	}), settings)
	c.TakeTurns(turns.NewApp(), c.app.TxConfig.TxDecoder(), recheck)
	return c
}

func TestTheApplicationIsCalledOneCallAtATime(t *testing.T) {
	const accounts, each = 8, 25
	var inside, overlaps atomic.Int64
	c := newSerialChain(t, true, func(_ *larkspur.App, ctx sdk.Context, _ sdk.Tx, next func(sdk.Context) (sdk.Context, error)) (sdk.Context, error) {
		overlaps.Add(inside.Add(1) - 1)
		defer inside.Add(-1)
		time.Sleep(100 * time.Microsecond)
		return next(ctx)
	})
	connections := c.Pool.app.Connections(SerialApp{c.Wrap(server.NewCometABCIWrapper(c.app))})
	consensus, err := connections.NewABCIClient()
	require.NoError(t, err)
	queries, err := connections.NewABCIClient()
	require.NoError(t, err)
	go c.Tend(t.Context())

	var clients sync.WaitGroup
	defer clients.Wait()
	for account := range uint64(accounts) {
		clients.Go(func() {
			for sequence := range uint64(each) {
				tx := []func(testing.TB, uint64, uint64) []byte{pay, vote}[sequence%2](t, 1+account, sequence)
				if account%2 == 0 {
					require.NoError(t, c.Submit(tx))
				} else {
					require.NoError(t, c.hear(tx, inFull))
				}
				_, err := queries.Query(t.Context(), &abci.RequestQuery{Path: SimulatePath, Data: pay(t, 1+account, sequence+1)})
				require.NoError(t, err)
			}
		})
	}
	for committed, height := 0, int64(2); committed < accounts*each && !t.Failed(); height++ {
		block, err := consensus.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Height: height, MaxTxBytes: 2000})
		require.NoError(t, err)
		results, err := consensus.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Height: height, Time: time.Now(), Txs: block.Txs})
		require.NoError(t, err)
		_, err = consensus.Commit(t.Context(), &abci.RequestCommit{})
		require.NoError(t, err)
		require.False(t, slices.ContainsFunc(results.TxResults, func(result *abci.ExecTxResult) bool { return !ran(result) }))
		committed += len(block.Txs)
	}
	require.Zero(t, overlaps.Load())
}

func TestTheAnteHandlerIsNeverToldToLeaveOutAVerification(t *testing.T) {
	var verifies []bool
	c := newSerialChain(t, false, func(_ *larkspur.App, ctx sdk.Context, _ sdk.Tx, next func(sdk.Context) (sdk.Context, error)) (sdk.Context, error) {
		verifies = append(verifies, ctx.IsSigverifyTx())
		return next(ctx)
	})
	keyless := unusual(t, 1, pay(t, 1, 2))
	c.submit(pay(t, 1, 0), vote(t, 1, 1), keyless)
	require.Equal(t, []bool{true, true, true}, verifies)
	c.commit(c.proposal()...)
	require.Equal(t, []bool{true, true, true}, verifies[3:])
}

func resigned(t *testing.T, tx []byte, change func(signature []byte)) []byte {
	var raw txtypes.TxRaw
	require.NoError(t, raw.Unmarshal(tx))
	change(raw.Signatures[0])
	tx, err := raw.Marshal()
	require.NoError(t, err)
	return tx
}

func TestABadSignatureIsRefusedAsCheckTxWouldRefuseIt(t *testing.T) {
	send := banktypes.NewMsgSend(people.Address(1), people.Address(2), coins(1))
	for name, tx := range map[string][]byte{
		"a bit is flipped": resigned(t, pay(t, 1, 0), func(signature []byte) { signature[5] ^= 1 }),
		"its other half is taken": resigned(t, pay(t, 1, 0), func(signature []byte) {
			new(big.Int).Sub(ethcrypto.S256().Params().N, new(big.Int).SetBytes(signature[32:])).FillBytes(signature[32:])
		}),
		"for another number":                larkspurtest.SignedTx(t, people.Key(1), population.AccountNumber(2), 0, nil, send),
		"another's key, and its number":     larkspurtest.SignedTx(t, people.Key(2), population.AccountNumber(2), 0, nil, send),
		"another's key, and the right one":  larkspurtest.SignedTx(t, people.Key(2), population.AccountNumber(1), 0, nil, send),
		"by another than the key it offers": larkspurtest.Edited(t, people, 2, pay(t, 1, 0), func(*txtypes.TxBody, *txtypes.AuthInfo) {}),
		"not by who is to pay its fee": larkspurtest.Edited(t, people, 1, pay(t, 1, 0), func(_ *txtypes.TxBody, auth *txtypes.AuthInfo) {
			auth.Fee.Payer = people.Address(2).String()
		}),
	} {
		t.Run(name, func(t *testing.T) {
			c := newSerialChain(t, true, unchanged)
			require.NoError(t, c.admitAtOnce(pay(t, 1, 0), asQuestion), "so that the good signature is remembered")
			var refusal mempool.Refusal
			require.ErrorAs(t, refusalOf(c.Submit(tx)), &refusal)
			require.Error(t, c.hear(tx, inFull))
			require.Empty(t, c.Txs())
			stock, err := c.app.CheckTx(&abci.RequestCheckTx{Tx: tx})
			require.NoError(t, err)
			require.Equal(t, stock.Code, refusal.Code, stock.Log)
		})
	}
}

func TestAKeyThatTheAnteHandlerHasReplacedSignsNothing(t *testing.T) {
	c := newSerialChain(t, true, func(app *larkspur.App, ctx sdk.Context, _ sdk.Tx, next func(sdk.Context) (sdk.Context, error)) (sdk.Context, error) {
		account := app.AccountKeeper.GetAccount(ctx, people.Address(1))
		require.NoError(t, account.SetPubKey(people.Key(2).PubKey()))
		app.AccountKeeper.SetAccount(ctx, account)
		return next(ctx)
	})
	require.ErrorIs(t, c.Submit(pay(t, 1, 0)), sdkerrors.ErrUnauthorized)
}

func TestASignatureBesideAnExtensionIsLeftToTheApplication(t *testing.T) {
	extension, err := codectypes.NewAnyWithValue(&banktypes.MsgSend{})
	require.NoError(t, err)
	_, ordinary := typed.Read(larkspurtest.Edited(t, people, 1, pay(t, 1, 0), func(body *txtypes.TxBody, _ *txtypes.AuthInfo) {
		body.NonCriticalExtensionOptions = []*codectypes.Any{extension}
	}))
	require.False(t, ordinary)
}

func TestAnAccountsFeesAddUpAcrossClassesAndBlocks(t *testing.T) {
	c, fee := newSerialChain(t, true, unchanged), coins(people.Balance*2/3)
	sign := func(sequence uint64, message sdk.Msg) []byte {
		return larkspurtest.SignedTx(t, people.Key(1), population.AccountNumber(1), sequence, fee, message)
	}
	c.submit(sign(0, banktypes.NewMsgSend(people.Address(1), people.Address(0), coins(1))))
	second := sign(1, govtypes.NewMsgVote(people.Address(1), 1, govtypes.OptionYes, ""))
	require.ErrorIs(t, c.Submit(second), sdkerrors.ErrInsufficientFunds)
	c.commitUntended(time.Now())
	require.ErrorIs(t, c.Submit(second), sdkerrors.ErrInsufficientFunds, "before the recheck has come to its account")
}

// The price rises at height 2, as in a fee market, and account 1 does not meet it.
func TestWhatWaitsIsRecheckedIfConfigSaysSo(t *testing.T) {
	pricey := func(_ *larkspur.App, ctx sdk.Context, tx sdk.Tx, next func(sdk.Context) (sdk.Context, error)) (sdk.Context, error) {
		if ctx.BlockHeight() >= 2 && people.Address(1).Equals(sdk.AccAddress(tx.(sdk.FeeTx).FeePayer())) {
			return ctx, sdkerrors.ErrInsufficientFee
		}
		return next(ctx)
	}
	txs := append(stream(t, 3), pay(t, 2, 0))
	for name, run := range map[string]struct {
		recheck bool
		after   func(*chain) [][]byte
		want    [][]byte
	}{
		"after a block":                   {true, func(c *chain) [][]byte { c.tend(); return c.Txs() }, txs[3:]},
		"for a proposal that comes first": {true, (*chain).proposal, txs[3:]},
		"not at all":                      {false, func(c *chain) [][]byte { c.tend(); return c.proposal() }, txs},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSerialChain(t, run.recheck, pricey)
			c.submit(txs...)
			c.commitUntended(time.Now())
			require.Equal(t, run.want, run.after(c))
		})
	}
}

func TestAnApplicationMayTakeATimeForANonce(t *testing.T) {
	const times = 1 << 40
	c := newSerialChain(t, true, func(_ *larkspur.App, ctx sdk.Context, tx sdk.Tx, next func(sdk.Context) (sdk.Context, error)) (sdk.Context, error) {
		if claims, _ := claimsOf(tx); claims[0].sequence > times {
			return ctx, nil
		}
		return next(ctx)
	})
	long := larkspurtest.Tx(t, people, 1, times+1, govtypes.NewMsgVote(people.Address(1), 1, govtypes.OptionYes, string(make([]byte, 500))))
	txs := [][]byte{long, pay(t, 1, times+7)}
	c.submit(txs...)
	require.ErrorIs(t, c.hear(pay(t, 1, 5), inFull), mempool.ErrAhead)
	require.Empty(t, c.Propose(int64(len(long))), "the second may not pass the first")
	require.Equal(t, txs, c.proposal())
	c.commit(txs...)
	require.Empty(t, c.Txs())
}

func TestConsensusHearsOnceAtEachHeightThatSomethingWaits(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 2)
	require.Empty(t, c.TxsAvailable())
	c.submit(txs[0])
	<-c.TxsAvailable()
	c.submit(txs[1])
	require.Empty(t, c.TxsAvailable())
	c.commit(txs[0])
	<-c.TxsAvailable()
	c.commit(txs[1])
	require.Empty(t, c.TxsAvailable())
}

func TestWhatRunsWithoutUsingItsSequenceDoesNotBlockTheAccount(t *testing.T) {
	c := newSerialChain(t, true, func(_ *larkspur.App, ctx sdk.Context, tx sdk.Tx, next func(sdk.Context) (sdk.Context, error)) (sdk.Context, error) {
		if _, uncounted := tx.GetMsgs()[0].(*govtypes.MsgVote); uncounted {
			ctx.EventManager().EmitEvent(sdk.NewEvent(sdk.EventTypeTx))
			return ctx, nil
		}
		return next(ctx)
	})
	c.submit(vote(t, 1, 0), pay(t, 1, 1), vote(t, 2, 0))
	c.commitUntended(time.Now(), vote(t, 1, 0), vote(t, 2, 0))
	require.Empty(t, c.proposal(), "it would fail in every block, and never pay")
	c.submit(pay(t, 1, 0), pay(t, 1, 1), pay(t, 2, 0))
	require.Zero(t, c.commit(c.proposal()...))
	require.Empty(t, c.Txs())
}

func TestTheApplicationIsAskedOnceABlockWhetherItMindsAKindsSequences(t *testing.T) {
	checks := 0
	c := newSerialChain(t, true, func(_ *larkspur.App, ctx sdk.Context, tx sdk.Tx, next func(sdk.Context) (sdk.Context, error)) (sdk.Context, error) {
		if _, free := tx.GetMsgs()[0].(*govtypes.MsgVote); free {
			return ctx, nil
		}
		checks++
		return next(ctx)
	})
	for from := range uint64(5) {
		require.ErrorIs(t, c.hear(pay(t, 1+from, 1), inFull), mempool.ErrAhead)
	}
	require.Equal(t, 1, checks)
	require.NoError(t, c.hear(vote(t, 1, 1), inFull), "another kind")
}
