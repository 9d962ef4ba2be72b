package types

import (
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
)

// A Namer is a [Source] that knows who its validators are. Those of any other are shown by their addresses alone.
type Namer interface {
	// Identities may leave validators out, and may have some that do not sign. It must only read.
	Identities(ctx sdk.Context) (Identities, error)
}

// A Paymaster is a [Namer] that pays by other means than package payroll.
type Paymaster interface {
	// Owed is what one of its validators has earned, and not yet been paid. It must only read.
	Owed(ctx sdk.Context, validator Identity) (sdk.Coins, error)
}

// Identities are by consensus address.
type Identities map[handoff.Address]Identity

// Identity is who holds a consensus key. Any field may be empty.
type Identity struct {
	Name string
	// Payee is the account on this chain that is paid for its work.
	Payee string
	// Operator is its address in x/staking, on this chain or on the one that is followed.
	Operator string
	Details  Details
}
