package pool

import (
	"context"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/mempool/typed"
)

// foreseenBatches bounds what waits for [Pool.verifyAhead]. The rest is verified in its turn.
const foreseenBatches = 16

// Foresee implements [mempool.Foreseer]. One goroutine admits a batch in order, and the application would stand idle while it verified each.
func (b *Backend) Foresee(txs cmttypes.Txs) { b.pool.foresee(b.pool.foreseen, txs) }

// foreseeBlock verifies the transactions that were never here, which is all of them on a node that is catching up. It reads ahead for
// the others too, since behind a backlog they were checked on an earlier state.
// It does nothing on stock IAVL, which cannot be read while a block is executed.
func (p *Pool) foreseeBlock(txs [][]byte) {
	if p.app != nil && p.ledger.iavl == nil && len(txs) > 1 {
		p.foresee(p.executing, cmttypes.ToTxs(txs[1:]))
	}
}

func (p *Pool) foresee(lists chan<- cmttypes.Txs, txs cmttypes.Txs) {
	if p.app == nil || !p.Open() {
		return
	}
	select {
	case lists <- txs:
	default:
	}
}

// verifyAhead has good signatures remembered, on one core. It decides nothing. A batch gets no more of this after a bad one.
func (p *Pool) verifyAhead(ctx context.Context, lists chan cmttypes.Txs) {
	for {
		var txs cmttypes.Txs
		select {
		case <-ctx.Done():
			return
		case txs = <-lists:
		}
		isBlock, v := lists == p.executing, p.view.Load()
		for _, tx := range txs {
			if ctx.Err() != nil || isBlock && p.view.Load() != v {
				break
			}
			if isBlock {
				p.verify(tx)
			} else if !p.Knows(IDOf(tx)) && !p.verify(tx) {
				break
			}
		}
	}
}

// verify is false only of a bad signature.
func (p *Pool) verify(tx []byte) bool {
	envelope, ordinary := typed.Read(tx)
	v := p.view.Load()
	if ordinary && v.isSigned(&envelope) {
		v.warm(&envelope)
		return true
	}
	return !ordinary
}
