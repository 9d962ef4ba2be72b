package txindex

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/klauspost/compress/s2"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/serving"
)

// The names of the log's database, and of CometBFT's own index.
const (
	Name   = "index"
	KVName = "tx_index"
)

// queuedBytes bounds the results that wait in memory to be indexed. Any more are read back from the disk.
const queuedBytes = 64 << 20

// Config is what an index is opened with.
type Config struct {
	Chain
	// InitialHeight is above 1 if the chain began from an export. The blocks before it are gone, and not empty.
	InitialHeight int64
	DB            dbm.DB
	// KV is CometBFT's own index, if the home has one from before. It answers for the blocks below the log's.
	KV dbm.DB
	// Discards is set if the node keeps only its last block's results. Each block then waits to be indexed.
	Discards bool
	// Keep has the index pruned with the blocks, of which the node keeps about so many. With 0 it outlasts them.
	Keep int64
	// Transient is set if what is indexed now need not outlast its blocks. Nothing else is ever pruned, since it may be the only copy.
	Transient bool
	// Keys are those of index-events. If there are none, every attribute is indexed.
	Keys []string
	// MostFound fails a search that finds more, unless it is 0.
	MostFound int
}

// Log is the index. It appends each block's transactions and results, in compressed pages, with postings that say which pages have what.
//
// CometBFT's own writes some 35 keys for a payment, all over its database, which then costs more to compact than the payment did to execute.
type Log struct {
	config       Config
	db           dbm.DB
	kv           *KV // or nil
	news, sealed chan struct{}
	runBlocks    int
	ended        atomic.Bool // Run has, and the node is stopping

	// writing is held to add a block. Its holder may read indexed and fresh, and takes mu too to change them.
	writing sync.Mutex
	poster  poster
	packed  []byte

	amending sync.Mutex
	// prunedBelow is how far this process has deleted pages. To pass over deleted ones, LevelDB reads all that it has yet to compact.
	prunedBelow int64

	mu       sync.Mutex
	contents contents
	fresh    *fresh
	indexed  Span
	earlier  spans
	filled   bool          // indexed.First is as low as it can get
	moved    chan struct{} // closed when either changes
	executed int64
	queue    []Block
	queued   int // bytes
}

// Open is called once CometBFT has replayed its blocks, and before it starts.
func Open(config Config) (Index, error) { return openLog(config) }

func openLog(config Config) (*Log, error) {
	x := &Log{
		config: config, db: config.DB, executed: config.Executed(), fresh: &fresh{}, runBlocks: runBlocks,
		news: make(chan struct{}, 1), sealed: make(chan struct{}, 1), moved: make(chan struct{}),
	}
	err := TruncateAbove(x.db, x.executed)
	if err != nil {
		return nil, err
	}
	var found bool
	if x.contents, found, err = readContents(x.db); err == nil && !found {
		x.contents = contents{At: x.executed, Posted: Span{x.executed + 1, x.executed}, Lasting: !config.Transient}
		err = x.contents.write(x.db)
	}
	if err == nil && x.contents.Lasting == config.Transient {
		if x.contents.Lasting = !config.Transient; config.Transient {
			x.contents.Kept = x.executed
		}
		err = x.contents.write(x.db)
	}
	if x.indexed, x.earlier = x.contents.Posted, x.contents.Earlier; err == nil && config.KV != nil {
		x.kv, err = openFormerKV(config.KV, config.Chain)
	}
	if err == nil && config.Discards {
		err = x.catchUp()
	}
	if err == nil && x.indexed.First > x.executed {
		_, err = x.stepBack() // while a node that discards results still has these
	}
	return x, err
}

// Add implements [Index].
func (x *Log) Add(b Block) error {
	if err := x.kv.leave(b.Height); err != nil {
		return err
	}
	x.mu.Lock()
	if x.executed = b.Height; x.queued < queuedBytes {
		x.queue, x.queued = append(x.queue, b), x.queued+len(b.Results)
	}
	x.mu.Unlock()
	if x.config.Discards {
		return x.catchUp()
	} else if x.ended.Load() {
		return x.finish()
	}
	wait.Ring(x.news)
	return nil
}

// Run implements [Index]. New blocks come first, and then any older ones that it lacks, so a crash or a lost index costs only time.
func (x *Log) Run(ctx context.Context, report func(error)) {
	x.writing.Lock() // so that no run is being written
	loose := x.listed().Loose
	x.writing.Unlock()

	var tasks sync.WaitGroup
	defer tasks.Wait()
	if x.kv != nil {
		tasks.Go(func() { x.kv.Run(ctx, report) })
	}
	tasks.Go(func() {
		// The index that fast nodes had in this database before had its keys above ours, and nothing that the blocks do not.
		if err := errors.Join(x.deleteRuns(ctx, loose), deleteRange(ctx, x.db, []byte{logPrefix + 1}, nil, every)); err != nil && ctx.Err() == nil {
			report(err)
		}
		repeat(ctx, x.sealed, report, func() (bool, error) { return false, x.tidy(ctx) })
	})
	repeat(ctx, x.news, report, x.step)
	x.ended.Store(true)
	if err := x.finish(); err != nil {
		report(err)
	}
}

// finish indexes a stopping node's last few blocks, since it may next start with their results discarded.
func (x *Log) finish() error {
	const few = 10
	if v := x.view(); v.executed-v.own.Last > few {
		return nil
	}
	return x.catchUp()
}

