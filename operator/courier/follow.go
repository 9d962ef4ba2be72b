package courier

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/followed"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
	followtypes "example.org/changeover/x/changeover/follow/types"
)

const (
	// Each pair of endpoints gets so many turns in a plan's delay, within these bounds on the time from one turn to the next.
	turnsInADelay             = 20
	quickestTurn, slowestTurn = 500 * time.Millisecond, 15 * time.Second
	mostPlans                 = 2 // one in power, and one pending
)

// following is the source that takes the provider's own set, and its validators' opt-ins, by proofs alone.
type following struct {
	listings []string // where they are published
}

func (s following) duties(between providerLink) []func(context.Context) {
	f := follower{between.chain, between.provider}
	line := func(what string) *line {
		return between.statusBoard.line(f.chain.chain.ID(), what+" of "+f.provider.chain.ID())
	}
	shelf := newListingShelf(s.listings, f.chain.chain.ID(), line("listings"))
	sets, optIns := &setProver{f, line("set")}, &optInProver{f, line("opt-ins"), shelf}
	forks := &forkWatcher{follower: f, sender: between.treasury.forForks(f.chain, f.provider.chain), line: line("forks"), agreed: map[comparison]time.Time{}}
	return []func(context.Context){shelf.run, f.inTurns(sets.line, sets.tend), f.inTurns(optIns.line, optIns.tend), f.inTurns(forks.line, forks.tend)}
}

// follower is the chain, and the provider that it may follow.
type follower struct{ chain, provider *host }

// A followDuty does what one plan needs just now.
type followDuty func(context.Context, followtypes.Following) error

// inTurns runs a duty on the word of one pair of endpoints after another. One that says that there is
// nothing to do gives no sign of having lied, so no failure would ever lead away from it.
func (f follower) inTurns(line *line, duty followDuty) func(context.Context) {
	return func(ctx context.Context) {
		pairs := f.chain.chain.Endpoints() * f.provider.chain.Endpoints()
		troubles, risks := make([]backoff, pairs), make([]Risk, pairs)
		for pair, pause := 0, time.Duration(0); wait.Sleep(ctx, pause); pair = (pair + 1) % pairs {
			delay, err := f.turn(f.chain.forDuties.lastResort.turn(ctx, pair), duty)
			if troubles[pair].note(ctx, err) {
				risks[pair] = riskOf(err)
				line.report(riskOfAll(risks))
			}
			if pause = remotePoll; delay > 0 {
				pause = min(max(delay/time.Duration(turnsInADelay*pairs), quickestTurn), slowestTurn)
			}
		}
	}
}

// riskOfAll passes over endpoints that cannot be reached, as long as some can.
func riskOfAll(risks []Risk) Risk {
	if i := slices.IndexFunc(risks, func(r Risk) bool { return r.Cause != "" && r.Cause != Unreachable }); i >= 0 {
		return risks[i]
	}
	if slices.Contains(risks, Risk{}) {
		return Risk{}
	}
	return risks[0]
}

// turn returns the delay of a plan that follows the provider, or zero if none does.
func (f follower) turn(ctx context.Context, duty followDuty) (delay time.Duration, failures error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	answer, err := followtypes.NewQueryClient(f.chain.chain).Following(ctx, &followtypes.QueryFollowingRequest{})
	if err != nil && !lacksModule(err) {
		return 0, err
	}
	plans := answer.GetFollowing()
	for _, plan := range plans[:min(len(plans), mostPlans)] {
		if plan.Terms.ChainId == f.provider.chain.ID() {
			delay, failures = plan.Terms.Delay, errors.Join(failures, duty(ctx, plan))
		}
	}
	return delay, failures
}

func (f follower) toChain(plan followtypes.Following) ibcclient.Direction {
	return ibcclient.Direction{From: f.provider.end(), To: ibcclient.End{Chain: f.chain.chain, Sender: f.chain.forDuties, ClientID: plan.Terms.ClientId}}
}

// prover proves by the provider's tip. The updates lead the client there, through the provider's own handoffs if it has had any.
func (f follower) prover(ctx context.Context, plan followtypes.Following) (followed.Prover, []sdk.Msg, error) {
	now, err := f.chain.chain.Latest(ctx)
	if err != nil {
		return followed.Prover{}, nil, err
	}
	client, err := f.chain.chain.Client(ctx, plan.Terms.ClientId)
	if err != nil {
		return followed.Prover{}, nil, err
	}
	if beyondHelp(client, now.Time) {
		risk := clientRisk(client, now.Time, nil)
		return followed.Prover{}, nil, knownRisk{risk.Cause, fmt.Sprintf("nothing can be proven through %s: %s", client.ID, risk.Detail)}
	}
	at, updates, err := f.toChain(plan).AnchorNow(ctx, 0)
	if err == nil && now.Time.Sub(at.Time) >= plan.Terms.MaxHeaderAge() {
		err = knownRisk{Halted, fmt.Sprintf("the newest header of %s is of %s, which is too old to prove anything by", at.ChainID, at.Time.UTC().Format(time.RFC3339))}
	}
	return followed.Prover{Provider: f.provider.chain, At: at, ClientID: client.ID, Signer: f.chain.sender.Address()}, updates, err
}

// setProver shows the chain the provider's validator set.
type setProver struct {
	follower
	line *line
}

func (p *setProver) tend(ctx context.Context, plan followtypes.Following) error {
	tip, err := p.provider.chain.Latest(ctx)
	if err != nil || !setIsDue(plan, tip) {
		return err
	}
	prover, updates, err := p.prover(ctx, plan)
	if err != nil || !setIsDue(plan, prover.At.Header) { // nobody had signed the first
		return err
	}
	set, err := prover.Set(ctx)
	if err != nil {
		return err
	}
	if _, err = p.chain.forDuties.Submit(ctx, append(updates, set)...); err == nil {
		p.line.paid("proved the provider's set", "height", set.Height, "headers", len(updates))
	} else if errors.Is(err, followtypes.ErrSetWaiting) { // a rival was quicker
		return nil
	}
	return err
}

// setIsDue is true of a set that has changed, of the first since a plan's approval, and of any once a third of the allowed silence has gone.
func setIsDue(plan followtypes.Following, header *cmttypes.Header) bool {
	known := plan.Provider.Newest()
	if plan.Provider.Waiting != nil || !header.Time.After(plan.Provider.ProveAfter) || !header.Time.After(plan.Approved) || uint64(header.Height) <= known.GetHeight() {
		return false
	}
	return known == nil || !known.Time.After(plan.Approved) || !bytes.Equal(known.Hash, header.NextValidatorsHash) ||
		header.Time.Sub(known.Time) >= plan.Terms.MaxSilence/3
}
