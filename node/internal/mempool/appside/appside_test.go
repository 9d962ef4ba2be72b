package appside

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/testutil"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/x/changeover/types"
)

var counterKey = storetypes.NewKVStoreKey("counter")

// numbered is an application whose transactions are one byte: a sequence. Its CheckTx always fails, as the EVM's does at a recheck.
type numbered struct {
	abci.BaseApplication
	state sdk.Context
	asked int
}

type sequenceTx struct {
	sdk.Tx
	sequence byte
}

func (n *numbered) CheckTx(context.Context, *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	n.asked++
	return nil, errors.New("the application was asked")
}

func (*numbered) TxDecode(tx []byte) (sdk.Tx, error) {
	if len(tx) != 1 {
		return nil, sdkerrors.ErrTxDecode
	}
	return sequenceTx{sequence: tx[0]}, nil
}

func (n *numbered) GetContextForCheckTx([]byte) sdk.Context { return n.state }

func (*numbered) AnteHandler() sdk.AnteHandler {
	return func(ctx sdk.Context, tx sdk.Tx, _ bool) (sdk.Context, error) {
		store, key := ctx.KVStore(counterKey), []byte("next")
		next := sdk.BigEndianToUint64(store.Get(key))
		if store.Set(key, sdk.Uint64ToBigEndian(next+1)); uint64(tx.(sequenceTx).sequence) != next {
			return ctx, sdkerrors.ErrWrongSequence
		}
		return ctx, nil
	}
}

func TestOnlyWhatIsNewIsPutToTheApplication(t *testing.T) {
	own := &numbered{state: testutil.DefaultContext(counterKey, storetypes.NewTransientStoreKey("transient"))}
	app := &App{Application: own, Base: own}
	check := func(kind abci.CheckTxType, tx ...byte) *abci.ResponseCheckTx {
		res, err := app.CheckTx(t.Context(), &abci.RequestCheckTx{Tx: tx, Type: kind})
		require.NoError(t, err, "on which CometBFT would panic")
		return res
	}
	require.Contains(t, check(abci.CheckTxType_New, 0).Log, "the application was asked")
	require.Equal(t, sdkerrors.ErrTxDecode.ABCICode(), check(abci.CheckTxType_New, 0, 0).Code)

	require.True(t, check(abci.CheckTxType_Recheck, 0).IsOK())
	require.Equal(t, sdkerrors.ErrWrongSequence.ABCICode(), check(abci.CheckTxType_Recheck, 0).Code)
	require.True(t, check(abci.CheckTxType_Recheck, 1).IsOK(), "a failure must leave no trace")
	require.Equal(t, 2, own.asked)

	require.True(t, app.Doubt(t.Context(), []byte{2}).IsOK(), "the application refuses one that it has")
	require.Equal(t, 3, own.asked)
	require.True(t, check(abci.CheckTxType_Recheck, 3).IsOK(), "the successor of one that was doubted must stay")
}

// knowing has every transaction but 0, which it has replaced.
type knowing struct{ *numbered }

func (knowing) RecheckTx(tx []byte) *abci.ResponseCheckTx {
	if tx[0] == 0 {
		return verdictOf(errors.New("replaced"))
	}
	return verdictOf(nil)
}

func TestAnApplicationThatKnowsItsMempoolDecidesWhichCopiesStay(t *testing.T) {
	own := knowing{&numbered{state: testutil.DefaultContext(counterKey, storetypes.NewTransientStoreKey("transient"))}}
	app := &App{Application: own, Base: own}
	for _, tx := range []byte{2, 0} {
		res, err := app.CheckTx(t.Context(), &abci.RequestCheckTx{Tx: []byte{tx}, Type: abci.CheckTxType_Recheck})
		require.NoError(t, err)
		require.Equal(t, tx != 0, res.IsOK())
		require.Equal(t, tx != 0, app.Doubt(t.Context(), []byte{tx}).IsOK())

		backend := &cramped{app: app, full: true}
		app.copyOne(t.Context(), backend, []byte{tx})
		require.Equal(t, tx != 0, len(backend.held) == 1)
	}
}

func TestTheApplicationIsOfferedHeartbeatsAndNoCopies(t *testing.T) {
	heartbeat, err := types.HeartbeatTx(&types.MsgHeartbeat{})
	require.NoError(t, err)
	proposal, err := (&App{Application: &numbered{}}).PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Txs: [][]byte{heartbeat, {0}}, MaxTxBytes: 1000})
	require.NoError(t, err)
	require.Equal(t, [][]byte{heartbeat}, proposal.Txs)
}

// cramped has room at every other call.
type cramped struct {
	mempool.Backend
	app  *App
	full bool
	held []byte
}

func (c *cramped) Admit(ctx context.Context, offer mempool.Offer) error {
	if c.full = !c.full; c.full {
		return mempool.ErrFull
	}
	res, err := c.app.CheckTx(ctx, &abci.RequestCheckTx{Tx: offer.Tx})
	if err == nil && res.IsOK() {
		c.held = append(c.held, offer.Tx...)
	}
	return err
}

func TestAllThatIsReapedIsCopiedInOrderThoughRoomIsShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batches := [][][]byte{{{0}, {1}, {2}}, nil, {{3}}}
		app := &App{Application: &numbered{}, Base: &numbered{}, Every: time.Second, Reap: func() (batch [][]byte, _ error) {
			if len(batches) > 0 {
				batch, batches = batches[0], batches[1:]
			}
			return batch, nil
		}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		backend := &cramped{app: app}
		app.Copy(ctx, backend)
		require.Equal(t, []byte{0, 1, 2, 3}, backend.held)
	})
}
