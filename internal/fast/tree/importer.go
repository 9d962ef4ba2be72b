package tree

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"
)

// pieceChunks is how many data chunks make a piece.
const pieceChunks = 128

// Importer fills a folder with a checkpoint, from chunks that come in any order and from anyone. It is safe for concurrent use.
//
// Work is divided into pieces, which all nodes with the same target number alike. Piece 0 is the index, which unfolds from
// the roots down. Once it is complete, the data chunks are known, and make up the other pieces.
type Importer struct {
	dir    folder
	chunks *chunks
	book   *receiptBook

	// storing is shared by those who write a chunk, and held alone by whoever frees room or closes.
	storing sync.RWMutex
	closed  bool

	mu        sync.Mutex
	target    Manifest
	held      map[Hash]receipt // may include chunks of an earlier target, until the index shows which are still needed
	heldBytes int64
	wanted    map[Hash]bool // of the index; or when that is complete, of the data
	index     map[Hash]bool // the target's index chunks that are held
	data      []Hash        // the target's data chunks in order
	laidOut   bool
	have      []byte         // a bit for each piece that is complete
	awaiting  map[Hash][]int // the other pieces, by the last chunk that each lacks
	unbooked  []byte         // receipts
	bookedAt  time.Time
}

// Progress says how far an import is. TotalChunks grows until the index is complete.
type Progress struct {
	Chunks, TotalChunks, Bytes int64
	Done                       bool
}

// OpenImporter resumes the import in a folder, or begins one. A store in the folder is given up, be it old or damaged,
// since there may be no room for two. Its sound chunks are kept, and need not be fetched if the target has them.
func OpenImporter(path string) (*Importer, error) {
	dir, err := lockFolder(path)
	if err != nil {
		return nil, err
	}
	return openImporter(dir)
}

func openImporter(dir folder) (*Importer, error) {
	store, err := openChunks(dir, 0)
	if err != nil {
		return nil, errors.Join(err, dir.close())
	}
	im := &Importer{dir: dir, chunks: store, book: &receiptBook{dir: dir, chunks: store}, have: []byte{0}}
	if err := im.resume(); err != nil {
		return nil, errors.Join(err, im.Close())
	}
	return im, nil
}

func (im *Importer) resume() error {
	names, err := im.dir.list()
	if err != nil {
		return err
	}
	if slices.Contains(names, receiptsName) {
		im.held, err = readReceipts(im.dir)
	} else if err = removeFile(im.dir, targetName); err == nil {
		im.held, err = im.salvage(versionsNamed(checkpointPrefix, names))
	}
	if err != nil {
		return err
	}
	fileBytes, _, _ := im.chunks.usage()
	maps.DeleteFunc(im.held, func(_ Hash, r receipt) bool { return max(r.end(), r.base.end()) > fileBytes })
	// From here on the folder is an import, whatever else is still in it.
	if err := im.book.rewrite(im.held); err != nil {
		return err
	}
	for _, prefix := range []string{checkpointPrefix, logPrefix} {
		for _, version := range versionsNamed(prefix, names) {
			if err := removeFile(im.dir, versionedName(prefix, version)); err != nil {
				return err
			}
		}
	}
	if err := im.freeUnheld(); err != nil {
		return err
	}
	encoded, err := readChecked(im.dir, targetName)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	target, err := DecodeManifest(encoded)
	if err != nil {
		return err
	}
	return im.aimAt(target)
}

// salvage returns receipts for the sound data chunks of the last checkpoint that can be read.
func (im *Importer) salvage(checkpoints []int64) (map[Hash]receipt, error) {
	held := map[Hash]receipt{}
	for _, version := range slices.Backward(checkpoints) {
		c, err := readCheckpoint(im.dir, version)
		if errors.Is(err, ErrDamaged) {
			continue
		} else if err != nil {
			return nil, err
		}
		var mu sync.Mutex
		// An error means only that there is more to fetch.
		_ = c.eachChunk(im.chunks, runtime.GOMAXPROCS(0), func(chunk chunkRoot) error {
			if p, err := im.chunks.decode(chunk.address); err == nil && !p.isIndex() && p.verifyAll() == nil {
				mu.Lock()
				defer mu.Unlock()
				held[chunk.hash] = receiptFor(p, chunk.location)
			}
			return nil
		})
		break
	}
	return held, nil
}

func (im *Importer) freeUnheld() error {
	alive := make([]stretch, 0, len(im.held))
	im.heldBytes = 0
	for _, r := range im.held {
		alive, im.heldBytes = r.appendTo(alive), im.heldBytes+r.bytes()
	}
	return im.chunks.keepOnly(alive)
}

// exclusively runs do while nothing else uses the importer.
func (im *Importer) exclusively(do func() error) error {
	im.storing.Lock()
	defer im.storing.Unlock()
	im.mu.Lock()
	defer im.mu.Unlock()
	if im.closed {
		return errClosed
	}
	return do()
}

