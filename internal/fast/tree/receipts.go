package tree

import (
	"errors"
	"os"
	"sync"
)

// A receipt says that a verified chunk lies in the chunk file, and holds what its parent will need to know of it.
type receipt struct {
	location
	size           int64
	bounds         string // a data chunk's first key, then its last
	firstKeyLength uint32
	height         int8
}

func receiptFor(p *page, at location) receipt {
	root := p.slots[0]
	r := receipt{location: at, size: p.size(0), height: root.height}
	if !p.isIndex() {
		first, last := p.keys.at(0), p.keys.at(root.tips-1)
		r.bounds, r.firstKeyLength = string(first)+string(last), uint32(len(first))
	}
	return r
}

func (r receipt) root(id Hash) chunkRoot {
	return chunkRoot{address: address{r.location, id}, size: r.size, height: r.height}
}

func appendReceipt(b []byte, id Hash, r receipt) []byte {
	return appendField(appendNumber(appendChunkRoot(append(b, id[:]...), r.root(id)), r.firstKeyLength), r.bounds)
}

// receiptBook is the file that lets an import resume. Losing its end costs only fetching those chunks again, so it is not
// synced; but a receipt is written only when its chunk is durable.
type receiptBook struct {
	dir    folder
	chunks *chunks

	mu            sync.Mutex
	file          file
	records, size int64
}

// readReceipts returns the receipts before the first broken record.
func readReceipts(dir folder) (map[Hash]receipt, error) {
	rest, err := readFile(dir, receiptsName)
	if err != nil {
		return nil, err
	}
	held := map[Hash]receipt{}
	for number := int64(0); ; number++ {
		var d decoder
		var ok bool
		if d.rest, rest, ok = cutRecord(rest, number); !ok {
			return held, nil
		}
		for d.more() {
			root := decodeChunkRoot(&d, d.hash())
			r := receipt{location: root.location, size: root.size, height: root.height, firstKeyLength: d.uint32(), bounds: string(d.field())}
			if !d.failed {
				held[root.hash] = r
			}
		}
	}
}

// rewrite replaces the book, durably, so that the room of chunks that it no longer names can be used again.
func (b *receiptBook) rewrite(held map[Hash]receipt) error {
	var receipts []byte
	for id, r := range held {
		receipts = appendReceipt(receipts, id, r)
	}
	record := encodeRecord(0, receipts)
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := errors.Join(b.close(), b.chunks.sync()); err != nil {
		return err
	}
	if err := replaceFile(b.dir, receiptsName, record); err != nil {
		return err
	}
	f, err := b.dir.open(receiptsName, os.O_RDWR)
	if err == nil {
		b.file, b.records, b.size = f, 1, int64(len(record))
	}
	return err
}

func (b *receiptBook) append(receipts []byte) error {
	if err := b.chunks.sync(); err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.file == nil {
		return errClosed
	}
	record := encodeRecord(b.records, receipts)
	_, err := b.file.WriteAt(record, b.size)
	b.records, b.size = b.records+1, b.size+int64(len(record))
	return err
}

func (b *receiptBook) close() error {
	if b.file == nil {
		return nil
	}
	f := b.file
	b.file = nil
	return errors.Join(f.Sync(), f.Close())
}
