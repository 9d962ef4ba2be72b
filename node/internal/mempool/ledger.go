package mempool

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	errorsmod "cosmossdk.io/errors"
	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	authsigning "github.com/cosmos/cosmos-sdk/x/auth/signing"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"golang.org/x/sync/semaphore"

	"example.org/changeover/internal/module/family"
	"example.org/changeover/node/internal/mempool/typed"
	"example.org/changeover/node/internal/tip"
)

// readsPerBranch bounds what a branch of the state caches while no block comes.
const readsPerBranch = 1024

// A transaction can decode to twenty times its size or more. So those of over unweighedBytes are decoded only decodingBytes at a time.
const unweighedBytes, decodingBytes = 16 << 10, 8 << 20

// Ledger reads from committed state whether a transaction can still run. It takes no lock of the application's.
type Ledger struct {
	decode sdk.TxDecoder
	codec  codec.Codec
	store  storetypes.MultiStore
	// decoding is room for large transactions, by their bytes.
	decoding *semaphore.Weighted

	mu       sync.Mutex
	accounts storetypes.KVStore // at height
	height   int64
	reads    int
}

// NewLedger takes the application's committed store.
func NewLedger(decode sdk.TxDecoder, cdc codec.Codec, store storetypes.MultiStore) *Ledger {
	return &Ledger{decode: decode, codec: cdc, store: store, decoding: semaphore.NewWeighted(decodingBytes)}
}

// awaitDecoding comes before a client's transaction is decoded, and done once the result has been let go of.
func (l *Ledger) awaitDecoding(tx []byte) (done func()) {
	if len(tx) <= unweighedBytes {
		return func() {}
	}
	size := int64(min(len(tx), decodingBytes))
	_ = l.decoding.Acquire(context.Background(), size) // which cannot end
	return func() { l.decoding.Release(size) }
}

// terms are what decides whether a transaction can still run.
type terms struct {
	// claims is empty if the transaction is unordered, or is not signed in the SDK's way.
	claims        []Claim
	unordered     bool
	timeoutHeight uint64
	timeout       time.Time
}

// traceable reports whether the state will show when a transaction can no longer run.
func (t terms) traceable() bool { return len(t.claims) > 0 || t.unordered && !t.timeout.IsZero() }

// FlawOf returns why no block can run a transaction, whatever the state. It calls the messages' own checks, which are the application's code.
func FlawOf(decode sdk.TxDecoder, encoded []byte) error {
	defer func() { _ = recover() }()
	decoded, err := decode(encoded)
	if err != nil {
		return sdkerrors.ErrTxDecode
	}
	return ValidateMessages(decoded)
}

