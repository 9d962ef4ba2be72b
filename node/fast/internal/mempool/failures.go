package mempool

import (
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/failures"
)

// waitedAt returns the last block that the sender of a transaction had, which a stock mempool does not say.
func (p *Pool) waitedAt(from p2p.Peer, message *Message, isHeartbeat bool) int64 {
	switch {
	case message.Height != 0:
		return message.Height
	case isHeartbeat: // it has no wallet to mislead
		return p.Height()
	}
	return failures.HeightOf(from)
}

// mayHaveFailed reports whether a block may have failed a transaction since a peer last knew that it waited.
func (p *Pool) mayHaveFailed(l inboxTx) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.failures.MayBeAfter(l.waitedAt, cmttypes.TxKey(l.id))
}
