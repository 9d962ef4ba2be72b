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

// Submit implements [ibcclient.Submitter].
func (s *dutySender) Submit(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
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