// ValidateMessages does what BaseApp does itself, before any handler of the application's. It may panic.
func ValidateMessages(tx sdk.Tx) error {
	for _, msg := range tx.GetMsgs() {
		if checked, ok := msg.(sdk.HasValidateBasic); ok {
			if err := checked.ValidateBasic(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *Ledger) termsOf(encoded []byte) (t terms) {
	defer l.awaitDecoding(encoded)()
	defer func() { _ = recover() }() // as the SDK's decoder and getters may, at a stranger's bytes
	decoded, err := l.decode(encoded)
	if err != nil {
		return t
	}
	if tx, ok := decoded.(sdk.TxWithTimeoutHeight); ok {
		t.timeoutHeight = tx.GetTimeoutHeight()
	}
	if tx, ok := decoded.(sdk.TxWithUnordered); ok {
		if t.unordered = tx.GetUnordered(); tx.GetTimeoutTimeStamp().Unix() > 0 {
			t.timeout = tx.GetTimeoutTimeStamp()
		}
	}
	tx, ok := decoded.(authsigning.SigVerifiableTx)
	if !ok || t.unordered {
		return t
	}
	signers, _ := tx.GetSigners()
	signatures, _ := family.SignaturesOf(tx)
	if len(signers) == len(signatures) {
		for i, signer := range signers {
			t.claims = append(t.claims, Claim{string(signer), signatures[i].Sequence})
		}
	}
	return t
}

// gasWantedBy is 0 for what cannot be read.
func (l *Ledger) gasWantedBy(encoded []byte) int64 {
	defer l.awaitDecoding(encoded)()
	defer func() { _ = recover() }()
	decoded, _ := l.decode(encoded)
	if tx, ok := decoded.(sdk.FeeTx); ok {
		return int64(tx.GetGas())
	}
	return 0
}

// mayPlainlyRun is true if a transaction's envelope shows that it has no deadline, and that its key's account has yet to use its sequence.
// False is no verdict.
func (l *Ledger) mayPlainlyRun(encoded []byte, after int64) bool {
	tx, ok := typed.Parse(encoded)
	if !ok || tx.TimeoutHeight > 0 {
		return false
	}
	next, err := l.sequence(string(tx.Signer[:]), after)
	return err == nil && (next == tx.Sequence || 0 < next && next < tx.Sequence) // a key that has signed nothing for itself may do so for another account
}

// A fate is what one committed state shows of a transaction. No later state takes back its end.
type fate struct {
	// end is the SDK's error for why no later block can run it, or nil if one may.
	end error
	// neverRan is set if no earlier block can have run it, or a copy of it, by today's rules and if the application counts sequences.
	neverRan bool
	// inTurn is set if it claims an account's very next sequence, which it would have used by any version's rules.
	// One that is further on may be a nonce of the application's own.
	inTurn bool
	// expired is set if its deadline is its end.
	expired bool
}

func (l *Ledger) fateOf(t terms, after tip.Block) (f fate) {
	for _, c := range t.claims {
		switch next, err := l.sequence(c.Account, after.Height); {
		case err != nil:
		case next <= c.Sequence:
			f.neverRan, f.inTurn = true, f.inTurn || next == c.Sequence
		default: // in the very words that wallets and relayers read
			f.end = errorsmod.Wrapf(sdkerrors.ErrWrongSequence, "account sequence mismatch, expected %d, got %d", next, c.Sequence)
		}
	}
	switch {
	case f.end != nil:
	case t.timeoutHeight > 0 && uint64(after.Height) >= t.timeoutHeight:
		f.expired, f.end = true, sdkerrors.ErrTxTimeoutHeight.Wrapf("block height: %d, timeout height: %d", after.Height, t.timeoutHeight)
	case !t.timeout.IsZero() && t.timeout.Before(after.Time):
		f.expired, f.end = true, sdkerrors.ErrTxTimeout.Wrapf("block time: %s, timeout timestamp: %s", after.Time, t.timeout)
	}
	return f
}

// sequence is the next of an account after a block, and 0 if there is no such account.
func (l *Ledger) sequence(address string, height int64) (_ uint64, err error) {
	defer func() { // a store has no other way to fail
		if cause := recover(); cause != nil {
			err = fmt.Errorf("read an account: %v", cause)
		}
	}()
	accounts, err := l.accountsAt(height)
	if err != nil {
		return 0, err
	}
	encoded := accounts.Get(slices.Concat(authtypes.AddressStoreKeyPrefix.Bytes(), []byte(address)))
	if plain, ok := typed.ParseAccount(encoded); ok || encoded == nil {
		return plain.Sequence, nil
	}
	var account sdk.AccountI
	if err := l.codec.UnmarshalInterface(encoded, &account); err != nil {
		return 0, err
	}
	return account.GetSequence(), nil
}

func (l *Ledger) accountsAt(height int64) (storetypes.KVStore, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.reads++; l.accounts != nil && l.height == height && l.reads < readsPerBranch {
		return l.accounts, nil
	}
	named, ok := l.store.(interface {
		StoreKeysByName() map[string]storetypes.StoreKey
	})
	if !ok || height == 0 {
		return nil, errors.New("there is no store of accounts")
	}
	state, err := l.store.CacheMultiStoreWithVersion(height)
	if err != nil {
		return nil, err
	}
	l.accounts, l.height, l.reads = state.GetKVStore(named.StoreKeysByName()[authtypes.StoreKey]), height, 0
	return l.accounts, nil
}
