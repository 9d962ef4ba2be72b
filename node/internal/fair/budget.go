package fair

import (
	"context"
	"sync"
	"time"
)

// longestRest bounds what one piece of work makes the next wait.
const longestRest = 5 * time.Second

// A Budget holds many clients together to a part of one core. Their work runs one piece at a time, the least served
// first, with a rest after each. It goes by the clock, so it shrinks when the machine is busy and work is slow.
type Budget struct {
	turns *Turns
	rest  float64 // for each unit of work
}

// NewBudget takes a part of a core, above 0 and up to 1.
func NewBudget(part float64) *Budget {
	return &Budget{NewTurns(1, 2*longestRest), 1/part - 1}
}

// Await returns when the client may work, or ctx has ended. The work must call end when it is done, and may again. That does not wait.
func (b *Budget) Await(ctx context.Context, client Client) (end func(), err error) {
	endTurn, err := b.turns.Await(ctx, client)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	return sync.OnceFunc(func() {
		time.AfterFunc(min(time.Duration(b.rest*float64(time.Since(began))), longestRest), endTurn)
	}), nil
}
