package wasmfiles

import (
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"time"
)

// sweepShare is the part of the node's time that goes to reading modules again.
const sweepShare = 100

// cache has a checksum of each module that a VM has compiled, from the first commit after that.
//
// A module that differs is removed, and the VM compiles it again. That is done only at a commit: the VM
// stores a module and then loads it, and a removal between the two would fail a block's call on this node alone.
type cache struct {
	sums map[string]uint32
	due  []string // the rest of this round

	swept  time.Time
	credit time.Duration // below zero after a large module
}

func (c *cache) sweep(codeFolders []string) error {
	if c.sums == nil {
		c.sums, c.swept = map[string]uint32{}, time.Now()
	}
	var all []string
	for _, folder := range codeFolders {
		all = append(all, find(filepath.Dir(filepath.Dir(folder)), modules, 0)...)
	}
	for _, module := range all {
		if _, known := c.sums[module]; !known {
			c.sums[module], _ = checksum(module) // one that cannot be read goes in its turn
		}
	}
	if len(c.due) == 0 {
		c.due = all
	}
	const longestPause = 20 * time.Millisecond
	c.credit = min(c.credit+time.Since(c.swept)/sweepShare, longestPause)
	for c.swept = time.Now(); len(c.due) > 0 && time.Since(c.swept) < c.credit; c.due = c.due[1:] {
		if sum, err := checksum(c.due[0]); err != nil || sum != c.sums[c.due[0]] {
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
