package stock

import (
	"sync"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/door"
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

// Backlog is [mempool.Backend]'s. Peers' transactions wait in their own mempools, uncounted.
func (b *Backend) Backlog() (waiting door.Queue, room int) {
	const paymentBytes = 1 << 10
	txs, bytes := b.Size(), b.SizeBytes()
	waiting = door.Measure(txs, int(bytes), float64(bytes)*b.app.checked.gasPerByte(), b.blockBytes.Load(), b.blockGas.Load())
	return waiting, max(0, min(b.limits.Size-txs, int((b.limits.MaxTxsBytes-bytes)/min(paymentBytes, max(1, b.limits.MaxTxsBytes/2)))))
}

func (b *Backend) noteBlockLimits() {
	if state, err := b.state(); err == nil {
		b.blockBytes.Store(state.ConsensusParams.Block.MaxBytes)
		b.blockGas.Store(state.ConsensusParams.Block.MaxGas)
	}
}

// checked has fading sums over the transactions that have passed a check or a recheck. CometBFT does not say how much gas it holds.
type checked struct {
	mu         sync.Mutex
	gas, bytes float64
}

func (c *checked) add(gas int64, bytes int) {
	const kept = 0.99
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gas, c.bytes = kept*c.gas+float64(gas), kept*c.bytes+float64(bytes)
}

func (c *checked) gasPerByte() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.gas / max(1, c.bytes)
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
