package outcome

import (
	"slices"
	"sync"

	"github.com/cometbft/cometbft/libs/pubsub/query"
	"github.com/cometbft/cometbft/libs/pubsub/query/syntax"
	cmttypes "github.com/cometbft/cometbft/types"
)

// Listeners tells when nobody wants to hear of single transactions, whose events cost a twentieth of a busy node to publish.
//
// The bus counts its subscriptions, and does not show them. So this notes those that are for something else,
// and any that it cannot account for is taken to want transactions. A count may be stale, so whoever subscribes
// without a call of Subscribing must not do so under a websocket's name.
type Listeners struct {
	bus *cmttypes.EventBus

	mu sync.Mutex
	// others counts the subscriptions of each client that has none for transactions.
	others map[string]int
}

// Subscribing is called before a client subscribes, and done after, whether or not it could.
func (l *Listeners) Subscribing(client, text string) (done func()) {
	l.mu.Lock()
	before := l.bus.NumClientSubscriptions(client)
	return func() {
		defer l.mu.Unlock()
		if now := l.bus.NumClientSubscriptions(client); excludesTxs(text) && (before == 0 || before == l.others[client]) && now > 0 {
			l.others[client] = now
		} else {
			delete(l.others, client)
		}
	}
}

func (l *Listeners) wantTxs() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	clients, accounted := l.bus.NumClients(), 0 // first, or one that left meanwhile would stand in for another
	for client, known := range l.others {
		switch l.bus.NumClientSubscriptions(client) {
		case 0:
			delete(l.others, client)
		case known:
			accounted++
		}
	}
	return accounted != clients
}

func excludesTxs(text string) bool {
	parsed, err := query.New(text)
	return err == nil && slices.ContainsFunc(parsed.Syntax(), func(c syntax.Condition) bool {
		return c.Tag == cmttypes.EventTypeKey && c.Op == syntax.TEq && c.Arg.Value() != cmttypes.EventTx
	})
}
