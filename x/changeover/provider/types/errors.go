package types

import "cosmossdk.io/errors"

// The module's errors.
var (
	ErrFalseProof     = errors.Register(ModuleName, 2, "the proof does not hold against this chain's client of the provider")
	ErrOutOfTurn      = errors.Register(ModuleName, 3, "the consumer to the provider is not waiting for this")
	ErrInvalidLaunch  = errors.Register(ModuleName, 4, "the provider launched the consumer on terms that this chain cannot take")
	ErrForeignChannel = errors.Register(ModuleName, 5, "the provider maps the provider channel to another consumer")
	ErrNoHijack       = errors.Register(ModuleName, 6, "the provider maps the provider channel to this consumer")
	ErrNotOurChannel  = errors.Register(ModuleName, 7, "only the module opens the provider channel")
	ErrNotStopped     = errors.Register(ModuleName, 8, "the provider has not stopped the consumer")
	ErrNotNewest      = errors.Register(ModuleName, 9, "the provider may have a newer set")
	ErrProtocol       = errors.Register(ModuleName, 10, "the provider has broken the protocol")
)
