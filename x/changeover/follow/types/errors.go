package types

import "cosmossdk.io/errors"

// The module's errors.
var (
	ErrNotFollowed    = errors.Register(ModuleName, 2, "no pending or current plan follows that client")
	ErrCutOff         = errors.Register(ModuleName, 3, "the client of the provider cannot be used")
	ErrFalseProof     = errors.Register(ModuleName, 4, "the proof does not hold against this chain's client of the provider")
	ErrStaleProof     = errors.Register(ModuleName, 5, "the proof needs a newer header")
	ErrSetWaiting     = errors.Register(ModuleName, 6, "another set is waiting for the delay")
	ErrNothingNew     = errors.Register(ModuleName, 7, "the chain knows that already")
	ErrInvalidListing = errors.Register(ModuleName, 8, "the listing is refused")
	ErrNotMember      = errors.Register(ModuleName, 9, "the validator is not in the provider's proven set")
)
