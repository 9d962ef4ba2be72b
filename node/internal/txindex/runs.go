package txindex

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"

	"example.org/changeover/internal/wait"
)

// Postings are gathered in memory, in buckets by the first bits of their terms, and then written as a run: a value for each bucket.
// To look a term up is to read one bucket of each run. Runs are merged so that they stay few, and nothing is ever sorted.
const (
	freshBits = 11
	// A run is written at so many postings, some 30,000 payments' worth, or so many blocks. That bounds what a start reads again.
	runPostings, runBlocks = 1 << 19, 4096
	// A run of the next tier is made of mergedRuns, and has as many times the buckets. The top tier's are of some 30 million payments.
	tierBits, mergedRuns, topTier = 2, 1 << tierBits, 5
	// sparedRuns are not pruned, since a quick chain may prune a block before a wallet has looked.
	sparedRuns = 3
)

type run struct {
	At     int64 // the height in its keys
	Serial uint64
	Tier   int
	Blocks Span
}

func (r run) bits() int { return freshBits + tierBits*r.Tier }

func (r run) bucketOf(t term) uint32 { return uint32(t >> (64 - r.bits())) }

func (r run) key(bucket uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(append(keyAt(r.At), runKind), r.Serial), bucket)
}

// fresh are the postings that are in no run yet. A bucket is only ever appended to.
type fresh struct {
	buckets       [1 << freshBits]postings
	count, blocks int
	heights       Span
}

func (f *fresh) add(height int64, list postings) {
	if f.blocks++; f.blocks == 1 {
		f.heights = Span{height, height}
	}
	f.heights, f.count = f.heights.with(Span{height, height}), f.count+len(list)/postingBytes
	for ; len(list) > 0; list = list[postingBytes:] {
		bucket := &f.buckets[run{}.bucketOf(list.term())]
		*bucket = append(*bucket, list[:postingBytes]...)
	}
}

// stretches cuts a span wherever a run ends. A search takes them in turn, and so holds about one run's places, however long the log is.
func (x *Log) stretches(within Span) (stretches []Span) {
	ends := []int64{within.Last}
	for _, r := range x.listed().Runs {
		ends = append(ends, r.Blocks.First-1, r.Blocks.Last)
	}
	slices.Sort(ends)
	for _, end := range ends {
		if within.Has(end) {
			stretches, within.First = append(stretches, Span{within.First, end}), end+1
		}
	}
	return stretches
}

// places returns, in order, the indexed pages within a span that may have a term. If enough is true of
// those that the newer postings give, it reads no more.
func (x *Log) places(sought term, within Span, enough func([]place) bool) (found []place, _ error) {
	x.mu.Lock()
	bucket, runs, last := x.fresh.buckets[run{}.bucketOf(sought)], x.contents.Runs, x.indexed.Last
	x.mu.Unlock()
	runs = slices.DeleteFunc(slices.Clone(runs), func(r run) bool { return r.Blocks.within(within).isEmpty() })
	for i := len(runs); ; i-- {
		more := slices.DeleteFunc(bucket.find(nil, sought, last), func(at place) bool { return at.height > last || !within.Has(at.height) })
		if found = append(found, more...); enough(more) || i == 0 {
			break
		}
		var err error
		if bucket, err = x.db.Get(runs[i-1].key(runs[i-1].bucketOf(sought))); err != nil {
			return nil, err
		} else if bucket == nil && !slices.Contains(x.listed().Runs, runs[i-1]) { // it has been merged meanwhile
			return x.places(sought, within, enough)
		}
	}
	slices.SortFunc(found, place.compare)
	return slices.Compact(found), nil
}

func (x *Log) listed() contents {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.contents
}

