package pool

import (
	"context"
	"sync"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// These bound what waits for [Pool.readAhead], and what that has left. The rest is read in its turn.
const foreseenBatches, preparedKept = 16, 2048

// Foresee implements [mempool.Foreseer].
func (b *Backend) Foresee(txs cmttypes.Txs) { b.pool.foresee(txs) }

// foresee is told of transactions that one goroutine is about to admit in order: the rest of a batch, or a listed peer's.
// The application would stand idle while that verified and decoded each.
func (p *Pool) foresee(txs cmttypes.Txs) {
	if p.app == nil || len(txs) == 0 {
		return
	}
	select {
	case p.foreseen <- txs:
	default:
	}
}

// readAhead has good signatures remembered, and decodes what has one. It decides nothing, and takes one core at most.
func (p *Pool) readAhead(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case txs := <-p.foreseen:
			for len(txs) > 0 && ctx.Err() == nil && p.prepare(txs[0]) {
				txs = txs[1:]
			}
		}
	}
}

// verifyBlocks has the signatures of a block's transactions that were never here remembered, beside its execution.
// That is all of them on a node that is catching up, and many on one that is overloaded. It takes one core at most.
func (p *Pool) verifyBlocks(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case b := <-p.executing:
			for i := 1; i < len(b.txs) && ctx.Err() == nil && p.view.Load() == b.view; i++ {
				if tx := b.txs[i]; !p.Knows(IDOf(tx)) {
					b.view.verify(skimAny(tx))
				}
			}
		}
	}
}

// foreseeBlock does nothing on stock IAVL, which cannot be read while a block is executed.
func (p *Pool) foreseeBlock(txs [][]byte) {
	if v := p.view.Load(); v != nil && p.app != nil && v.iavl == nil {
		select {
		case p.executing <- block{view: v, txs: txs}:
		default:
		}
	}
}

// verify has a good signature remembered, and then reads ahead for its payment. s may be nil.
func (v *view) verify(s *skimmed) (good bool) {
	if s == nil {
		return false
	}
	if _, good = s.signerIn(v); good {
		v.warm(s)
	}
	return good
}

// prepare reports false for a transaction that seems bad, whose batch gets no more of this.
func (p *Pool) prepare(encoded []byte) (ok bool) {
	defer func() { _ = recover() }()
	id, v := IDOf(encoded), p.view.Load()
	if v == nil || p.Knows(id) {
		return true
	}
	s := skimAny(encoded)
	if s == nil {
		return true
	}
	if !v.verify(s) {
		return false
	}
	if p.blockDecoder == nil || isBulky(encoded) { // only the SDK's own decoder is known to read no state
		return true
	}
	tx := p.blockDecoder.whole(encoded)
	if tx != nil && !p.Knows(id) {
		p.prepared.put(id, tx)
	}
	return tx != nil
}

// prepared holds the latest that have been read ahead. Some are never asked for, since their batch is turned away.
type prepared struct {
	mu           sync.Mutex
	newer, older map[ID]sdk.Tx
}

func (s *prepared) put(id ID, tx sdk.Tx) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newer == nil || len(s.newer) >= preparedKept {
		s.older, s.newer = s.newer, map[ID]sdk.Tx{}
	}
	s.newer[id] = tx
}

// take gives each out once, and otherwise nil.
func (s *prepared) take(id ID) sdk.Tx {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, kept := range [...]map[ID]sdk.Tx{s.newer, s.older} {
		if tx := kept[id]; tx != nil {
			delete(kept, id)
			return tx
		}
	}
	return nil
}