// Target says what to import. The caller must have checked the manifest's AppHash against a trusted header of its version.
// Calling it again changes the target, and keeps every chunk that the two share.
func (im *Importer) Target(trusted Manifest) error {
	if err := trusted.validate(); err != nil {
		return err
	}
	return im.exclusively(func() error {
		if err := writeChecked(im.dir, targetName, trusted.Encode()); err != nil {
			return err
		}
		return im.aimAt(Manifest{trusted.Version, slices.Clone(trusted.Roots)})
	})
}

func (im *Importer) aimAt(target Manifest) error {
	im.target, im.wanted, im.index = target, map[Hash]bool{}, map[Hash]bool{}
	im.data, im.have, im.awaiting, im.laidOut = nil, []byte{0}, nil, false
	for _, root := range target.Roots {
		if root.Hash == emptyHash {
			continue
		}
		if err := im.discover(root.Hash); err != nil {
			return err
		}
	}
	return im.layOut()
}

// discover notes that the target has a root or index chunk, and follows it down as far as chunks are held.
func (im *Importer) discover(id Hash) error {
	r, ok := im.held[id]
	if !ok {
		im.wanted[id] = true
		return nil
	}
	if r.height <= span || im.index[id] {
		return nil
	}
	p, _, err := im.readIndex(id)
	if errors.Is(err, ErrDamaged) {
		im.forget(id)
		return im.discover(id)
	} else if err != nil {
		return err
	}
	return im.discoverBelow(id, p)
}

func (im *Importer) discoverBelow(id Hash, p *page) error {
	if im.index[id] = true; level(p.slots[0].height) == 1 {
		return nil
	}
	for _, child := range p.below {
		if err := im.discover(child.hash); err != nil {
			return err
		}
	}
	return nil
}

func (im *Importer) readIndex(id Hash) (*page, []byte, error) {
	wire, err := im.chunks.read(im.held[id].extent)
	if err != nil {
		return nil, nil, err
	}
	p, err := decodeWire(wire)
	return p, wire, err
}

// forget drops a chunk that our own disk has spoilt. Its room is not freed before the book is rewritten.
func (im *Importer) forget(id Hash) {
	im.heldBytes -= im.held[id].bytes()
	delete(im.held, id)
}

// layOut, once the index is complete, lists the data chunks and frees what only earlier targets needed.
func (im *Importer) layOut() error {
	if im.laidOut || len(im.wanted) > 0 {
		return nil
	}
	var data []Hash
	for _, root := range im.target.Roots {
		if root.Hash == emptyHash {
			continue
		}
		var err error
		if data, err = im.appendData(data, root.Hash); errors.Is(err, ErrDamaged) {
			return im.aimAt(im.target) // finds the spoilt chunk, and asks for it again
		} else if err != nil {
			return err
		}
	}
	im.data, im.laidOut = data, true
	needed := make(map[Hash]receipt, len(data)+len(im.index))
	for _, id := range slices.AppendSeq(slices.Clip(data), maps.Keys(im.index)) {
		if r, ok := im.held[id]; ok {
			needed[id] = r
		} else {
			im.wanted[id] = true
		}
	}
	im.have, im.awaiting = make([]byte, (im.pieces()+7)/8), map[Hash][]int{}
	im.have[0] = 1
	for piece := 1; piece < im.pieces(); piece++ {
		im.review(piece)
	}
	im.held, im.unbooked = needed, nil
	if err := im.book.rewrite(im.held); err != nil {
		return err
	}
	return im.freeUnheld()
}

