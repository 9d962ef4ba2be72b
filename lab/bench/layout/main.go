// Command layout measures internal/tree alone, with no application above it, to choose between layouts. It builds a state,
// copies it chunk by chunk, runs blocks on the original, restarts it, and has the copy catch up. Every read is checked.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/internal/tree"
)

var (
	gigabytes = flag.Float64("gb", 2, "of keys and values")
	accounts  = flag.Uint64("accounts", 2_000_000, "in the state")
	seed      = flag.Uint64("seed", 1, "of the state and the traffic")
	blocks    = flag.Int("blocks", 499, "to run; each stands for a second")
	payments  = flag.Int("payments", 1500, "in a block")
	skew      = flag.Float64("skew", 1.1, "Zipf exponent over users; 1 or less for none")
	cold      = flag.Float64("cold", 0.02, "share of payments that amend a uniformly drawn record")
	pace      = flag.Duration("pace", 0, "the least time between blocks")
	follow    = flag.Bool("follow", true, "copy the state, and have the copy catch up")
	parent    = flag.String("dir", os.TempDir(), "where to keep the state while it runs")
	options   tree.Options
)

func main() {
	flag.Int64Var(&options.KeepRecent, "keep", 100, "versions")
	flag.Int64Var(&options.CheckpointInterval, "interval", 0, "between checkpoints")
	flag.Int64Var(&options.MemoryBytes, "memory", 0, "in bytes")
	flag.Parse()
	debug.SetGCPercent(200) // as a node does
	dir, err := os.MkdirTemp(*parent, "layout")
	if err == nil {
		err = errors.Join(run(filepath.Join(dir, "original"), filepath.Join(dir, "copy")), os.RemoveAll(dir))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func usage() (cpu time.Duration, peakKB int64) {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Maxrss
}

// stopwatch returns a function that prints a line with the time and the CPU spent since.
func stopwatch(step string) func(format string, arguments ...any) {
	runtime.GC()
	began := time.Now()
	cpuBefore, _ := usage()
	return func(format string, arguments ...any) {
		cpu, peakKB := usage()
		fmt.Printf("%-9s %6.1f s, %6.1f s of CPU, peak %4d MB resident. %s\n",
			step, time.Since(began).Seconds(), (cpu - cpuBefore).Seconds(), peakKB/1000, fmt.Sprintf(format, arguments...))
	}
}

func run(dir, copyDir string) error {
	w := newWorkload(population.New(*seed, *accounts, uint64(*gigabytes*1e9)), *skew, *cold)
	db, err := tree.Open(dir, options)
	if err != nil {
		return err
	}
	done := stopwatch("build")
	if err := w.build(db); err != nil {
		return err
	}
	done("%d MB on disk, on %d cores", db.Stats().FileBytes/1e6, runtime.GOMAXPROCS(0))
	if *follow {
		if err := copyState(db, copyDir); err != nil {
			return err
		}
	}
	made, err := runBlocks(db, w)
	if err := errors.Join(err, db.Close()); err != nil {
		return err
	}

	done = stopwatch("restart")
	if db, err = tree.Open(dir, options); err != nil {
		return err
	}
	done("")
	if err := errors.Join(w.verify(db), db.Close()); err != nil || !*follow {
		return err
	}
	return catchUp(copyDir, made, w)
}

func copyState(db *tree.DB, dir string) error {
	done := stopwatch("copy")
	pin, err := db.Pin(db.Latest().Version)
	if err != nil {
		return err
	}
	defer pin.Release()
	im, err := tree.OpenImporter(dir)
	if err != nil {
		return err
	}
	if err := im.Target(pin.Manifest()); err != nil {
		return err
	}
	for !im.Progress().Done {
		var group errgroup.Group
		group.SetLimit(runtime.GOMAXPROCS(0))
		for piece := range im.Pieces() {
			for ids := range slices.Chunk(im.Missing(piece), 128) {
				group.Go(func() error { return copyChunks(pin, im, ids) })
			}
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	defer done("%d chunks", im.Progress().Chunks)
	return im.Finish()
}

func copyChunks(from *tree.Pin, to *tree.Importer, ids []tree.Hash) error {
	for _, id := range ids {
		chunk, err := from.Chunk(id)
		if err != nil {
			return err
		}
		if err := to.Add(id, chunk); err != nil {
			return err
		}
	}
	return nil
}

type block struct{ changeset, appHash []byte }

func runBlocks(db *tree.DB, w *workload) (made []block, err error) {
	done, before := stopwatch("blocks"), db.Stats()
	var took []time.Duration
	var peakFile, peakUnsaved int64
	for range *blocks {
		changes := w.block(*payments)
		began := time.Now()
		m, err := execute(db, changes)
		if err != nil {
			return nil, err
		}
		took = append(took, time.Since(began).Round(time.Millisecond))
		time.Sleep(*pace - time.Since(began))
		now := db.Stats()
		peakFile, peakUnsaved = max(peakFile, now.FileBytes), max(peakUnsaved, now.UnsavedBytes)
		changeset, err := db.Changeset(m.Version)
		if err != nil {
			return nil, err
		}
		if *follow {
			made = append(made, block{changeset, m.AppHash()})
		}
	}
	slices.Sort(took)
	s := db.Stats()
	done("Median %v, p99 %v, slowest %v. Wrote %d MB of chunks; file at most %d MB, unsaved %d MB. %d cache misses",
		took[len(took)/2], took[len(took)*99/100], took[len(took)-1],
		(s.WrittenBytes-before.WrittenBytes)/1e6, peakFile/1e6, peakUnsaved/1e6, s.CacheMisses-before.CacheMisses)
	return made, nil
}

func catchUp(dir string, made []block, w *workload) error {
	db, err := tree.Open(dir, options)
	if err != nil {
		return err
	}
	done, began := stopwatch("catch-up"), time.Now()
	for _, b := range made {
		if err := db.Apply(b.changeset, b.appHash); err != nil {
			return err
		}
	}
	done("%.1f times real time", float64(len(made))/time.Since(began).Seconds())
	return errors.Join(w.verify(db), db.Close())
}
