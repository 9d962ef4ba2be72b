package courier

import (
	"context"
	"errors"
	"sync/atomic"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/relay"
)

// lastResort pays for what must be done although its common budget is spent. Any endpoint can spend that one, by saying
// that the work is still wanted, or is dear. Here each has a budget of its own, which is spent on its word alone.
type lastResort struct {
	chain   *ibcclient.Chain
	budgets []*budget // by endpoint
}

// turn gives a budget, and a context that reaches only its endpoint.
func (r *lastResort) turn(ctx context.Context, turn uint32) (context.Context, *budget) {
	endpoint := int(turn % uint32(len(r.budgets)))
	return r.chain.Only(ctx, endpoint), r.budgets[endpoint]
}

// dutySender charges every transaction to a budget.
type dutySender struct {
	ibcclient.Submitter
	common     *budget
	lastResort *lastResort
	turns      atomic.Uint32
}

type stepKey struct{ sender *dutySender }

// step is for work whose messages a simulation passes even when they are not wanted. Once the common budget has refused,
// all of the step goes through one endpoint, so that the one which says that they are wanted is the one that is charged.
func (s *dutySender) step(ctx context.Context) context.Context {
	from := s.common
	if s.common.refusedLately() {
		ctx, from = s.lastResort.turn(ctx, s.turns.Add(1))
	}
	return context.WithValue(ctx, stepKey{s}, from)
}

// Submit implements [ibcclient.Submitter].
func (s *dutySender) Submit(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
	if from, chosen := ctx.Value(stepKey{s}).(*budget); chosen {
		return s.submit(ctx, from, msgs)
	}
	receipt, err := s.submit(ctx, s.common, msgs)
	if errors.Is(err, relay.ErrOverBudget) {
		alone, own := s.lastResort.turn(ctx, s.turns.Add(1))
		return s.submit(alone, own, msgs)
	}
	return receipt, err
}

func (s *dutySender) submit(ctx context.Context, from *budget, msgs []sdk.Msg) (*ibcclient.Receipt, error) {
	return s.Submitter.Submit(ibcclient.WithFurtherReview(ctx, func(trial ibcclient.Trial) error { return from.Spend(trial, nil) }), msgs...)
}
