package types

import "cosmossdk.io/errors"

// The module's errors.
var (
	ErrFalseProof     = errors.Register(ModuleName, 2, "the proof does not hold against this chain's client of the hub")
	ErrOutOfTurn      = errors.Register(ModuleName, 3, "the link to the hub is not waiting for this")
	ErrInvalidLaunch  = errors.Register(ModuleName, 4, "the hub launched the consumer on terms that this chain cannot take")
	ErrForeignChannel = errors.Register(ModuleName, 5, "the hub maps the provider channel to another consumer")
	ErrNoHijack       = errors.Register(ModuleName, 6, "the hub maps the provider channel to this consumer")
	ErrNotOurChannel  = errors.Register(ModuleName, 7, "only the module opens the provider channel")
	ErrNotDropped     = errors.Register(ModuleName, 8, "the hub has not stopped the consumer")
	ErrNotNewest      = errors.Register(ModuleName, 9, "the hub may have a newer set")
)
