package types

import (
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/handoff"
)

// Terms are the part of a plan that only its source kind understands.
type Terms interface {
	proto.Message
	// Validate checks what can be checked without the chain's state.
	Validate() error
}

// PayOf is the signers' share of the fees and inflation, by terms that have a field `pay`. Other terms take none of the inflation.
func PayOf(terms Terms) Fraction {
	if paid, pays := terms.(interface{ GetPay() Fraction }); pays {
		return paid.GetPay()
	}
	return Fraction{}
}

// Source supplies validator sets on one plan's terms, and answers for the validators in them.
type Source interface {
	// Offer is the set that the source wants active now, or [ErrNoSetYet].
	// The module checks it before use.
	Offer(ctx sdk.Context) (handoff.Set, error)
	// CheckNewest returns [ErrNoSetYet] while the offer may be older than what the
	// source had decided on when the plan was approved. No swap is made to such a set.
	CheckNewest(ctx sdk.Context) error
	// Activated tells the source that CometBFT has been given this set, which it offered.
	Activated(ctx sdk.Context, set handoff.Set) error
	// HandleLastCommit pays and punishes the signers of the last commit, which its set made.
	HandleLastCommit(ctx sdk.Context, commit LastCommit) error
	// HandleEvidence deals with the misbehaviour in ctx, which dates from its time in power.
	HandleEvidence(ctx sdk.Context) error
	// PayBonus shares an amount that x/distribution's community pool holds,
	// among those of its validators who signed a handoff. It says what it paid.
	PayBonus(ctx sdk.Context, amount sdk.Coins, signers handoff.Set) (sdk.DecCoins, error)
	// Alarm says why the source can no longer keep its set current, or is empty.
	Alarm(ctx sdk.Context) (string, error)
}

// CountedBySlashing is a [Source] that may have x/slashing count its validators' votes. If it does, x/slashing's queries
// are left to x/slashing. For any other source, the module keeps signing infos of its own.
type CountedBySlashing interface {
	CountedBySlashing() bool
}

// LastCommit is what the module knows of the last commit, besides the votes in a block's context.
type LastCommit struct {
	// Excused are the late validators whose absence is not yet held against them.
	Excused handoff.AddressSet
	// Gone are those who are shed, have sent no heartbeat, and have no grace. Most are not in the commit.
	Gone handoff.AddressSet
	// Held says that its powers are older than the stake, since staking's updates were being held back.
	Held bool
}

// Unexcused leaves the excused out of the context's votes.
func (c LastCommit) Unexcused(ctx sdk.Context) sdk.Context {
	return ctx.WithVoteInfos(slices.DeleteFunc(slices.Clone(ctx.VoteInfos()), func(vote abci.VoteInfo) bool {
		return c.Excused[AddressOf(vote.Validator.Address)]
	}))
}

// SourceKind is a kind of source that a plan can name. Two plans in a row may
// name the same kind, so that one source of it is in power while another waits.
type SourceKind interface {
	// Terms is an empty value of the type by which a plan names it.
	Terms() Terms
	// Prepare checks a newly approved plan's terms, and sets about getting a set.
	Prepare(ctx sdk.Context, terms Terms) error
	// Source is the source on terms that Prepare has accepted.
	Source(terms Terms) Source
	// EndBlock ends every block, given the terms on which it was signed. They
	// may be another source kind's: duties can outlast a time in power.
	EndBlock(ctx sdk.Context, inPower Terms) error
}

// SigningInfoKeeper is a [SourceKind] that counts its validators' votes in a store of its own.
type SigningInfoKeeper interface {
	// ShowSigningInfos writes them to x/slashing's store, in a query's context: all, or only that of one address. Out of power, it replaces none.
	ShowSigningInfos(ctx sdk.Context, only sdk.ConsAddress, inPower bool) error
}

// Migrator is a [SourceKind] whose state changes with the module's [ConsensusVersion].
type Migrator interface {
	MigrateFrom4(ctx sdk.Context) error
}

// Staked is a [Source] that slashes stake on this chain, by an offence's power.
type Staked interface {
	// LiablePower is that of the stake which can still answer for a key's offence at a height. It is at least 1.
	LiablePower(ctx sdk.Context, address sdk.ConsAddress, height int64) (int64, error)
}

// PaidInSome is a [Source] whose validators can be paid only in some denominations.
type PaidInSome interface {
	PaidDenoms(ctx sdk.Context) ([]string, error)
}

// Barrer is a [SourceKind] that bars more than an offender's key. It hears of every conviction, under any source, and perhaps again.
type Barrer interface {
	Bar(ctx sdk.Context, offender handoff.Address) error
}
