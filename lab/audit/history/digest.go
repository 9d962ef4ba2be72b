package history

import (
	"iter"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/changeover/lab/audit/record"
)

// A filing adds what was made of an entry to the run. Decoding and hashing are
// most of the work and need no order, so they are done beforehand, on every core.
type filing func()

// addAll files the entries in the order given.
func (r *Run) addAll(entries iter.Seq2[record.Entry, error]) (err error) {
	const batchEntries, batchBlocks = 512, 4
	batches := make(chan chan []filing, 2*runtime.GOMAXPROCS(0))
	go func() {
		defer close(batches)
		var batch []record.Entry
		blocks := 0
		dispatch := func() {
			digested := make(chan []filing, 1)
			batches <- digested
			go func(batch []record.Entry) { digested <- r.digestAll(batch) }(batch)
			batch, blocks = nil, 0
		}
		for entry, failure := range entries {
			if err = failure; err != nil {
				return
			}
			if batch = append(batch, entry); entry.Block != nil {
				blocks++
			}
			if len(batch) == batchEntries || blocks == batchBlocks {
				dispatch()
			}
		}
		dispatch()
	}()
	for digested := range batches {
		for _, file := range <-digested {
			file()
		}
	}
	return err
}

func (r *Run) digestAll(entries []record.Entry) []filing {
	filings := make([]filing, 0, len(entries)+1)
	var last time.Time
	for _, e := range entries {
		filings, last = append(filings, r.digest(e)), Latest(last, e.At)
	}
	return append(filings, func() { r.Last = Latest(r.Last, last) })
}

// inParallel calls do for each item, on every core.
func inParallel[T any](items iter.Seq[T], do func(T)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for item := range items {
		group.Go(func() error { do(item); return nil })
	}
	_ = group.Wait() // none fails
}

// inOrderOfTime is a stable sort that moves each entry once: they are large, and there are millions.
func inOrderOfTime(entries []record.Entry) []record.Entry {
	order := make([]int, len(entries))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int {
		if c := entries[a].At.Compare(entries[b].At); c != 0 {
			return c
		}
		return a - b
	})
	sorted := make([]record.Entry, len(entries))
	for i, from := range order {
		sorted[i] = entries[from]
	}
	return sorted
}
