package mempool

import (
	"context"
	"time"

	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/lazy"
	"example.org/changeover/node/internal/tip"
)

// lastBlocks is how long a node that is stopping follows the chain for the sake of clients that are waiting, and lastWords how long they then have to be told.
const lastBlocks, lastWords = 3 * time.Second, time.Second

// lingering is how long a load balancer has to notice that a busy node is stopping.
const lingering = 2 * time.Second

// Linger goes on taking broadcasts while any is under way. Wallets would otherwise be refused by one node after another, when a whole set leaves.
func (f *Front) Linger() { f.awaitAnswers(lingering, f.blocksCome) }

// StopTaking has the node refuse broadcasts from now on.
func (f *Front) StopTaking() { f.stopping.Store(true) }

// AnswerAll lets the broadcasts that are under way have their answers. A wallet whose connection just closed would take a payment
// for failed that is about to run.
func (f *Front) AnswerAll() {
	f.awaitAnswers(lastBlocks, f.blocksCome)
	f.part()
	f.awaitAnswers(lastWords, func() bool { return true })
}

func (f *Front) blocksCome() bool {
	now := f.Tip.Now()
	return !now.Overdue && now.Standing >= tip.Following
}

func (f *Front) awaitAnswers(longest time.Duration, mayCome func() bool) {
	for began := time.Now(); f.unanswered.Load() > 0 && time.Since(began) < longest && mayCome(); {
		time.Sleep(10 * time.Millisecond)
	}
}

// receive returns the context and the seat for a client's request. Whatever that waits for, [Front.AnswerAll] ends the wait, and so does a lasting lag.
func (f *Front) receive(request context.Context) (ctx, seat context.Context, end func()) {
	ctx, cancel := lazy.Either(request, *f.lag.holding.Load())
	seat, leave := fair.TakeSeat(request)
	return ctx, seat, func() { cancel(); leave() }
}
