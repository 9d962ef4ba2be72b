package pool

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"cosmossdk.io/core/header"
	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	sdkmempool "github.com/cosmos/cosmos-sdk/types/mempool"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/holiman/uint256"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/module/wired"
	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/signed"
	"example.org/changeover/node/internal/mempool/typed"
)

// ledger is all that the pool knows of the SDK.
type ledger struct {
	app      *baseapp.BaseApp
	codec    codec.Codec
	accounts storetypes.StoreKey
	balances storetypes.StoreKey // may be nil
	post     sdk.PostHandler     // may be nil
	iavl     *iavlLock
	// decode may be called at any time, as the SDK's gRPC server does.
	decode sdk.TxDecoder
}

func newLedger(app *baseapp.BaseApp, cdc codec.Codec) *ledger {
	parts, _ := wired.Of(app)
	return &ledger{app, cdc, signed.AccountsKey(app), signed.StoreKey(app, banktypes.StoreKey), parts.Post, newIAVLLock(app.CommitMultiStore()), app.TxDecode}
}

// Suits returns an application's BaseApp, or why the pool cannot serve it. The pool runs the ante handler by itself,
// on the committed state, and so would go around whatever else an application has put in the way of CheckTx.
func Suits(app any) (*baseapp.BaseApp, error) {
	built, ok := app.(interface{ GetBaseApp() *baseapp.BaseApp })
	if !ok {
		return nil, errors.New("the application does not embed the SDK's BaseApp")
	}
	base := built.GetBaseApp()
	parts, _ := wired.Of(base)
	_, noMempool := base.Mempool().(sdkmempool.NoOpMempool)
	switch {
	case !noMempool:
		return nil, errors.New("the application has a mempool of its own, from SetMempool or from max-txs under [mempool] in app.toml")
	case parts.HandlesCheckTx:
		return nil, errors.New("the application has a CheckTxHandler")
	case cosmos.OverridesCheckTx(app):
		return nil, errors.New("the application has a CheckTx method of its own")
	case cosmos.PreparesCheckState(base):
		return nil, errors.New("the application has a PrepareCheckStater")
	case signed.AccountsKey(base) == nil:
		return nil, errors.New("the application has no store of x/auth under its usual name")
	}
	return base, nil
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
	// limits are the chain's. To ask ctx for them would copy it, and grow the stack of each client's goroutine.
	limits blockLimits
	// typed returns nil unless the application has one.
	typed func() typed.Checker
}

// viewAt must not be called while a block is being committed.
func (l *ledger) viewAt(height int64, blockTime time.Time) (*view, error) {
	store, err := l.app.CommitMultiStore().CacheMultiStoreWithVersion(height)
	if err != nil {
		return nil, err
	}
	// After a start the SDK's own context may be at height 0, where it calls every signature false.
	ctx := l.app.GetContextForCheckTx(nil).WithMultiStore(l.iavl.guard(store)).WithBlockHeight(height).WithBlockTime(blockTime)
	ctx = ctx.WithHeaderInfo(header.Info{ChainID: ctx.ChainID(), Height: height, Time: blockTime})
	limits := blockLimits{bytes: -1, gas: -1, height: height}
	if block := ctx.ConsensusParams().Block; block != nil {
		limits.bytes, limits.gas = block.MaxBytes, block.MaxGas
	}
	return &view{l, ctx, time.Now(), limits, sync.OnceValue(func() typed.Checker { return typed.At(l.app, ctx) })}, nil
}

// dated returns the same state at a later time.
func (v *view) dated(later time.Time) *view {
	if !later.After(v.ctx.BlockTime()) {
		return v
	}
	info := v.ctx.HeaderInfo()
	info.Time = later
	return &view{v.ledger, v.ctx.WithBlockTime(later).WithHeaderInfo(info), v.since, v.limits, v.typed}
}

func (v *view) height() int64 { return v.limits.height }

func (v *view) branch() storetypes.CacheMultiStore { return v.ctx.MultiStore().CacheMultiStore() }

func accountKey(address string) []byte {
	return slices.Concat(authtypes.AddressStoreKeyPrefix.Bytes(), []byte(address))
}

func (l *ledger) account(store storetypes.MultiStore, address string) (account sdk.AccountI) {
	if encoded := store.GetKVStore(l.accounts).Get(accountKey(address)); encoded != nil {
		_ = l.codec.UnmarshalInterface(encoded, &account) // the ante handler will say what is wrong
	}
	return account
}

// signer is all that a signature's validity takes from an account.
type signer struct {
	number, sequence uint64
	// key is nil unless it has one of secp256k1.
	key    []byte
	hasKey bool
}

// signer reads the commonest kind of account without the codec, which takes ten times as long.
func (l *ledger) signer(store storetypes.MultiStore, address string) (s signer, exists bool) {
	if plain, ok := typed.ParseAccount(store.GetKVStore(l.accounts).Get(accountKey(address))); ok {
		key := typed.Unpack(plain.PackedKey, typed.KeyURL)
		return signer{plain.Number, plain.Sequence, key.Bytes(1), plain.PackedKey != nil}, true
	}
	account := l.account(store, address)
	if account == nil {
		return s, false
	}
	if key, plain := account.GetPubKey().(*secp256k1.PubKey); plain {
		s.key = key.Key
	}
	return signer{account.GetAccountNumber(), account.GetSequence(), s.key, account.GetPubKey() != nil}, true
}

func (l *ledger) hasKey(store storetypes.MultiStore, address string) bool {
	account, _ := l.signer(store, address)
	return account.hasKey
}

