package datadir

import (
	"io"
	"os"
	"path/filepath"

	cometdb "github.com/cometbft/cometbft-db"
	cmtconfig "github.com/cometbft/cometbft/config"
	appdb "github.com/cosmos/cosmos-db"
	"github.com/syndtr/goleveldb/leveldb/filter"
	"github.com/syndtr/goleveldb/leveldb/opt"
)

// levelDBOptions keep LevelDB from rewriting a database over and over. By
// default a table that reads often pass through is compacted, and a tree's
// random reads pass through all of them. See journal/rough-rehearsal.md.
func levelDBOptions(bufferBytes int) *opt.Options {
	const bloomBitsPerKey = 10
	return &opt.Options{
		DisableSeeksCompaction: true,
		Filter:                 filter.NewBloomFilter(bloomBitsPerKey),
		OpenFilesCacheCapacity: allowedFiles().tables(),
		WriteBuffer:            bufferBytes,
		BlockCacheCapacity:     2 * bufferBytes,
	}
}

func openCometDB(ctx *cmtconfig.DBContext) (io.Closer, error) {
	if cometdb.BackendType(ctx.Config.DBBackend) != cometdb.GoLevelDBBackend {
		return cmtconfig.DefaultDBProvider(ctx)
	}
	options := levelDBOptions(opt.DefaultWriteBuffer)
	// A write that fills the buffer waits until the last one is in a table. So a buffer holds several busy blocks, or their results.
	switch ctx.ID {
	case "state":
		options.WriteBuffer = 32 * opt.MiB
	case "blockstore":
		options.WriteBuffer = 8 * opt.MiB
	}
	if ctx.ID == "state" || ctx.ID == "blockstore" {
		// Each block writes keys at both ends of these, so every few blocks the whole first level is
		// written again. It is ten times this size. Below it, blocks lie side by side, and just move down.
		options.CompactionTotalSize = opt.MiB
	}
	if ctx.ID == "index" { // which compresses its own pages, and appends: only its deletions have the first level written again
		options.Compression, options.CompactionTotalSize = opt.NoCompression, opt.MiB
	}
	return openLevelDB[cometdb.GoLevelDB](filepath.Join(ctx.Config.DBDir(), ctx.ID+".db"), options)
}

func openAppDB(backend appdb.BackendType, dir string) (io.Closer, error) {
	if backend != appdb.GoLevelDBBackend {
		return appdb.NewDB(applicationDB, backend, dir)
	}
	path := filepath.Join(dir, Application)
	return openLevelDB[appdb.GoLevelDB](path, appDBOptions(path))
}

// appDBOptions keep every table open, and its index and filter in memory, as far as the limits allow. A tree reads from all
// tables at random, and a read that must first load those costs several times as much. See journal/store-stock-iavl.md.
func appDBOptions(path string) *opt.Options {
	const bytesPerCachedByte, largestCache = 25, 512 * opt.MiB
	options := levelDBOptions(32 * opt.MiB)
	var size int64
	entries, _ := os.ReadDir(path) // a new database has no folder yet
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			size += info.Size()
		}
	}
	options.BlockCacheCapacity = max(options.BlockCacheCapacity, int(min(size/bytesPerCachedByte, largestCache)))
	options.OpenFilesCacheCapacity = allowedFiles().appTables()
	return options
}
