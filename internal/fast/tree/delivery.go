package tree

import (
	"sync"
	"time"
)

// A delivery writes once it has gathered so many bytes, or chunks.
const deliveryBytes, deliveryChunks = 1 << 20, 1024

// A Delivery is the chunks that one goroutine hands to an importer. It writes them side by side, many at a time, so that a
// piece takes the disk a few writes, and a few reads when it is served onward. See journal/serving-and-joining-at-scale.md.
type Delivery struct {
	importer *Importer
	*parcel
}

// A parcel is the room for chunks that have been verified, and not yet written.
type parcel struct {
	stored   column
	arrivals []arrival
}

type arrival struct {
	id      Hash
	receipt receipt // but for where it lies
	index   *page   // nil for a data chunk
	base    []byte  // for the cache; may be nil
}

var parcels = sync.Pool{New: func() any { return &parcel{stored: column{data: make([]byte, 0, deliveryBytes+64<<10)}} }}

// Deliver begins a delivery, which must be flushed in the end.
func (im *Importer) Deliver() *Delivery { return &Delivery{importer: im} }

// Add is a delivery of one chunk.
func (im *Importer) Add(id Hash, chunk []byte) error {
	d := im.Deliver()
	if err := d.Add(id, chunk); err != nil {
		return err
	}
	return d.Flush()
}

func verifyChunk(w *workspace, id Hash, chunk []byte) (*page, error) {
	p, err := w.decodeWire(chunk)
	if err != nil {
		return nil, forged("chunk %X: %w", id, err)
	}
	if p.rootHash() != id {
		return nil, forged("chunk %X has another hash", id)
	}
	if err := p.checkOrder(); err != nil {
		return nil, forged("chunk %X: %w", id, err)
	}
	return p, nil
}

// Add verifies a chunk, which is stored by the next Flush at the latest, if it is wanted. It returns ErrForged, and keeps nothing
// of it, if the chunk is not what its name says. Verifying takes a core, so make several deliveries at once.
func (d *Delivery) Add(id Hash, chunk []byte) error {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	p, err := verifyChunk(w, id, chunk)
	if err != nil {
		return err
	}
	if d.parcel == nil {
		d.parcel = parcels.Get().(*parcel)
	}
	a := arrival{id: id, receipt: receiptFor(p, location{})}
	if p.isIndex() {
		a.index = p
	} else if d.importer.keeps(chunk) {
		a.base = p.asBase()
	}
	d.arrivals = append(d.arrivals, a)
	if d.stored.add(storedForm(w.whole[:], chunk, p)); len(d.stored.data) < deliveryBytes && len(d.arrivals) < deliveryChunks {
		return nil
	}
	return d.Flush()
}

// Flush stores what has been added.
func (d *Delivery) Flush() error {
	p, im := d.parcel, d.importer
	if p == nil {
		return nil
	}
	d.parcel = nil
	indexComplete, err := im.store(p)
	if clear(p.arrivals); cap(p.stored.data) <= 2*deliveryBytes {
		p.arrivals, p.stored = p.arrivals[:0], column{p.stored.data[:0], p.stored.ends[:0]}
		parcels.Put(p)
	}
	if err != nil || !indexComplete {
		return err
	}
	return im.exclusively(im.layOut)
}

func (im *Importer) store(p *parcel) (indexComplete bool, err error) {
	im.storing.RLock()
	defer im.storing.RUnlock()
	if im.closed {
		return false, errClosed
	}
	if im.dropUnwanted(p); len(p.arrivals) == 0 {
		return false, nil
	}
	extents, err := im.write(p.stored)
	if err != nil {
		return false, err
	}
	for i, a := range p.arrivals {
		if a.base != nil {
			im.chunks.cache.add(entry{label: label{extent: extents[i], form: asBase}, bytes: a.base})
		}
	}

	im.mu.Lock()
	for i, a := range p.arrivals {
		if err != nil || !im.wanted[a.id] {
			continue
		}
		r := a.receipt
		r.extent = extents[i]
		delete(im.wanted, a.id)
		im.held[a.id], im.heldBytes, im.unbooked = r, im.heldBytes+r.bytes(), appendReceipt(im.unbooked, a.id, r)
		for _, piece := range im.awaiting[a.id] {
			im.review(piece)
		}
		if delete(im.awaiting, a.id); a.index != nil {
			err = im.discoverBelow(a.id, a.index)
		}
	}
	indexComplete = !im.laidOut && len(im.wanted) == 0
	var receipts []byte
	if time.Since(im.bookedAt) > bookEvery {
		receipts, im.unbooked, im.bookedAt = im.unbooked, nil, time.Now()
	}
	im.mu.Unlock()

	if err == nil && len(receipts) > 0 {
		err = im.book.append(receipts)
	}
	return indexComplete, err
}

// dropUnwanted leaves out what another peer has brought meanwhile.
func (im *Importer) dropUnwanted(p *parcel) {
	im.mu.Lock()
	defer im.mu.Unlock()
	kept, length, start := 0, uint32(0), uint32(0)
	for i, end := range p.stored.ends {
		if im.wanted[p.arrivals[i].id] {
			if length != start {
				copy(p.stored.data[length:], p.stored.data[start:end])
			}
			length += end - start
			p.arrivals[kept], p.stored.ends[kept] = p.arrivals[i], length
			kept++
		}
		start = end
	}
	clear(p.arrivals[kept:])
	p.arrivals, p.stored = p.arrivals[:kept], column{p.stored.data[:length], p.stored.ends[:kept]}
}

// write fills the gaps that a former state has left first, one chunk at a time, since the disk may have no room besides.
func (im *Importer) write(stored column) ([]extent, error) {
	if fileBytes, freeBytes, _ := im.chunks.usage(); freeBytes <= fileBytes/64 {
		return im.chunks.writeAll(stored)
	}
	extents, start := make([]extent, len(stored.ends)), uint32(0)
	for i, end := range stored.ends {
		var err error
		if extents[i], err = im.chunks.write(stored.data[start:end]); err != nil {
			return nil, err
		}
		start = end
	}
	return extents, nil
}
