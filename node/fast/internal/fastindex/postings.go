package fastindex

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// A posting's key is its generation, a value's fingerprint and a height. Its value lists places in that block.
const (
	postingsPrefix = 'p'
	// batchKeys is small because LevelDB copies a batch over and over once it passes 3,000 keys.
	batchKeys = 2500
	pageKeys  = 128 // that a scan reads at a time
)

// A fingerprint stands for an attribute's value, or is the start of a transaction's hash.
type fingerprint = uint64

func fingerprintOf(value string) fingerprint {
	hash := sha256.Sum256([]byte(value))
	return binary.BigEndian.Uint64(hash[:])
}

// place is a transaction's in the chain. A block's own events come after its last.
type place struct {
	height int64
	index  int
}

func (x *Index) generation(height int64) int64 {
	if x.stride == 0 {
		return 0
	}
	return height / x.stride
}

func generationKey(generation int64) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 21), postingsPrefix), uint32(generation))
}

func postingKey(generation int64, value fingerprint, height int64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(generationKey(generation), value), uint64(height))
}

func (x *Index) post(b *block) error {
	type places struct {
		list []byte
		last int
	}
	byValue := make(map[string]places, 4*len(b.txs))
	note := func(value string, i int) {
		if known, ok := byValue[value]; !ok || known.last != i {
			byValue[value] = places{binary.AppendUvarint(known.list, uint64(i)), i}
		}
	}
	for i := range len(b.txs) + 1 {
		if i < len(b.txs) {
			note(string(b.txs[i]), i)
		}
		for _, event := range b.result(i).Events {
			for _, attribute := range event.Attributes {
				if attribute.Index {
					note(attribute.Value, i)
				}
			}
		}
	}
	x.blocks.pack(b)

	postings := make(map[fingerprint][]byte, len(byValue))
	for value, places := range byValue {
		key := fingerprintOf(value)
		postings[key] = append(places.list, postings[key]...)
	}
	for values := range slices.Chunk(slices.Sorted(maps.Keys(postings)), batchKeys) { // the database takes them faster in order
		var err error
		batch := x.db.NewBatch()
		for _, value := range values {
			err = errors.Join(err, batch.Set(postingKey(x.generation(b.height), value, b.height), postings[value]))
		}
		if err := errors.Join(err, batch.Write(), batch.Close()); err != nil {
			return err
		}
	}
	return nil
}

// A posting lists the places in one block at which a value may occur.
type posting struct {
	height int64
	list   []byte
}

// scan calls visit with each block within a span in which a value may occur, oldest first, until it returns false.
// No iterator is open during a visit, since a read beside one can deadlock a database in memory.
func (x *Index) scan(ctx context.Context, value fingerprint, within Span, visit func(height int64, list []byte) bool) error {
	for generation := x.generation(within.First); generation <= x.generation(within.Last); generation++ {
		for from := within.First; from <= within.Last; {
			page, err := x.readPage(postingKey(generation, value, from), postingKey(generation, value, within.Last+1))
			if err := errors.Join(err, ctx.Err()); err != nil {
				return err
			}
			for _, posting := range page {
				if !visit(posting.height, posting.list) {
					return nil
				}
				from = posting.height + 1
			}
			if len(page) < pageKeys {
				break
			}
		}
	}
	return nil
}

// readPage returns the first postings of a range of keys.
func (x *Index) readPage(from, limit []byte) (page []posting, err error) {
	entries, err := x.db.Iterator(from, limit)
	if err != nil {
		return nil, err
	}
	for ; len(page) < pageKeys && entries.Valid(); entries.Next() {
		key := entries.Key()
		page = append(page, posting{int64(binary.BigEndian.Uint64(key[len(key)-8:])), slices.Clone(entries.Value())})
	}
	return page, errors.Join(entries.Error(), entries.Close())
}

func unlist(list []byte) (indexes []int) {
	for len(list) > 0 {
		index, size := binary.Uvarint(list)
		if size <= 0 {
			break
		}
		indexes, list = append(indexes, int(index)), list[size:]
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// candidates returns the places at which all the values may occur. It walks the rarest, and looks up the others.
func (x *Index) candidates(ctx context.Context, values []fingerprint, within Span) (found []place, err error) {
	if within.First > within.Last {
		return nil, nil
	}
	rarest, err := x.rarest(ctx, values, within)
	if err != nil {
		return nil, err
	}
	var failure error
	err = x.scan(ctx, rarest, within, func(height int64, list []byte) bool {
		indexes := unlist(list)
		for _, other := range values {
			if other != rarest && failure == nil && len(indexes) > 0 {
				list, failure = x.db.Get(postingKey(x.generation(height), other, height))
				others := unlist(list)
				indexes = slices.DeleteFunc(indexes, func(i int) bool { _, both := slices.BinarySearch(others, i); return !both })
			}
		}
		for _, i := range indexes {
			found = append(found, place{height, i})
		}
		if len(found) > maxCandidates {
			failure = errTooMany
		}
		return failure == nil
	})
	return found, errors.Join(err, failure)
}

// rarest counts each value's blocks only as far as the fewest so far.
func (x *Index) rarest(ctx context.Context, values []fingerprint, within Span) (fingerprint, error) {
	rarest, fewest := values[0], maxCandidates
	for _, value := range values {
		count := 0
		if len(values) == 1 {
			break
		}
		if err := x.scan(ctx, value, within, func(int64, []byte) bool { count++; return count < fewest }); err != nil {
			return 0, err
		}
		if count < fewest {
			rarest, fewest = value, count
		}
	}
	return rarest, nil
}

// deleteBelow deletes the postings whose keys are below a limit.
func (x *Index) deleteBelow(limit []byte) error {
	for from := []byte{postingsPrefix}; from != nil; {
		entries, err := x.db.Iterator(from, limit)
		if err != nil {
			return err
		}
		var keys [][]byte
		for from = nil; entries.Valid(); entries.Next() {
			if len(keys) == batchKeys {
				from = slices.Clone(entries.Key())
				break
			}
			keys = append(keys, slices.Clone(entries.Key()))
		}
		err, batch := errors.Join(entries.Error(), entries.Close()), x.db.NewBatch()
		for _, key := range keys {
			err = errors.Join(err, batch.Delete(key))
		}
		if err := errors.Join(err, batch.Write(), batch.Close()); err != nil {
			return fmt.Errorf("prune the index: %w", err)
		}
	}
	return nil
}
