package courier

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"example.org/changeover/internal/relay"
	"example.org/changeover/internal/wait"
)

// treasury has the budgets for all that a courier pays for. There is one of each kind for each
// end of a configured link, so opening more clients, connections or channels gains a stranger nothing.
type treasury struct {
	book        *spendingBook
	statusBoard *statusBoard
	tips        *feed // of the chain that changes hands
	budgets     []*budget
}

func newTreasury(path string, tips *feed, statusBoard *statusBoard) *treasury {
	return &treasury{book: openSpendingBook(path, statusBoard.line(tips.chain.ID(), "spending file")), statusBoard: statusBoard, tips: tips}
}

// forPackets returns a link's budgets, by the chain on which each is spent.
func (t *treasury) forPackets(a, b *host) map[string]relay.Budget {
	on := func(payer, other *host) *budget {
		return t.open(payer, "gas for packets of "+other.chain.ID(), keptGas, func(name string) terms {
			v, _ := t.tips.latest()
			return packetTerms(t.book, name, cmp.Or(payer.config.DailyGas, defaultDailyGas), v)
		})
	}
	return map[string]relay.Budget{a.chain.ID(): on(a, b), b.chain.ID(): on(b, a)}
}

// forRefreshes is for all updates of clients, which a stranger may have made so as to expire every few seconds. An honest
// one matters more than packets, so it may have most of the funds that are kept from them.
func (t *treasury) forRefreshes(payer *host, followed string) *budget {
	return t.open(payer, "gas for clients of "+followed, reserveGas, func(name string) terms { return terms{name, refreshGas} })
}

// forLastResort keeps no funds back, since it is what they are kept for, and a false balance must not stop it.
func (t *treasury) forLastResort(payer *host, purpose string, limit uint64) *lastResort {
	r := &lastResort{chain: payer.chain}
	for i := range payer.config.RPC {
		name := fmt.Sprintf("%s: gas for %s, on the word of endpoint %d", payer.chain.ID(), purpose, i+1)
		r.budgets = append(r.budgets, &budget{book: t.book, funds: new(funds), terms: func() terms { return terms{name, limit} }})
	}
	return r
}

// forDuties is for proofs, set updates and evidence. No stranger can cause them, but an endpoint can say that they are wanted.
func (t *treasury) forDuties(payer *host) *dutySender {
	const purpose = "the provider channel"
	limit := cmp.Or(payer.config.DailyGas, defaultDailyGas)
	common := t.open(payer, "gas for "+purpose, 0, func(name string) terms { return terms{name, limit} })
	common.funds = new(funds) // nothing comes before these
	return &dutySender{Submitter: payer.sender, common: common, lastResort: t.forLastResort(payer, purpose, limit)}
}

func (t *treasury) open(payer *host, subject string, kept uint64, termsOf func(name string) terms) *budget {
	b := &budget{book: t.book, funds: &payer.funds, kept: kept, line: t.statusBoard.line(payer.chain.ID(), subject)}
	b.terms = func() terms { return termsOf(payer.chain.ID() + ": " + subject) }
	t.budgets = append(t.budgets, b)
	return b
}

func (t *treasury) run(ctx context.Context) {
	for pause := time.Duration(0); wait.Sleep(ctx, pause); pause = time.Second {
		for _, b := range t.budgets {
			b.report()
		}
	}
}
