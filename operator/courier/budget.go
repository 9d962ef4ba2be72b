package courier

import (
	"fmt"
	"sync"
	"time"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/tool/relay"
)

const (
	defaultDailyGas = 2_000_000_000
	leastDailyGas   = 100_000_000
	// refreshGas is for the clients of one chain: far more than honest ones need.
	refreshGas = 200_000_000

	// Only one part in everydayPart of the gas for packets may go outside a handoff, so that it cannot be used up beforehand.
	everydayPart = 4
	// reserveShares is how many senders it takes to use up the second half of a budget.
	reserveShares = 250
	// dearestTx is more than one message and its header may take. With less left, nothing is tried.
	dearestTx = 4_000_000
	// cheapestTx is less than any takes. None counts for less, or a liar could have offers kept on disk without end.
	cheapestTx = 50_000
	// dearestShared is the most that one message may take of a reserve. A share is looked at before
	// a transaction, so with no such limit a few senders could take all.
	dearestShared = 2_500_000
	// cappedFor is how long a refusal is reported.
	cappedFor = 10 * time.Second
)

// budget is the gas that the courier may buy in any 24 hours, on one chain for one link. It implements [relay.Budget].
//
// Its first half goes to whoever comes. The second is a reserve, of which each sender gets one small share.
// So someone who sends without end uses up half, and others' packets are still carried.
type budget struct {
	book  *spendingBook
	terms func() terms
	funds *funds // of the account
	kept  uint64 // the gas that it leaves there
	pair  string // of endpoints, whose part of the account's reserve it may draw on. Empty for a common budget.
	line  *line

	mu       sync.Mutex
	last     ibcclient.Trial // the dearest that was offered with the newest sequence
	heldBack time.Time
}

// terms are the allotments that a budget may draw on just now, in the order in which it does.
type terms []allotment

// allotment is gas that is counted apart.
type allotment struct {
	name  string // in the spending file
	limit uint64
}

func (t terms) limit() (gas uint64) {
	for _, a := range t {
		gas += a.limit
	}
	return gas
}

// Allows implements [relay.Budget].
func (b *budget) Allows(sender string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	allowed := newTally(b.book, b.terms()).covers(sender) && b.funds.covers(b.kept)
	if !allowed {
		b.heldBack = time.Now()
	}
	return allowed
}

// Spend implements [relay.Budget]. It counts what is offered: only an untrusted endpoint could say that a transaction came to nothing.
// A transaction is billed for what it may cost beyond earlier ones with its sequence.
func (b *budget) Spend(trial ibcclient.Trial, senders []string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	trial.GasLimit = max(trial.GasLimit, cheapestTx)
	if trial.Sequence != b.last.Sequence {
		b.last = ibcclient.Trial{Sequence: trial.Sequence}
	}
	bill, covered := newTally(b.book, b.terms()).billFor(less(trial.GasLimit, b.last.GasLimit), senders)
	if !covered || !b.funds.take(trial, b.kept, b.pair) {
		b.heldBack = time.Now()
		return relay.ErrOverBudget
	}
	b.last.GasLimit = max(b.last.GasLimit, trial.GasLimit)
	b.book.enterAll(bill)
	return nil
}

func (b *budget) refusedLately() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Since(b.heldBack) < time.Minute
}

func (b *budget) report() {
	b.mu.Lock()
	t := newTally(b.book, b.terms())
	limit, spent, capped := t.limit(), t.spent(), time.Since(b.heldBack) < cappedFor
	b.mu.Unlock()

	var risk Risk
	switch {
	case capped && !b.funds.covers(b.kept):
		risk = Risk{NoFunds, fmt.Sprintf("something is left waiting, so that the account keeps enough for %d gas", b.funds.withheld(b.kept))}
	case capped && t.left() < dearestTx:
		risk = Risk{Capped, fmt.Sprintf("%d of %d gas has gone in 24 hours, so this budget pays for nothing more", spent, limit)}
	case capped:
		risk = Risk{Rationed, fmt.Sprintf("%d of %d gas has gone in 24 hours, and the rest is kept from those who have had their share", spent, limit)}
	}
	b.line.reportBudget(spent, limit, risk)
}

// packetTerms keeps several allotments, which together may take a day's gas. In a single one, what was spent
// around a handoff would exceed the everyday limit, and nobody would be served for the rest of that day.
func packetTerms(book *spendingBook, everyday string, daily uint64, s *season) (t terms) {
	handoff := everyday + ", around a handoff"
	ofTheDay := less(daily, book.spent(everyday)+book.spentByAll(handoff))
	allot := func(name string, most uint64) {
		spent := book.spent(name)
		t = append(t, allotment{name, min(most, spent+ofTheDay)})
		ofTheDay = less(ofTheDay, less(most, spent))
	}
	if s.whole.lasts(0) {
		allot(handoff, daily)
		return t
	}
	for i := range s.parts {
		if s.parts[i].lasts(0) {
			allot(fmt.Sprintf("%s, on the word of endpoint %d", handoff, i+1), (daily-daily/everydayPart)/uint64(len(s.parts)))
		}
	}
	allot(everyday, daily/everydayPart) // last, since it alone will still be open afterwards
	return t
}
