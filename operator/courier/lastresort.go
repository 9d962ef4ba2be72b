package courier

import (
	"context"
	"fmt"
	"math/rand/v2"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/ibcclient"
)

// lastResort pays for what must be done although its common budget is spent. Any endpoint can spend that one: the payer's by
// saying that the work is still wanted, or is dear, and the source's by showing a longer way than there is.
// Here each pair of them has a budget of its own, which is spent on the word of those two alone.
type lastResort struct {
	payer, source *ibcclient.Chain
	budgets       map[[2]int]*budget // by their endpoints
}

// onTheWordOf ends the name of such a budget. It counts endpoints from one, as an operator would.
func onTheWordOf(payers, sources int) string {
	return fmt.Sprintf(", on the word of endpoint %d and the other chain's %d", payers, sources)
}

// turn gives a context that reaches only one pair. Each has its turn, and no endpoint has several in a row.
func (r *lastResort) turn(ctx context.Context, turn int) context.Context {
	payers := r.payer.Endpoints()
	return r.source.Only(r.payer.Only(ctx, turn%payers), (turn%payers+turn/payers)%r.source.Endpoints())
}

// budgetOf is nil unless the context keeps to one pair.
func (r *lastResort) budgetOf(ctx context.Context) *budget {
	payers, onePayer := r.payer.Chosen(ctx)
	sources, oneSource := r.source.Chosen(ctx)
	if !onePayer || !oneSource {
		return nil
	}
	return r.budgets[[2]int{payers, sources}]
}

// dutySender charges every transaction to a budget.
type dutySender struct {
	ibcclient.Submitter
	common     *budget
	lastResort *lastResort
}

// step begins a piece of work for these senders, from its first reading to its last transaction. Once a common budget has
// refused, all of it keeps to one pair of endpoints, so that those which say that it is wanted are those that are charged.
// It must then end in time, since nothing else can take it from a liar.
func step(ctx context.Context, senders ...*dutySender) (_ context.Context, end context.CancelFunc) {
	for _, s := range senders {
		if s.common.refusedLately() {
			return context.WithTimeout(s.lastResort.turn(ctx, rand.N(len(s.lastResort.budgets))), stepTimeout)
		}
	}
	return ctx, func() {}
}

// Submit implements [ibcclient.Submitter]. Only a [step] has a last resort.
func (s *dutySender) Submit(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
	return s.Submitter.Submit(ibcclient.WithFurtherReview(ctx, func(trial ibcclient.Trial) error {
		err := s.common.Spend(trial, nil)
		if own := s.lastResort.budgetOf(ctx); err != nil && own != nil {
			return own.Spend(trial, nil)
		}
		return err
	}), msgs...)
}
