package cluster

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"example.org/changeover/lab/rehearsal/exchange"
	"example.org/changeover/lab/rehearsal/internal/site"
)

// Founded names the fact that says when the chains were founded, by which one run is told from another.
const Founded = "chains founded"

// written is all that a run writes in its folder, but for a fork's copy, which has a mark.
var written = []string{"record", "homes", "logs", site.ProfilesFolder, "endpoints.json", "report.json", "report.html"}

// ClaimFolder refuses a folder in which a run would mix its record with another's, or write over a file of the user's.
// A machine that has been down may come back to the same run, and its nodes to their disks.
func (c *Cluster) ClaimFolder(ctx context.Context) error {
	taken := slices.IndexFunc(written, func(name string) bool { return exists(c.Path(name)) })
	if taken < 0 {
		return nil
	}
	if c.First() || !c.partOfThisRun(ctx) {
		return fmt.Errorf("%s is in the way: name another folder as --out, or empty this one if it holds an earlier rehearsal", c.Path(written[taken]))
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
	_, err := os.Lstat(path)
	return err == nil
}