func (im *Importer) appendData(data []Hash, id Hash) ([]Hash, error) {
	height := im.held[id].height
	if height <= span {
		return append(data, id), nil
	}
	p, _, err := im.readIndex(id)
	if err != nil {
		return nil, err
	}
	for _, child := range p.below {
		if level(height) == 1 {
			data = append(data, child.hash)
		} else if data, err = im.appendData(data, child.hash); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// Manifest is the target, which survives a restart. Its version is 0 if there is none.
func (im *Importer) Manifest() Manifest {
	im.mu.Lock()
	defer im.mu.Unlock()
	return Manifest{im.target.Version, slices.Clone(im.target.Roots)}
}

// Pieces is 1 until the index is complete.
func (im *Importer) Pieces() int {
	im.mu.Lock()
	defer im.mu.Unlock()
	return im.pieces()
}

func (im *Importer) pieces() int { return 1 + (len(im.data)+pieceChunks-1)/pieceChunks }

func (im *Importer) chunksOf(piece int) []Hash {
	return im.data[(piece-1)*pieceChunks : min(piece*pieceChunks, len(im.data))]
}

// Missing names the chunks that a piece still lacks. For piece 0, each answer may reveal more.
func (im *Importer) Missing(piece int) (missing []Hash) {
	im.mu.Lock()
	defer im.mu.Unlock()
	if piece == 0 && !im.laidOut {
		return slices.Collect(maps.Keys(im.wanted))
	}
	if piece < 1 || piece >= im.pieces() {
		return nil
	}
	for _, id := range im.chunksOf(piece) {
		if im.wanted[id] {
			missing = append(missing, id)
		}
	}
	return missing
}

// Have has bit i%8 of byte i/8 set if piece i is complete.
func (im *Importer) Have() []byte {
	im.mu.Lock()
	defer im.mu.Unlock()
	return slices.Clone(im.have)
}

// review finds a piece complete, or else what it is to await. Each peer asks for the bits several times a second, and there are thousands.
func (im *Importer) review(piece int) {
	for _, id := range slices.Backward(im.chunksOf(piece)) {
		if im.wanted[id] {
			im.awaiting[id] = append(im.awaiting[id], piece)
			return
		}
	}
	im.have[piece/8] |= 1 << (piece % 8)
}

// Progress counts the target's chunks.
func (im *Importer) Progress() Progress {
	im.mu.Lock()
	defer im.mu.Unlock()
	total, wanted := int64(len(im.index)+len(im.data)), int64(len(im.wanted))
	if !im.laidOut {
		total += wanted
	}
	return Progress{Chunks: total - wanted, TotalChunks: total, Bytes: im.heldBytes, Done: im.laidOut && wanted == 0}
}

// bookEvery is about how much fetching a crash can waste.
const bookEvery = time.Second

// Prefetch has the disk begin to read chunks that are about to be served.
func (im *Importer) Prefetch(ids []Hash) {
	stretches := make([]stretch, 0, len(ids))
	im.mu.Lock()
	for _, id := range ids {
		if r, ok := im.held[id]; ok {
			stretches = r.appendTo(stretches)
		}
	}
	im.mu.Unlock()
	prefetch(im.chunks.file, stretches)
}

// AppendChunk adds to b a chunk that the importer holds, to serve it onward.
func (im *Importer) AppendChunk(b []byte, id Hash) ([]byte, error) {
	im.mu.Lock()
	r, ok := im.held[id]
	im.mu.Unlock()
	if !ok {
		return nil, ErrNoChunk
	}
	chunk, err := im.chunks.appendWire(b, r.location)
	if err == nil {
		return chunk, nil
	}
	// Either the importer has moved on, or the disk has spoilt the chunk, and it must be fetched again.
	_ = im.exclusively(func() error {
		if im.held[id] != r || !errors.Is(err, ErrDamaged) {
			return nil
		}
		if im.forget(id); im.target.Version == 0 {
			return nil
		}
		return im.aimAt(im.target)
	})
	return nil, ErrNoChunk
}

// Finish turns a complete import into a store that Open accepts, and closes the importer.
func (im *Importer) Finish() error {
	err := im.exclusively(func() error {
		if !im.laidOut || len(im.wanted) > 0 {
			return fmt.Errorf("%d chunks are still missing", len(im.wanted))
		}
		c := &checkpoint{version: im.target.Version}
		for _, root := range im.target.Roots {
			saved := linkedChunk{root: chunkRoot{address: address{hash: emptyHash}}}
			if root.Hash != emptyHash {
				var err error
				if saved, err = im.link(root.Hash); errors.Is(err, ErrDamaged) {
					return errors.Join(err, im.aimAt(im.target))
				} else if err != nil {
					return err
				}
			}
			c.trees = append(c.trees, savedTree{name: root.Name, root: saved.root})
		}
		if err := c.write(im.dir, im.chunks); err != nil {
			return err
		}
		im.unbooked = nil
		if err := removeFile(im.dir, receiptsName); err != nil {
			return err
		}
		return removeFile(im.dir, targetName)
	})
	if err != nil {
		return err
	}
	return im.Close()
}

type linkedChunk struct {
	root              chunkRoot
	firstKey, lastKey string
}

// link writes the index under a chunk again, now with where each child lies and the key it begins with.
func (im *Importer) link(id Hash) (linkedChunk, error) {
	r := im.held[id]
	whole := linkedChunk{r.root(id), r.bounds[:r.firstKeyLength], r.bounds[r.firstKeyLength:]}
	if r.height <= span {
		return whole, nil
	}
	p, stored, err := im.readIndex(id)
	if err != nil {
		return whole, err
	}
	for i, below := range p.below {
		child, err := im.link(below.hash)
		if err != nil {
			return whole, err
		}
		if i == 0 {
			whole.firstKey, child.firstKey = child.firstKey, ""
		} else if whole.lastKey >= child.firstKey {
			return whole, forged("chunk %X: %w", id, errOutOfOrder)
		}
		whole.lastKey, stored = child.lastKey, appendChild(stored, child.root, []byte(child.firstKey))
	}
	whole.root.extent, err = im.chunks.write(stored)
	return whole, err
}

// Close keeps what has been imported, for the next OpenImporter.
func (im *Importer) Close() error {
	err := im.exclusively(func() (err error) {
		im.closed = true
		if len(im.unbooked) > 0 {
			err = im.book.append(im.unbooked)
		}
		return errors.Join(err, im.book.close(), im.chunks.file.Close(), im.dir.close())
	})
	if errors.Is(err, errClosed) {
		return nil
	}
	return err
}