// amend changes the contents, on the disk first.
func (x *Log) amend(change func(*contents)) error {
	x.amending.Lock()
	defer x.amending.Unlock()
	c := x.listed()
	c.At, c.Runs, c.Loose = max(c.At, x.Last()), slices.Clone(c.Runs), slices.Clone(c.Loose)
	change(&c)
	if err := c.write(x.db); err != nil {
		return err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.contents = c
	return nil
}

// writeRun lists a run as loose while fill writes it, so that a kill leaves nothing behind for good.
func (x *Log) writeRun(r run, fill func(run, *appender) error, list func(run, *contents)) error {
	if err := x.amend(func(c *contents) {
		c.Made++
		r.At, r.Serial = c.At, c.Made
		c.Loose = append(c.Loose, r)
	}); err != nil {
		return err
	}
	out := &appender{db: x.db}
	if err := cmp.Or(fill(r, out), out.flush()); err != nil {
		return err
	}
	return x.amend(func(c *contents) {
		c.Loose = without(c.Loose, r)
		list(r, c)
	})
}

func without(runs []run, gone ...run) []run {
	return slices.DeleteFunc(runs, func(r run) bool { return slices.Contains(gone, r) })
}

// seal makes a run of the fresh postings. Its caller holds x.writing.
func (x *Log) seal() error {
	if err := x.writeRun(run{Blocks: x.fresh.heights}, func(r run, out *appender) error {
		for i, bucket := range &x.fresh.buckets {
			if len(bucket) > 0 {
				out.set(r.key(uint32(i)), bucket)
			}
		}
		return nil
	}, func(r run, c *contents) { c.Runs, c.Posted, c.Earlier = append(c.Runs, r), x.indexed, x.earlier }); err != nil {
		return err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.fresh = &fresh{}
	wait.Ring(x.sealed)
	return nil
}

// tidy prunes and merges all that is due. Only one goroutine may call it.
func (x *Log) tidy(ctx context.Context) error {
	err := x.prune(ctx)
	for due := x.dueForMerging(); err == nil && due != nil; due = x.dueForMerging() {
		err = x.merge(ctx, due)
	}
	return err
}

// dueForMerging leaves runs short enough to be pruned one by one.
func (x *Log) dueForMerging() []run {
	for runs := x.listed().Runs; len(runs) >= mergedRuns; runs = runs[1:] {
		due, blocks := runs[:mergedRuns], blocksOf(runs[:mergedRuns])
		alike := !slices.ContainsFunc(due, func(r run) bool { return r.Tier != due[0].Tier })
		if alike && due[0].Tier < topTier && (x.config.Keep == 0 || blocks.Last-blocks.First < x.config.Keep/4) {
			return due
		}
	}
	return nil
}

func blocksOf(runs []run) Span {
	blocks := runs[0].Blocks
	for _, r := range runs {
		blocks = blocks.with(r.Blocks)
	}
	return blocks
}

func (x *Log) merge(ctx context.Context, parts []run) error {
	if err := x.writeRun(run{Tier: parts[0].Tier + 1, Blocks: blocksOf(parts)}, func(merged run, out *appender) error {
		for i := uint32(0); i < 1<<parts[0].bits() && ctx.Err() == nil; i++ {
			var split [mergedRuns]postings
			for _, part := range parts {
				bucket, err := x.db.Get(part.key(i))
				if err != nil {
					return err
				}
				for posting := range slices.Chunk(postings(bucket), postingBytes) {
					into := &split[merged.bucketOf(posting.term())%mergedRuns]
					*into = append(*into, posting...)
				}
			}
			for j, bucket := range split {
				if len(bucket) > 0 {
					out.set(merged.key(i*mergedRuns+uint32(j)), bucket)
				}
			}
		}
		return ctx.Err()
	}, func(merged run, c *contents) {
		c.Runs[slices.Index(c.Runs, parts[0])] = merged
		c.Runs, c.Loose = without(c.Runs, parts...), append(c.Loose, parts...)
	}); err != nil {
		return err
	}
	return x.deleteRuns(ctx, parts)
}

// deleteRuns is for those that are loose, and that nobody is writing.
func (x *Log) deleteRuns(ctx context.Context, runs []run) error {
	if len(runs) == 0 {
		return nil
	}
	for _, r := range runs {
		if err := deleteRange(ctx, x.db, r.key(0), r.key(math.MaxUint32), every); err != nil {
			return err
		}
	}
	return x.amend(func(c *contents) { c.Loose = without(c.Loose, runs...) })
}

// prune deletes the runs whose blocks the node has all pruned, with those blocks' pages.
func (x *Log) prune(ctx context.Context) error {
	runs, kept, base := x.listed().Runs, x.listed().Kept, min(x.config.Blocks.Base(), x.Last())
	due := slices.DeleteFunc(slices.Clone(runs[:max(0, len(runs)-sparedRuns)]), func(r run) bool { return r.Blocks.First <= kept || r.Blocks.Last >= base })
	if x.config.Keep == 0 || len(due) == 0 {
		return nil
	}
	first := blocksOf(due).Last + 1
	x.writing.Lock()
	left := func(earlier spans, latest Span) spans {
		return earlier.with(latest.within(Span{1, kept})).without(Span{kept + 1, first - 1})
	}
	x.move(func() {
		x.earlier, x.indexed.First, x.filled = left(x.earlier, x.indexed), max(x.indexed.First, first), true
	})
	err := x.amend(func(c *contents) {
		c.Earlier = left(c.Earlier, c.Posted)
		c.Posted = Span{max(c.Posted.First, first), max(c.Posted.Last, first-1)}
		c.Runs, c.Loose = without(c.Runs, due...), append(c.Loose, due...)
	})
	x.writing.Unlock()
	if err != nil {
		return err
	}
	err = x.deleteRuns(ctx, due)
	if from := max(kept+1, x.prunedBelow); err == nil && from < first {
		if err = deleteRange(ctx, x.db, keyAt(from), keyAt(first), func(key []byte) bool { return key[kindAt] != runKind }); err == nil {
			x.prunedBelow = first
		}
	}
	return err
}