// sequence is 0 for an account that does not exist, or cannot be read just now.
func (v *view) sequence(address string) uint64 {
	defer func() { _ = recover() }()
	account, _ := v.signer(v.ctx.MultiStore(), address)
	return account.sequence
}

func (v *view) sequences(claims []claim) []uint64 {
	sequences := make([]uint64, len(claims))
	for i, c := range claims {
		sequences[i] = v.sequence(c.account)
	}
	return sequences
}

// balance is the most that one can be if it cannot be read. The application's checks then have the say.
func (v *view) balance(of purse) (amount uint256.Int) {
	amount.SetAllOne()
	defer func() { _ = recover() }()
	key := slices.Concat(banktypes.BalancesPrefix.Bytes(), []byte{byte(len(of.account))}, []byte(of.account), []byte(of.denom))
	encoded := v.ctx.MultiStore().GetKVStore(v.balances).Get(key)
	if held, ok := typed.ParseAmount(encoded); ok || encoded == nil {
		return held
	}
	return amount
}

// pretend makes claims the next in a branch of the state, as if their predecessors had been checked there.
func (l *ledger) pretend(branch storetypes.MultiStore, claims ...claim) {
	for _, c := range claims {
		if now, _ := l.signer(branch, c.account); now.sequence == c.sequence {
			continue
		}
		account := l.account(branch, c.account)
		if account == nil || account.SetSequence(c.sequence) != nil {
			continue
		}
		if encoded, err := l.codec.MarshalInterface(account); err == nil {
			branch.GetKVStore(l.accounts).Set(accountKey(c.account), encoded)
		}
	}
}

// read decodes a transaction, and makes the checks that need no state. It calls turn before any message's own,
// or leaves those to [validate] if turn is nil.
func (l *ledger) read(in incoming, turn func()) (e *entry, tx sdk.Tx, err error) {
	defer recoverInto(&err)
	if tx, err = l.app.TxDecode(in.tx); err != nil {
		return nil, nil, sdkerrors.ErrTxDecode.Wrap(err.Error())
	}
	if len(tx.GetMsgs()) == 0 {
		return nil, nil, sdkerrors.ErrInvalidRequest.Wrap("must contain at least one message")
	}
	for _, message := range tx.GetMsgs() {
		if checked, ok := message.(sdk.HasValidateBasic); ok && turn != nil {
			turn()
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
	e, err = describe(in, tx)
	return e, tx, err
}

func validate(tx sdk.Tx) (err error) {
	defer recoverInto(&err)
	return mempool.ValidateMessages(tx)
}

func (l *ledger) claimsIn(bytes []byte) []claim { return claimsIn(l.decode, bytes) }

// claimsIn returns none for what cannot be read.
func claimsIn(decode sdk.TxDecoder, bytes []byte) (claims []claim) {
	defer func() { _ = recover() }()
	if envelope, ok := typed.Read(bytes); ok && !mempool.MayBeProtocol(bytes) {
		return []claim{claimOf(&envelope)}
	}
	if tx, err := decode(bytes); err == nil {
		claims, _ = claimsOf(tx)
	}
	return claims
}

// Claims returns the sequences that a valid transaction would use.
func Claims(decode sdk.TxDecoder, tx []byte) (claims []mempool.Claim) {
	for _, c := range claimsIn(decode, tx) {
		claims = append(claims, mempool.Claim{Account: c.account, Sequence: c.sequence})
	}
	return claims
}

// depth is how much of the ante handler a check needs.
type depth int

const (
	inFull depth = iota
	// again leaves out what cannot have changed.
	again
	// signatures is for a trusted peer's payment.
	signatures
)

// check runs the ante handler on a branch. As in BaseApp's CheckTx, the post handler may then refuse, but leaves no effects.
func (v *view) check(branch storetypes.MultiStore, e *entry, tx sdk.Tx, d depth) (err error) {
	defer recoverInto(&err)
	v.pretend(branch, e.claims...)
	ctx := v.ctx.WithMultiStore(branch).WithTxBytes(e.tx).WithEventManager(sdk.NewEventManager()).
		WithGasMeter(storetypes.NewInfiniteGasMeter()).WithBlockGasMeter(storetypes.NewInfiniteGasMeter())
	if d == again && !slices.ContainsFunc(tx.GetMsgs(), v.deliversLate) {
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

// deliversLate is true of a message whose packet has expired. ibc-go sees that only in a first check, which also verifies every proof and header.
// In IBC v2 it makes no difference between the two.
func (v *view) deliversLate(message sdk.Msg) bool {
	m, delivers := message.(*channeltypes.MsgRecvPacket)
	return delivers && channeltypes.NewTimeout(m.Packet.TimeoutHeight, m.Packet.TimeoutTimestamp).Elapsed(clienttypes.GetSelfHeight(v.ctx), uint64(v.ctx.BlockTime().UnixNano()))
}

// recheck checks a waiting entry again, and leaves its effects in the branch if it is still good.
func (v *view) recheck(branch storetypes.MultiStore, e *entry) error {
	tx, err := v.decodedOf(e)
	if err != nil {
		return err
	}
	attempt, err := v.try(branch, e, tx, again)
	if err == nil {
		attempt.Write()
	}
	return err
}

// try checks a transaction on a branch of a branch, which it returns for the caller to keep.
func (v *view) try(branch storetypes.MultiStore, e *entry, tx sdk.Tx, d depth) (storetypes.CacheMultiStore, error) {
	attempt := branch.CacheMultiStore()
	if err := v.check(attempt, e, tx, d); !errors.Is(err, sdkerrors.ErrPanic) { // stock IAVL can trip a reader while it is being written to
		return attempt, err
	}
	attempt = branch.CacheMultiStore()
	return attempt, v.check(attempt, e, tx, d)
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
