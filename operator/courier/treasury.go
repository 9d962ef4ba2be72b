package courier

import (
	"cmp"
	"context"
	"time"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/tool/relay"
	"example.org/changeover/internal/wait"
)

// treasury has the budgets for all that a courier pays for. There is one of each kind for each
// end of a configured link, so opening more clients, connections or channels gains a stranger nothing.
type treasury struct {
	book        *spendingBook
	statusBoard *statusBoard
	seasons     []*season
	budgets     []*budget
}

func newTreasury(path, chainID string, statusBoard *statusBoard) *treasury {
	return &treasury{book: openSpendingBook(path, statusBoard.line(chainID, "spending file")), statusBoard: statusBoard}
}

// forPackets returns a link's budgets, by the chain on which each is spent.
func (t *treasury) forPackets(chain, linked *host) map[string]relay.Budget {
	s := &season{linked: linked, parts: make([]opening, chain.chain.Endpoints())}
	t.seasons = append(t.seasons, s)
	on := func(payer, other *host) *budget {
		return t.open(payer, "gas for packets of "+other.chain.ID(), keptGas, func(name string) terms {
			return packetTerms(t.book, name, cmp.Or(payer.config.DailyGas, defaultDailyGas), s)
		})
	}
	return map[string]relay.Budget{chain.chain.ID(): on(chain, linked), linked.chain.ID(): on(linked, chain)}
}

// forRefreshes is for all updates of clients. They matter more than packets,
// so they may have most of the funds that are kept from them.
func (t *treasury) forRefreshes(payer *host, followed string) *budget {
	return t.open(payer, "gas for clients of "+followed, reserveGas, func(name string) terms { return terms{{name, refreshGas}} })
}

// forLastResort is what the account's reserve is kept for.
func (t *treasury) forLastResort(payer *host, source *ibcclient.Chain, purpose string, limit uint64) *lastResort {
	r := &lastResort{payer: payer.chain, source: source, budgets: map[[2]int]*budget{}}
	for i := range payer.chain.Endpoints() {
		for j := range source.Endpoints() {
			pair := onTheWordOf(i+1, j+1)
			name := payer.chain.ID() + ": gas for " + purpose + pair
			r.budgets[[2]int{i, j}] = &budget{book: t.book, funds: &payer.funds, pair: source.ID() + pair, terms: func() terms { return terms{{name, limit}} }}
		}
	}
	return r
}

// divided is a last resort's limit for each of the source's endpoints, so that one of the payer's can spend no more for their being many.
func divided(limit uint64, source *ibcclient.Chain) uint64 {
	return max(limit/uint64(source.Endpoints()), 2*lastlyBelieved*headerGas)
}

// forLostClients is the last resort of a link's clients.
func (t *treasury) forLostClients(payer *host, followed *ibcclient.Chain) *lastResort {
	return t.forLastResort(payer, followed, "clients of "+followed.ID(), divided(refreshGas, followed))
}

// forDuties is for proofs, set updates and evidence. No stranger can cause them, but an endpoint can say that they are wanted.
func (t *treasury) forDuties(payer *host, source *ibcclient.Chain) *dutySender {
	return t.dutySender(payer, source, "the provider channel", cmp.Or(payer.config.DailyGas, defaultDailyGas))
}

// forForks is apart, so that those who forge a header cannot first have all spent on their opt-ins.
func (t *treasury) forForks(payer *host, source *ibcclient.Chain) *dutySender {
	return t.dutySender(payer, source, "reporting forks of "+source.ID(), refreshGas)
}

func (t *treasury) dutySender(payer *host, source *ibcclient.Chain, purpose string, limit uint64) *dutySender {
	common := t.open(payer, "gas for "+purpose, reserveGas, func(name string) terms { return terms{{name, limit}} })
	return &dutySender{Submitter: payer.sender, common: common, lastResort: t.forLastResort(payer, source, purpose, divided(limit, source))}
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
