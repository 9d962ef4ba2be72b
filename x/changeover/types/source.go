package types

import (
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/gogoproto/proto"

	"changeover/handoff"
)

// Terms are the part of a plan that only its source understands.
type Terms interface {
	proto.Message
	// Validate checks what can be checked without the chain's state.
	Validate() error
}

// Source supplies validator sets, and answers for the validators in them.
type Source interface {
	// Offer is the set that the source wants seated now, or [ErrNoSetYet].
	// The module checks it before use.
	Offer(ctx sdk.Context) (handoff.Set, error)
	// Seated tells the source that CometBFT has been given this set of its.
	Seated(ctx sdk.Context, set handoff.Set) error
	// Reckon pays and punishes the signers of the last commit, which its set made.
	Reckon(ctx sdk.Context) error
	// Judge deals with the misbehaviour in ctx, which dates from its time in power.
	Judge(ctx sdk.Context) error
	// EndBlock ends each block that its set signs.
	EndBlock(ctx sdk.Context) error
}

// Destination is a source that a plan can name.
type Destination interface {
	Source
	// Terms is an empty value of the type by which a plan names it.
	Terms() Terms
	// Prepare checks a newly approved plan's terms, and sets about getting a set.
	Prepare(ctx sdk.Context, terms Terms) error
}
