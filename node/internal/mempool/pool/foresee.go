package pool

import (
	"context"

	cmttypes "github.com/cometbft/cometbft/types"
)

// foreseenBatches bounds what waits for [Pool.verifyAhead]. The rest is verified in its turn.
const foreseenBatches = 16

// Foresee implements [mempool.Foreseer].
func (b *Backend) Foresee(txs cmttypes.Txs) { b.pool.foresee(txs) }

// foresee is told of transactions that one goroutine is about to admit in order: the rest of a batch, or a listed peer's.
// The application would stand idle while that verified each signature.
func (p *Pool) foresee(txs cmttypes.Txs) {
	if p.app == nil || len(txs) == 0 {
		return
	}
	select {
	case p.foreseen <- txs:
	default:
	}
}

// verifyAhead has good signatures remembered, and decides nothing. It gives up a batch at the first that seems bad, and takes one core at most.
func (p *Pool) verifyAhead(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case txs := <-p.foreseen:
			for _, tx := range txs {
				if v := p.view.Load(); v == nil || ctx.Err() != nil || !p.Knows(IDOf(tx)) && !v.mayBeSigned(tx) {
					break
				}
			}
		}
	}
}

func (v *view) mayBeSigned(tx []byte) bool {
	s := skimAny(tx)
	if s == nil {
		return true
	}
	_, good := s.signerIn(v)
	return good
}
