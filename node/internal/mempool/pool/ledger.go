package pool

import (
	"errors"
	"fmt"
	"time"

	"cosmossdk.io/core/header"
	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"example.org/changeover/internal/wired"
	"example.org/changeover/node/fast/fastexec"
)

// ledger is all that the pool knows of the SDK.
type ledger struct {
	app      *baseapp.BaseApp
	codec    codec.Codec
	accounts storetypes.StoreKey
	post     sdk.PostHandler                                   // may be nil
	guard    func(storetypes.MultiStore) storetypes.MultiStore // see Pool.GuardReads
}

func newLedger(app *baseapp.BaseApp, cdc codec.Codec) (*ledger, error) {
	named, ok := app.CommitMultiStore().(interface {
		StoreKeysByName() map[string]storetypes.StoreKey
	})
	if !ok || named.StoreKeysByName()[authtypes.StoreKey] == nil {
		return nil, errors.New("the pool cannot find the store of x/auth")
	}
	parts, _ := wired.Of(app)
	if parts.HandlesCheckTx {
		return nil, errors.New("the application has a CheckTxHandler, which would never be called: turn this off")
	}
	unguarded := func(version storetypes.MultiStore) storetypes.MultiStore { return version }
	return &ledger{app, fastexec.AccountCodec(cdc), named.StoreKeysByName()[authtypes.StoreKey], parts.Post, unguarded}, nil
}

// checkState is where the application's own checks leave their effects, until the next block.
func (l *ledger) checkState() storetypes.MultiStore {
	return l.app.GetContextForCheckTx(nil).MultiStore()
}

// view is the state that one block left. It is safe for concurrent use.
type view struct {
	*ledger
	ctx   sdk.Context // on a store that is never written to
	since time.Time   // by this machine's clock
}

// viewAt must not be called while a block is being committed.
func (l *ledger) viewAt(height int64, blockTime time.Time) (*view, error) {
	store, err := l.app.CommitMultiStore().CacheMultiStoreWithVersion(height)
	if err != nil {
		return nil, err
	}
	// After a start the SDK's own context may be at height 0, where it calls every signature false.
	ctx := l.app.GetContextForCheckTx(nil).WithMultiStore(l.guard(store)).WithBlockHeight(height).WithBlockTime(blockTime)
	return &view{l, ctx.WithHeaderInfo(header.Info{ChainID: ctx.ChainID(), Height: height, Time: blockTime}), time.Now()}, nil
}

// dated returns the same state at a later time.
func (v *view) dated(later time.Time) *view {
	if !later.After(v.ctx.BlockTime()) {
		return v
	}
	info := v.ctx.HeaderInfo()
	info.Time = later
	return &view{v.ledger, v.ctx.WithBlockTime(later).WithHeaderInfo(info), v.since}
}

func (v *view) height() int64 { return v.ctx.BlockHeight() }

func (v *view) branch() storetypes.CacheMultiStore { return v.ctx.MultiStore().CacheMultiStore() }

// blockLimits returns the chain's limits on a block.
func (v *view) blockLimits() blockLimits {
	if block := v.ctx.ConsensusParams().Block; block != nil {
		return blockLimits{bytes: block.MaxBytes, gas: block.MaxGas}
	}
	return blockLimits{bytes: -1, gas: -1}
}

func accountKey(address string) []byte {
	return append(append([]byte{}, authtypes.AddressStoreKeyPrefix...), address...)
}

func (l *ledger) account(store storetypes.MultiStore, address string) (account sdk.AccountI) {
	if encoded := store.GetKVStore(l.accounts).Get(accountKey(address)); encoded != nil {
		_ = l.codec.UnmarshalInterface(encoded, &account) // the ante handler will say what is wrong
	}
	return account
}

// sequence is 0 for an account that does not exist, or cannot be read just now.
func (v *view) sequence(address string) uint64 {
	defer func() { _ = recover() }()
	if account := v.account(v.ctx.MultiStore(), address); account != nil {
		return account.GetSequence()
	}
	return 0
}

