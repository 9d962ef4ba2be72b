package courier

import (
	"cmp"
	"context"
	"time"

	"example.org/changeover/internal/relay"
	"example.org/changeover/internal/wait"
)

// treasury has the budgets for all that a stranger can make a courier pay for. There is one of each kind for each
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

// forRefreshes is for clients that a stranger may have made, so as to expire every few seconds. An honest
// one matters nearly as much as a handoff, so it may have most of the funds that are kept from packets.
func (t *treasury) forRefreshes(payer *host, followed string) *budget {
	return t.open(payer, "gas for clients of "+followed, reserveGas, func(name string) terms { return terms{name, refreshGas} })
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