// repeat calls step while that has more to do, when there is news, and a while after it has failed.
func repeat(ctx context.Context, news <-chan struct{}, report func(error), step func() (more bool, _ error)) {
	for ctx.Err() == nil {
		var retry <-chan time.Time
		if more, err := step(); err != nil && ctx.Err() == nil {
			report(err)
			retry = time.After(time.Second)
		} else if more {
			continue
		}
		select {
		case <-ctx.Done():
		case <-news:
		case <-retry:
		}
	}
}

func (x *Log) step() (more bool, err error) {
	if more, err = x.stepOn(); more || err != nil {
		return more, err
	}
	return x.stepBack()
}

func (x *Log) catchUp() (err error) {
	for more := true; more && err == nil; {
		more, err = x.stepOn()
	}
	return err
}

// stepOn indexes the next block. If the node lacks that, the index goes on from the first that it may have.
func (x *Log) stepOn() (more bool, _ error) {
	x.writing.Lock()
	defer x.writing.Unlock()
	next := x.indexed.Last + 1
	if next > x.view().executed {
		return false, nil
	}
	done, err := x.take(next, Span{x.indexed.First, next})
	if !done && err == nil {
		first := max(next+1, min(x.config.Blocks.Base(), x.view().executed))
		x.move(func() { x.indexed, x.earlier = Span{first, first - 1}, x.earlier.with(x.indexed) })
	}
	return true, err
}

// stepBack indexes the block before the first, unless CometBFT's index has it.
func (x *Log) stepBack() (more bool, err error) {
	x.writing.Lock()
	defer x.writing.Unlock()
	if x.filled {
		return false, nil
	}
	if next := x.indexed.First - 1; next > x.kv.reach() {
		if more, err = x.take(next, Span{next, x.indexed.Last}); more || err != nil {
			return more, err
		}
	}
	x.move(func() { x.filled = true })
	return false, nil
}

// take indexes a block, which completes a span, if the block is to be had. The log itself may have its pages, from before this start.
func (x *Log) take(height int64, completed Span) (done bool, err error) {
	if x.fresh.count >= runPostings || x.fresh.blocks >= x.runBlocks {
		if err := x.seal(); err != nil {
			return false, err
		}
	}
	x.poster.list = x.poster.list[:0]
	if b, queued := x.dequeue(height); queued {
		err = x.writePages(b, x.config.Keep == 0 || x.config.Discards)
	} else if err = readBlock(x.db, height, func(at place, p page) error { x.poster.post(at, p); return nil }); errors.Is(err, errNoPage) {
		if b = x.config.load(height); b.Results == nil {
			return false, nil
		}
		err = x.writePages(b, height > x.indexed.Last)
	}
	if err == nil {
		x.move(func() {
			x.fresh.add(height, x.poster.list)
			x.indexed = completed
		})
	}
	return err == nil, err
}

// writePages is to sync a block that the node may prune as soon as it is indexed, and that the index must outlast.
func (x *Log) writePages(b Block, synced bool) error {
	for at, p := range b.pages() {
		x.poster.post(at, p)
		x.packed = s2.Encode(x.packed[:cap(x.packed)], p)
		set := x.db.Set
		if at.page == 0 && synced {
			set = x.db.SetSync
		}
		if err := set(pageKey(at), slices.Clone(x.packed)); err != nil { // a database may keep what it is given
			return err
		}
	}
	return nil
}

func (x *Log) dequeue(height int64) (b Block, found bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for len(x.queue) > 0 && x.queue[0].Height <= height {
		b, x.queue[0] = x.queue[0], Block{}
		x.queue, x.queued = x.queue[1:], x.queued-len(b.Results)
	}
	return b, b.Height == height
}

// load gives no results if they or their block are missing, or cannot be read.
func (c Chain) load(height int64) (b Block) {
	leniently(func() {
		if results, block := c.results(height), c.Blocks.LoadBlock(height); block != nil && results != nil && len(results.TxResults) == len(block.Txs) {
			b.Height, b.Hash, b.Txs = height, block.Hash(), block.Txs.ToSliceOfBytes()
			b.Results, _ = results.Marshal() // they have just been decoded
		}
	})
	return b
}

// leniently lets a read fail as a request's does, since the index can do without a block.
func leniently(read func()) {
	defer func() { _ = recover() }() // CometBFT panics on a damaged block
	serving.As(serving.Request, read)
}

// move changes what is indexed, and tells those who wait. Its caller holds x.writing.
func (x *Log) move(change func()) {
	x.mu.Lock()
	defer x.mu.Unlock()
	change()
	close(x.moved)
	x.moved = make(chan struct{})
}

// A view says how far the index had come at one moment.
type view struct {
	own      Span // the log's blocks
	whole    Span // with those of CometBFT's index, if the two meet
	earlier  spans
	filled   bool
	executed int64
}

func (x *Log) view() view {
	x.mu.Lock()
	defer x.mu.Unlock()
	v := view{x.indexed, x.indexed, x.earlier, x.filled, x.executed}
	if x.kv != nil && v.own.First <= x.kv.reach()+1 {
		v.filled = v.filled && x.kv.filled.Load() // first, since the other is final only from then
		v.whole.First = min(v.own.First, x.kv.first.Load())
	}
	return v
}

// First implements [Index].
func (x *Log) First() int64 { return x.view().whole.First }

// Last implements [Index].
func (x *Log) Last() int64 { return x.view().whole.Last }

// Next implements [Index].
func (x *Log) Next() <-chan struct{} {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.moved
}
