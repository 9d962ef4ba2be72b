package doctor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/handoff"
	"example.org/changeover/handoff/following"
	"example.org/changeover/internal/followed"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/module/proofspecs"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/types"
)

var followRules = []rule{
	{"follow-client", "The plan's client is of the chain to follow", (*Facts).toFollow, followClient},
	{"follow-set", "Enough of that chain's validators can opt in", func(f *Facts) bool { return f.toFollow() && f.Follow.Provider == f.Subject.Follow.ChainId }, followSet},
	{"follow-pace", "There is time to report a forgery, and for linked chains to keep up", (*Facts).toFollow, followPace},
	{"follow-risk", "No small part of that chain's stake could fork this one", (*Facts).toFollow, followRisk},
	{"follow-pay", "Those who opt in are paid", (*Facts).toFollow, followPay},
	{"follow-seats", "Those who have opted in are running", func(f *Facts) bool { return len(f.Followed) > 0 && f.Draft == nil }, followSeats},
}

// Follow is what bears on a plan to follow another chain.
type Follow struct {
	Unwired   bool // the application lacks the source
	Client    *ibcclient.Client
	ClientErr error

	// Provider is the id of the chain whose endpoint was given. The rest is read only if that is the plan's.
	Provider string
	gather.Comparison
	Unbonding time.Duration
	// Eligible counts its validators that are in its x/staking and that the terms allow, and Share is their part of its power.
	Eligible int
	Share    handoff.Fraction
}

type followKind struct{ ownKind }

func (followKind) rules() []rule { return followRules }
func (followKind) remedy() string {
	return "See that a courier is running, and ask more validators to opt in and start their nodes. A frozen or expired client must be recovered or replaced, " +
		"and a new chain id takes a new plan. If that chain is gone, move on with `changeover propose plan --list ROSTER`."
}

func (followKind) size(f *Facts) int {
	if !f.toFollow() {
		return 0
	}
	return f.Follow.Eligible
}

func (k followKind) collect(ctx context.Context, f *Facts, network gather.Network) error {
	terms := f.Subject.Follow
	if err := k.ownKind.collect(ctx, f, network); err != nil || terms == nil {
		return err
	}
	_, err := followtypes.NewQueryClient(network.Chain).Following(ctx, &followtypes.QueryFollowingRequest{})
	f.Follow = &Follow{Unwired: errors.Is(err, sdkerrors.ErrUnknownRequest)}
	if f.Follow.Client, f.Follow.ClientErr = network.Chain.Client(ctx, terms.ClientId); network.Provider == nil {
		return nil
	}
	if f.Follow.Provider = network.Provider.ID(); f.Follow.Provider != terms.ChainId {
		return nil
	}
	if err := f.Follow.read(ctx, network, terms); err != nil {
		return fmt.Errorf("cannot read the staking of %s (%s): name another node of it, or a chain that keeps its validators in x/staking", terms.ChainId, gather.Brief(err))
	}
	return nil
}

func (f *Follow) read(ctx context.Context, network gather.Network, terms *followtypes.Terms) error {
	staking, stakingErr := gather.Staking(ctx, network.Provider)
	bonded, bondedErr := followed.Bonded(ctx, network.Provider)
	tip, err := network.Provider.Tip(ctx)
	if err = errors.Join(err, stakingErr, bondedErr); err != nil {
		return err
	}
	members, _, err := (&followtypes.MsgProveSet{Validators: followtypes.ProviderValidators(tip.ValidatorSet)}).Members()
	if err != nil {
		return err
	}
	set, admits := followtypes.ProvenSet{Members: members}, terms.Admission()
	f.Unbonding, f.Share.Denominator = staking.UnbondingTime, set.Total()
	for _, record := range bonded {
		if power := set.PowerOf(record.KeyHash()); power > 0 && admits(record.OperatorAddress) {
			f.Eligible, f.Share.Numerator = f.Eligible+1, f.Share.Numerator+power
		}
	}
	if f.ClientErr == nil {
		f.Comparison, err = network.CompareClient(ctx, terms.ClientId)
	}
	return err
}

func (f *Facts) toFollow() bool { return f.Follow != nil }

func followClient(f *Facts, found *findings) {
	const another = "Draft the plan again with --client, naming the one that carries your transfers, or one that you have made yourselves."
	terms, client := f.Subject.Follow, f.Follow.Client
	switch {
	case f.Follow.Unwired:
		found.add(Problem, "This chain's application cannot follow another. The plan would fail.").
			mend("Add withfollow.Source to its sources, in an upgrade: see docs/guides/follow.md.")
	case f.Follow.ClientErr != nil:
		found.add(Problem, "It cannot be read: %s.", gather.Brief(f.Follow.ClientErr)).mend(another)
	case client.State.ChainId != terms.ChainId:
		found.add(Problem, "%s is a client of %s, and the plan names %s.", client.ID, client.State.ChainId, terms.ChainId).mend(another)
	case client.Frozen() || !client.Expiry().After(f.BlockTime):
		found.add(Problem, "%s is frozen or has expired, so it proves nothing.", client.ID).mend("Have governance recover it, or pass a plan that names another.")
	case proofspecs.Check(client.ID, client.State.ProofSpecs) != nil:
		found.add(Problem, "%s does not check proofs as the SDK's stores need, so whoever made it may be able to prove any opt-in.", client.ID).mend(another)
	case f.Follow.Provider != terms.ChainId:
		found.add(Skipped, "No endpoint of %s was given, and anyone can make a client that bears its name.", terms.ChainId).mend("Add --provider RPC.")
	case len(f.Follow.Forged) > 0:
		found.add(Problem, "%s holds a header at height %d that is not that of %s. Whoever made it could choose this chain's validators.", client.ID, f.Follow.Forged[0], terms.ChainId).mend(another)
	case f.Follow.Unchecked && f.Draft != nil:
		found.add(Warning, "Not all the headers of %s could be compared with those of %s. One false one is enough to forge others from.", client.ID, terms.ChainId).
			mend("See that it is the client that carries your transfers, or one that you have made yourselves.")
	}
}

