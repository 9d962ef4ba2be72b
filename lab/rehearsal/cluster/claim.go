package cluster

import (
	"context"
	"fmt"
	"os"
	"time"

	"example.org/changeover/lab/rehearsal/exchange"
)

// Founded names the fact that says when the chains were founded, by which one run is told from another.
const Founded = "chains founded"

// ClaimFolder refuses a folder that another run has used: the two records would mix.
// A machine that has been down may come back to the same run, and its nodes to their disks.
func (c *Cluster) ClaimFolder(ctx context.Context) error {
	if !exists(c.RecordDir()) && !exists(c.Path("homes")) {
		return nil
	}
	if c.First() || !c.partOfThisRun(ctx) {
		return fmt.Errorf("%s holds an earlier rehearsal: remove it, or name another folder", c.Out)
	}
	c.Returning = true
	if !exists(c.RecordDir()) {
		return nil
	}
	// The first host has all of it but the last moment, and a loss of power may have torn the rest.
	return os.Rename(c.RecordDir(), fmt.Sprint(c.RecordDir(), "-until-", time.Now().Unix()))
}

func (c *Cluster) partOfThisRun(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	var founded time.Time
	return exchange.Peek(ctx, c.Layout.Exchange, Founded, &founded) == nil && exists(c.FoundingMark(founded))
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
