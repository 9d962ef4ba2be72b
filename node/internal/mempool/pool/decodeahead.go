package pool

import (
	"sync"
	"sync/atomic"

	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/wait"
)

// decodedAhead is how far a block's decoding may be ahead of its execution. A decoded transaction is ten times as large.
const decodedAhead = 256

// decodedKept is a few busy blocks, and some 30 MB.
const decodedKept = 8192

// keepDecoded spares an entry's rechecks and proposals their decoding, as the SDK's own mempools do.
// A block is always decoded anew, since a handler may have changed what it was given.
func (p *Pool) keepDecoded(e *entry, tx sdk.Tx) {
	if p.blockDecoder == nil || isBulky(e.tx) {
		return
	}
	if count, _ := p.Size(); count < decodedKept {
		e.decoded.Store(&tx)
	}
}

func (l *ledger) decodedOf(e *entry) (sdk.Tx, error) {
	if kept := e.decoded.Load(); kept != nil {
		return *kept, nil
	}
	return l.app.TxDecode(e.tx)
}

// lendDecoded has the application's decoder give what has been kept of a proposal, until end is called.
func (p *Pool) lendDecoded(proposal [][]byte) (end func()) {
	if p.blockDecoder == nil {
		return func() {}
	}
	b := newDecodedBlock(proposal)
	for i, tx := range proposal {
		if e := p.get(IDOf(tx)); e != nil {
			b.txs[i].Store(e.decoded.Swap(nil))
		}
	}
	p.blockDecoder.block.Store(b)
	return func() { p.blockDecoder.block.Store(nil) }
}

// blockDecoder stands in for the SDK's own decoder, which reads no state. It decodes a block on another core than executes it.
type blockDecoder struct {
	decode sdk.TxDecoder
	block  atomic.Pointer[decodedBlock]
}

// decodedBlock knows its transactions by where their bytes are, so that nobody who has a copy is given the block's object.
type decodedBlock struct {
	encoded [][]byte
	places  map[*byte]int
	txs     []atomic.Pointer[sdk.Tx]
	// reached is the last that was asked for. moved is rung now and then as that changes.
	reached atomic.Int64
	moved   chan struct{}
}

// newBlockDecoder returns nil for an application that has a decoder of its own, or executes transactions side by side.
func newBlockDecoder(app *baseapp.BaseApp) *blockDecoder {
	handlers, err := cosmos.HandlersOf(app)
	if err != nil || !cosmos.IsDefaultDecoder(handlers.Decode) || !cosmos.RunsInOrder(app) {
		return nil
	}
	d := &blockDecoder{decode: handlers.Decode}
	app.SetTxDecoder(d.take)
	return d
}

// take never waits.
func (d *blockDecoder) take(encoded []byte) (sdk.Tx, error) {
	if b := d.block.Load(); b != nil && len(encoded) > 0 {
		if i, ok := b.places[&encoded[0]]; ok && len(encoded) == len(b.encoded[i]) {
			if before := b.reached.Swap(int64(i)); before != int64(i) {
				b.txs[before].Store(nil)
			}
			if i%(decodedAhead/4) == 0 {
				wait.Ring(b.moved)
			}
			if tx := b.txs[i].Load(); tx != nil {
				return *tx, nil
			}
		}
	}
	return d.decode(encoded)
}

func newDecodedBlock(txs [][]byte) *decodedBlock {
	b := &decodedBlock{encoded: txs, places: make(map[*byte]int, len(txs)), txs: make([]atomic.Pointer[sdk.Tx], len(txs)), moved: make(chan struct{}, 1)}
	for i, tx := range txs {
		if len(tx) > 0 {
			b.places[&tx[0]] = i
		}
	}
	return b
}

func (d *blockDecoder) begin(txs [][]byte) (end func()) {
	if d == nil || len(txs) < 2 {
		return func() {}
	}
	b := newDecodedBlock(txs)
	d.block.Store(b)
	var worker sync.WaitGroup
	worker.Go(func() { d.work(b) })
	return func() {
		d.block.Store(nil)
		wait.Ring(b.moved)
		worker.Wait()
	}
}

// work leaves every error and panic for the execution to meet in its own place.
func (d *blockDecoder) work(b *decodedBlock) {
	defer func() { _ = recover() }()
	for i := 0; d.block.Load() == b; {
		reached := int(b.reached.Load())
		if i-reached >= decodedAhead {
			<-b.moved
			continue
		}
		if i = max(i, reached) + 1; i >= len(b.encoded) {
			return
		}
		if tx := d.whole(b.encoded[i]); tx != nil {
			b.txs[i].Store(&tx)
		}
	}
}

// whole decodes a transaction and finds its signers, which that keeps. It returns nil if either fails.
func (d *blockDecoder) whole(encoded []byte) sdk.Tx {
	tx, err := d.decode(encoded)
	if err == nil {
		_, err = tx.GetMsgsV2()
	}
	if err != nil {
		return nil
	}
	return tx
}
