package stock

import (
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/mempool"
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

// Backlog is [mempool.Backend]'s. Peers' transactions wait in their own mempools, which the door allows for.
func (b *Backend) Backlog() (waiting, room int) {
	const paymentBytes = 1 << 10
	waiting, bytesLeft := b.Size(), b.limits.MaxTxsBytes-b.SizeBytes()
	return waiting, max(0, min(b.limits.Size-waiting, int(bytesLeft/min(paymentBytes, max(1, b.limits.MaxTxsBytes/2)))))
}

func (b *Backend) isHalfFull() bool {
	return b.Size() >= b.limits.Size/2 || b.SizeBytes() >= b.limits.MaxTxsBytes/2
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
