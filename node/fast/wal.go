package fast

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.org/changeover/internal/wait"
)

const trimInterval = 30 * time.Second

// trimLog deletes the files of CometBFT's log that end before the last two blocks. Only
// the undecided height is ever replayed, but CometBFT keeps a gigabyte.
func (c fastConsensus) trimLog(ctx context.Context) {
	for then, height := time.Now(), c.Comet.BlockStore().Height(); wait.Sleep(ctx, trimInterval); {
		if now := c.Comet.BlockStore().Height(); now > height+2 {
			deleteFinished(c.Comet.Config().Consensus.WalFile(), then)
			then, height = time.Now(), now
		}
	}
}

// deleteFinished spares the newest finished file, from whose number CometBFT counts on.
func deleteFinished(head string, before time.Time) {
	paths, _ := filepath.Glob(head + ".[0-9][0-9][0-9]*")
	slices.SortFunc(paths, func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) })
	for _, path := range paths[:max(0, len(paths)-1)] {
		if info, err := os.Stat(path); err != nil || !info.ModTime().Before(before) || os.Remove(path) != nil {
			return
		}
	}
}
