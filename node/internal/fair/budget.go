package fair

import (
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	// longestRest bounds what one piece of work makes the next wait.
	longestRest = 5 * time.Second
	// longestLoan keeps work that is stuck from holding a spare core.
	longestLoan = 2 * time.Second
)

// A Budget holds many clients together to a part of one core. Their work runs one piece at a time, the least served
// first, with a rest after each. It goes by the clock, so it shrinks when the machine is busy and work is slow.
type Budget struct {
	turns *Turns
	rest  float64 // for each unit of work
	lent  *Turns  // nil unless it borrows
}

// NewBudget takes a part of a core, above 0 and up to 1.
func NewBudget(part float64) *Budget {
	return &Budget{turns: NewTurns(1, 2*longestRest), rest: 1/part - 1}
}

// Borrow has the budget hold only while the process is [Strained]. Otherwise its clients get half of the cores. Call it before any Await.
func (b *Budget) Borrow() { b.lent = NewTurns(max(2, runtime.GOMAXPROCS(0)/2), longestLoan) }

func (b *Budget) holds() bool { return b.lent == nil || Strained() }

// Await returns when the client may work, or ctx has ended. The work must call end when it is done, and may again. That does not wait.
func (b *Budget) Await(ctx context.Context, client Client) (end func(), err error) {
	if !b.holds() {
		return b.lent.Await(ctx, client)
	}
	endTurn, err := b.turns.Await(ctx, client)
	if err != nil {
		return nil, err
	}
	if !b.holds() {
		endTurn()
		return b.lent.Await(ctx, client)
	}
	began := time.Now()
	return sync.OnceFunc(func() {
		b.restUntil(time.Now().Add(min(time.Duration(b.rest*float64(time.Since(began))), longestRest)), endTurn)
	}), nil
}

// restUntil is cut short when the strain ends.
func (b *Budget) restUntil(until time.Time, then func()) {
	if left := time.Until(until); left > 0 && b.holds() {
		time.AfterFunc(min(left, 5*probeEvery), func() { b.restUntil(until, then) })
	} else {
		then()
	}
}
