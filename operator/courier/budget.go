package courier

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/relay"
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
	// a transaction, so with no such limit a few senders could take all. This lets maxClients and one more have theirs.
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

// terms are what a budget goes by just now.
type terms struct {
	name  string // in the spending file
	limit uint64
	loan  uint64 // by how much the last message may exceed the limit
}

// covers reports whether a sender is served once so much has been spent in all, and so much of its share.
func (t terms) covers(spent, ofShare uint64) bool {
	return !t.usedUpBy(spent) && (spent < t.limit/2 || ofShare < t.limit/2/reserveShares)
}

func (t terms) usedUpBy(spent uint64) bool { return spent+dearestTx > t.limit+t.loan }

// Allows implements [relay.Budget].
func (b *budget) Allows(sender string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	t := b.terms()
	allowed := t.covers(b.book.spent(t.name), b.book.share(t.name, sender)) && b.funds.covers(b.kept)
	if !allowed {
		b.heldBack = time.Now()
	}
	return allowed
}

// Spend implements [relay.Budget]. It counts what is offered: only an untrusted endpoint could say that a transaction came to nothing.
func (b *budget) Spend(trial ibcclient.Trial, senders []string) error {
	return b.spendLeaving(b.kept, trial, senders)
}

func (b *budget) spendLeaving(kept uint64, trial ibcclient.Trial, senders []string) error {
	return b.pay(kept, trial, func(t terms, gas uint64) (string, spending, bool) {
		bill, covered := b.billFor(t, gas, senders)
		return t.name, bill, covered
	})
}

// pay enters a bill for what the transaction may cost beyond earlier ones with its sequence, if the bill is covered.
func (b *budget) pay(kept uint64, trial ibcclient.Trial, billFor func(t terms, gas uint64) (name string, _ spending, covered bool)) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	trial.GasLimit = max(trial.GasLimit, cheapestTx)
	if trial.Sequence != b.last.Sequence {
		b.last = ibcclient.Trial{Sequence: trial.Sequence}
	}
	name, bill, covered := billFor(b.terms(), less(trial.GasLimit, b.last.GasLimit))
	if !covered || !b.funds.take(trial, kept, b.pair) {
		b.heldBack = time.Now()
		return relay.ErrOverBudget
	}
	b.last.GasLimit = max(b.last.GasLimit, trial.GasLimit)
	b.book.enter(name, bill)
	return nil
}

// billFor divides gas equally among messages, and requires of each that it would be allowed in its turn.
func (b *budget) billFor(t terms, gas uint64, senders []string) (_ spending, covered bool) {
	limit, spent := t.limit, b.book.spent(t.name)
	bill := spending{Gas: gas, Shares: map[string]uint64{}}
	each := gas / uint64(max(len(senders), 1))
	for i, sender := range senders {
		soFar := spent + uint64(i)*each
		if !t.covers(soFar, b.book.share(t.name, sender)+bill.Shares[sender]) || soFar+each > limit/2 && each > dearestShared {
			return bill, false
		}
		if soFar >= limit/2 {
			bill.Shares[sender] += each
		}
	}
	return bill, spent+gas <= limit+t.loan
}

func (b *budget) refusedLately() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Since(b.heldBack) < time.Minute
}

func (b *budget) report() {
	b.mu.Lock()
	t := b.terms()
	limit, spent, capped := t.limit, b.book.spent(t.name), time.Since(b.heldBack) < cappedFor
	b.mu.Unlock()

	var risk Risk
	switch {
	case capped && !b.funds.covers(b.kept):
		risk = Risk{NoFunds, fmt.Sprintf("something is left waiting, so that the account keeps enough for %d gas", b.funds.withheld(b.kept))}
	case capped && t.usedUpBy(spent):
		risk = Risk{Capped, fmt.Sprintf("%d of %d gas has gone in 24 hours, so nothing more is paid for", spent, limit)}
	case capped:
		risk = Risk{Rationed, fmt.Sprintf("%d of %d gas has gone in 24 hours, and the rest is kept from those who have had their share", spent, limit)}
	}
	b.line.reportBudget(spent, limit, risk)
}

// packetTerms keeps several accounts, which together may take a day's gas. In a single one, what was spent
// around a handoff would exceed the everyday limit, and nobody would be served for the rest of that day.
// Unless the whole season is open, the least used is charged, of the everyday account and the parts that are open.
func packetTerms(book *spendingBook, everyday string, daily uint64, s *season) terms {
	handoff := everyday + ", around a handoff"
	spent := book.spent(everyday) + book.spentByAll(handoff)
	account := func(name string, most, loan uint64) terms {
		ofTheDay := less(daily, less(spent, book.spent(name)))
		return terms{name, min(most, ofTheDay), min(loan, less(ofTheDay, most))}
	}
	if s.whole.lasts(0) {
		return account(handoff, daily, 0)
	}
	var parts []string
	var ofParts uint64
	for i := range s.parts {
		if name := fmt.Sprintf("%s, on the word of endpoint %d", handoff, i+1); s.parts[i].lasts(0) {
			parts, ofParts = append(parts, name), ofParts+book.spent(name)
		}
	}
	open := []terms{account(everyday, daily/everydayPart, 0)}
	for _, name := range parts {
		// The other open parts stand surety for one transaction. Or else each would leave that much unspent, which may be all of it.
		part := (daily - daily/everydayPart) / uint64(len(s.parts))
		ofOthers := less(part*uint64(len(parts)-1), less(ofParts, book.spent(name)))
		open = append(open, account(name, part, min(dearestTx, ofOthers)))
	}
	used := func(t terms) float64 {
		if gone := book.spent(t.name); !t.usedUpBy(gone) {
			return float64(gone+cheapestTx) / float64(t.limit)
		}
		return math.Inf(1)
	}
	return slices.MinFunc(open, func(a, b terms) int { return cmp.Compare(used(a), used(b)) })
}