func (v *view) sequences(claims []claim) []uint64 {
	sequences := make([]uint64, len(claims))
	for i, c := range claims {
		sequences[i] = v.sequence(c.account)
	}
	return sequences
}

// pretend makes claims the next in a branch of the state, as if their predecessors had been checked there.
func (l *ledger) pretend(branch storetypes.MultiStore, claims ...claim) {
	for _, c := range claims {
		account := l.account(branch, c.account)
		if account == nil || account.GetSequence() == c.sequence || account.SetSequence(c.sequence) != nil {
			continue
		}
		if encoded, err := l.codec.MarshalInterface(account); err == nil {
			branch.GetKVStore(l.accounts).Set(accountKey(c.account), encoded)
		}
	}
}

// read decodes a transaction, and makes the checks that need no state.
func (l *ledger) read(bytes []byte) (e *entry, tx sdk.Tx, err error) {
	defer recoverInto(&err)
	if tx, err = l.app.TxDecode(bytes); err != nil {
		return nil, nil, sdkerrors.ErrTxDecode.Wrap(err.Error())
	}
	if len(tx.GetMsgs()) == 0 {
		return nil, nil, sdkerrors.ErrInvalidRequest.Wrap("must contain at least one message")
	}
	for _, message := range tx.GetMsgs() {
		if checked, ok := message.(sdk.HasValidateBasic); ok {
			if err := checked.ValidateBasic(); err != nil {
				return nil, nil, err
			}
		}
		if l.app.MsgServiceRouter().Handler(message) == nil {
			return nil, nil, sdkerrors.ErrUnknownRequest.Wrapf("no message handler found for %T", message)
		}
	}
	if _, err := tx.GetMsgsV2(); err != nil {
		return nil, nil, err
	}
	e, err = describe(bytes, tx)
	return e, tx, err
}

// claimsIn returns none for what cannot be read.
func (l *ledger) claimsIn(bytes []byte) (claims []claim) {
	defer func() { _ = recover() }()
	if s := skim(bytes); s != nil {
		return s.claims
	}
	if tx, err := l.app.TxDecode(bytes); err == nil {
		claims, _ = claimsOf(tx)
	}
	return claims
}

// depth is how much of the ante handler a check needs.
type depth int

const (
	inFull depth = iota
	// again leaves out what cannot have changed.
	again
	// signatures is for a payment that may be skimmed.
	signatures
)

// check runs the ante handler on a branch. As in BaseApp's CheckTx, the post handler may then refuse, but leaves no effects.
func (v *view) check(branch storetypes.MultiStore, e *entry, tx sdk.Tx, d depth) (err error) {
	defer recoverInto(&err)
	v.pretend(branch, e.claims...)
	ctx := v.ctx.WithMultiStore(branch).WithTxBytes(e.tx).WithEventManager(sdk.NewEventManager()).
		WithGasMeter(storetypes.NewInfiniteGasMeter()).WithBlockGasMeter(storetypes.NewInfiniteGasMeter())
	if d == again && !e.delivers {
		ctx = ctx.WithIsReCheckTx(true)
	}
	if ante := v.app.AnteHandler(); ante != nil {
		var next sdk.Context
		if next, err = ante(ctx, tx, false); !next.IsZero() {
			ctx = next
		}
	}
	if err == nil && v.post != nil {
		_, err = v.post(ctx.WithMultiStore(branch.CacheMultiStore()), tx, false, true)
	}
	return err
}

// recheck checks a waiting entry again, and leaves its effects in the branch if it is still good.
func (v *view) recheck(branch storetypes.MultiStore, e *entry) error {
	tx, err := v.app.TxDecode(e.tx)
	if err != nil {
		return err
	}
	attempt := branch.CacheMultiStore()
	if err = v.check(attempt, e, tx, again); err == nil {
		attempt.Write()
	}
	return err
}

func recoverInto(err *error) {
	switch r := recover().(type) {
	case nil:
	case storetypes.ErrorOutOfGas:
		*err = sdkerrors.ErrOutOfGas.Wrapf("out of gas in location: %s", r.Descriptor)
	default:
		*err = sdkerrors.ErrPanic.Wrap(fmt.Sprint(r))
	}
}
