package datadir

import (
	"math"
	"syscall"

	"github.com/syndtr/goleveldb/leveldb/opt"
)

// openFiles is the number that the process may have open. It is divided here, since a node that cannot open a file has to stop.
type openFiles int

func allowedFiles() openFiles {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // if it fails, the usual limit stands
	return openFiles(min(limit.Cur, math.MaxInt32))
}

// tables is how many each database may keep open, and appTables how many the application's may.
func (f openFiles) tables() int    { return min(int(f)/32, opt.DefaultOpenFilesCacheCapacity) }
func (f openFiles) appTables() int { return min(int(f)/8, 1<<14) }

func (f openFiles) forClients() int {
	const databases, forPeersAndTheRest = 8, 1000
	return int(f) - databases*f.tables() - f.appTables() - min(int(f)/4, forPeersAndTheRest)
}

// FilesForClients is how many connections clients may have in all, so that the databases and the peers never lack a file.
func FilesForClients() int { return allowedFiles().forClients() }
