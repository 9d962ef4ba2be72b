package wasmfiles

import (
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// sweepShare is the part of the node's time that goes to reading modules again.
const sweepShare = 100

// cache has a checksum of each module that a VM has compiled, from the first sweep after that.
//
// A module that differs is removed, and the VM compiles it again. The VM stores a module and then loads it, and a removal between
// the two would fail a block's call on this node alone. So between commits, one that has just been written is passed over.
type cache struct {
	mu   sync.Mutex
	sums map[string]uint32
	due  []string // the rest of this round

	swept  time.Time
	credit time.Duration // below zero after a large module
}

func isJustWritten(module string) bool {
	const settling = 5 * time.Second
	file, err := os.Stat(module)
	return err != nil || time.Since(file.ModTime()).Abs() < settling // one that is gone may be written at any moment
}

func (c *cache) sweep(codeFolders []string, passOver func(module string) bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sums == nil {
		c.sums, c.swept = map[string]uint32{}, time.Now()
	}
	var all []string
	for _, folder := range codeFolders {
		all = append(all, find(filepath.Dir(filepath.Dir(folder)), modules, 0)...)
	}
	for _, module := range all {
		if _, known := c.sums[module]; !known && !passOver(module) {
			c.sums[module], _ = checksum(module) // one that cannot be read goes in its turn
		}
	}
	if len(c.due) == 0 {
		c.due = all
	}
	const longestPause = 20 * time.Millisecond
	c.credit = min(c.credit+time.Since(c.swept)/sweepShare, longestPause)
	for c.swept = time.Now(); len(c.due) > 0 && time.Since(c.swept) < c.credit; c.due = c.due[1:] {
		want, known := c.sums[c.due[0]]
		if sum, err := checksum(c.due[0]); known && (err != nil || sum != want) && !passOver(c.due[0]) {
			delete(c.sums, c.due[0])
			if err := discard(c.due[0]); err != nil {
				return err
			}
		}
	}
	c.credit -= time.Since(c.swept)
	return nil
}

func checksum(path string) (uint32, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	sum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	_, err = io.Copy(sum, file)
	return sum.Sum32(), err
}