func followSet(f *Facts, found *findings) {
	terms := f.Subject.Follow
	if int64(f.Follow.Eligible) < terms.MinValidators || f.Follow.Share.Compare(handoff.Fraction(terms.MinOptedIn)) < 0 {
		found.add(Problem, "Only %d of its validators, with %s of its power, are in its x/staking and allowed by the plan, which asks for %d and %s.",
			f.Follow.Eligible, percentOf(f.Follow.Share, 1), terms.MinValidators, percentOf(handoff.Fraction(terms.MinOptedIn), 1)).
			mend("Draft a plan that allows more or asks for less, or that names another source.")
	}
	if client := f.Follow.Client; client != nil && f.Follow.Eligible > 0 && client.State.TrustingPeriod >= f.Follow.Unbonding {
		found.add(Problem, "%s trusts them for %s, but they can unbond in %s, and then forge a set unpunished.", client.ID, overview.Span(client.State.TrustingPeriod), overview.Span(f.Follow.Unbonding)).
			mend("Name a client whose trusting period is shorter.")
	}
}

// percentOf writes one of so many equal parts of a share.
func percentOf(share handoff.Fraction, parts float64) string {
	return overview.Percent(float64(share.Numerator) / float64(max(1, share.Denominator)) / parts)
}

func followPace(f *Facts, found *findings) {
	terms, usual := f.Subject.Follow, followtypes.Terms{}.WithDefaults()
	if terms.Delay < usual.Delay {
		found.add(Warning, "A proof counts after %s. A forged header that is not reported by then chooses the validators.", overview.Span(terms.Delay)).
			mend("Outside a rehearsal, leave --delay at %s or more.", overview.Span(usual.Delay))
	}
	if terms.Step < usual.Step {
		found.add(Warning, "Voting power moves every %s, so a linked chain's client is sure to keep up in one update only if it is less than %s behind.",
			overview.Span(terms.Step), overview.Span(following.StepsPerDay*terms.Step)).
			mend("Outside a rehearsal, leave --step at %s or more.", overview.Span(usual.Step))
	}
}

func followRisk(f *Facts, found *findings) {
	terms := f.Subject.Follow
	if least := handoff.Fraction(terms.MinOptedIn); len(terms.Allow) == 0 && least.Compare(handoff.Fraction{Numerator: 1, Denominator: 2}) < 0 {
		found.add(Warning, "Any of its validators may opt in, and %s of its power is enough. Those with %s of it could then fork this chain, and would lose no stake.",
			percentOf(least, 1), percentOf(least, 3)).
			mend("Name those whom you trust with --allow, or raise --min-opted-in.")
	}
	if limit := handoff.Fraction(terms.PowerCap); limit.Compare(handoff.Fraction{Numerator: 1, Denominator: 3}) >= 0 {
		found.add(Warning, "One validator may have %s of the power, and could then stall the chain alone.", limit).mend("Keep --power-cap under 1/3.")
	}
}

func followPay(f *Facts, found *findings) {
	if f.Subject.Follow.Pay.Numerator == 0 {
		found.add(Warning, "The plan pays them nothing, and pay is all that they can lose.").
			mend("Draft it with --pay, their share of the fees and inflation, unless they are paid off the chain.")
		return
	}
	// Nobody knows yet who will opt in, but with more than the fewest, each earns less.
	outEarned(f, found, f.Subject.Follow.Pay, make([]types.ListedValidator, min(max(f.Subject.Follow.MinValidators, 0), followtypes.MaxMembers)))
}

func followSeats(f *Facts, found *findings) {
	for _, chain := range f.Followed {
		var names []string
		for _, o := range slices.DeleteFunc(chain.Unseated(), func(o overview.OptIn) bool { return o.State != overview.Candidate }) {
			names = append(names, fmt.Sprintf("%s (%s)", o.Name, overview.Percent(chain.Share(o.Power))))
		}
		if len(names) > 0 {
			found.add(Warning, "These validators of %s have opted in, and have no voting power: %s.", chain.Chain, overview.Some(names, listed)).
				mend("Ask them to start their nodes, and to run `changeover doctor --home`. Each enters the active set at the next step for which it is ready.")
		}
	}
}
