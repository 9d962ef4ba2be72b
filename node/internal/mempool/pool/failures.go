package pool

import (
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/failures"
)

// sighting says after which block a transaction still waited at its sender.
func (p *Pool) sighting(from p2p.Peer, message *Message, isHeartbeat bool) failures.Sighting {
	switch {
	case message.Height != 0:
		return failures.Sighting{Height: message.Height, Repeated: true}
	case isHeartbeat: // it has no wallet to mislead
		return failures.Sighting{Height: p.Height()}
	}
	return failures.By(from)
}

// mayHaveFailed reports whether a block may have failed a transaction since a peer last knew that it waited.
func (r *Reactor) mayHaveFailed(l inboxTx) bool {
	return r.pool.failures.MayBeAfter(l.seen, cmttypes.TxKey(l.id), r.gossip.Search)
}
