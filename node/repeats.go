package node

import (
	"fmt"
	"slices"

	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authsigning "github.com/cosmos/cosmos-sdk/x/auth/signing"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"example.org/changeover/node/internal/home"
)

// Any proposer can repeat a committed transaction, which then fails. To call it failed could make its sender pay twice.
// A node that lacks the earlier blocks has only the state to go by.

// errPerhapsARepeat has words that package failures reads, as has errNotFound.
func errPerhapsARepeat(hash []byte, height, first int64) error {
	return fmt.Errorf("tx (%X) changed nothing in block %d, its sequence having been used; it may have been saved before %d, and those blocks are pruned", hash, height, first)
}

// mayHaveRun reports whether the state leaves it open that some block ran a transaction: every sequence that it claims has been used.
func (f *follower) mayHaveRun(tx []byte) bool {
	if f.custodian != nil {
		return f.custodian.MayHaveRun(tx)
	}
	claims, signed := claimsOf(f.Home, tx)
	return signed && !f.anyIsUnused(claims)
}

// A claim is a signer's sequence.
type claim struct {
	account  sdk.AccAddress
	sequence uint64
}

func (c claim) equals(other claim) bool {
	return c.sequence == other.sequence && c.account.Equals(other.account)
}

// claimsOf returns none for an unordered transaction, which may be signed all the same.
func claimsOf(h *home.Home, encoded []byte) (claims []claim, signed bool) {
	defer func() { _ = recover() }() // as the SDK's decoder and getters may, at a stranger's bytes
	decoded, err := h.ClientCtx.TxConfig.TxDecoder()(encoded)
	tx, ok := decoded.(authsigning.SigVerifiableTx)
	if err != nil || !ok {
		return nil, false
	}
	signers, _ := tx.GetSigners()
	signatures, _ := tx.GetSignaturesV2()
	if len(signers) == 0 || len(signers) != len(signatures) {
		return nil, false
	}
	if free, ok := decoded.(sdk.TxWithUnordered); ok && free.GetUnordered() {
		return nil, true
	}
	for i, signer := range signers {
		claims = append(claims, claim{signer, signatures[i].Sequence})
	}
	return claims, true
}

// anyIsUnused is false if the state cannot be read. It goes to the store as a query by gRPC does, since the caller may hold the application's lock.
func (f *follower) anyIsUnused(claims []claim) bool {
	if len(claims) == 0 {
		return false
	}
	defer func() { _ = recover() }() // a store has no other way to fail
	state, err := f.app.Store.CacheMultiStoreWithVersion(f.tip.Last().Height)
	named, ok := f.app.Store.(interface {
		StoreKeysByName() map[string]storetypes.StoreKey
	})
	if err != nil || !ok {
		return false
	}
	accounts := state.GetKVStore(named.StoreKeysByName()[authtypes.StoreKey])
	return slices.ContainsFunc(claims, func(c claim) bool {
		encoded := accounts.Get(slices.Concat(authtypes.AddressStoreKeyPrefix.Bytes(), c.account))
		var account sdk.AccountI
		return encoded == nil || f.ClientCtx.Codec.UnmarshalInterface(encoded, &account) == nil && account.GetSequence() <= c.sequence
	})
}
