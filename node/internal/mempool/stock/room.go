package stock

import (
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/turns"
)

const reserveShare = 10

type amount struct {
	count int
	bytes int64
}

// reserve is added to the size that config.toml gives CometBFT's mempool, for relaying, governance and evidence.
func (b *Backend) reserve() amount {
	return amount{1 + b.limits.Size/reserveShare, max(b.limits.MaxTxsBytes/reserveShare, int64(b.limits.MaxTxBytes))}
}

func (b *Backend) roomFor(tx cmttypes.Tx) turns.Room {
	switch {
	case !b.hasRoom(tx):
		return turns.NoRoom
	case b.Size() >= b.limits.Size/2 || b.SizeBytes() >= b.limits.MaxTxsBytes/2:
		return turns.SomeRoom
	default:
		return turns.MuchRoom
	}
}

func (b *Backend) hasRoom(tx cmttypes.Tx) bool {
	return b.Size() < b.limits.Size && b.SizeBytes()+int64(len(tx)) <= b.limits.MaxTxsBytes
}

// goesAhead reports whether a transaction may use the protocol's reserve. Once that is full, it waits with the payments.
func (b *Backend) goesAhead(tx cmttypes.Tx) bool {
	if len(tx) > b.limits.MaxTxBytes || !mempool.IsAllProtocol(tx) {
		return false
	}
	reserve := b.reserve()
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.ahead) < reserve.count && b.aheadBytes+int64(len(tx)) <= reserve.bytes
}
