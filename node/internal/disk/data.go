// Package disk keeps a node from using damaged data.
//
// LevelDB checks its tables on every read, but its callers do not all notice the
// error, and it silently skips a damaged record of its journal. So journals are
// checked before a database is opened, every read goes through a wrapper that
// does not return from damage, and a scrub reads what nothing else does.
//
// Damaged data is set aside, and deleted only once it has been replaced, or shelved if it is history. What a
// validator has signed is never touched: nobody else could supply it again.
package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cometbft/cometbft/libs/tempfile"
)

// Entries of the data directory.
const (
	Application = applicationDB + ".db"
	Blocks      = "blockstore.db"
	Results     = "state.db" // CometBFT's state, and the results of blocks
	History     = "history"  // former databases, which hold what the operator keeps
	Archive     = "archive.db"
	Chunked     = "chunked.db" // the state, unless it is in stock IAVL
	Snapshots   = "snapshots"
	PendingTxs  = "pending-txs"
	Outgoing    = "outgoing" // snapshot extensions' payloads, for peers
	Building    = "building" // a file that is there while the application is being built

	consensusLog = "cs.wal"
	setAside     = "set-aside"
	condemned    = "condemned"
)

// Data is a node's data directory.
type Data struct {
	dir      string
	onDamage func(error)
	lock     *os.File
	closed   atomic.Bool

	mu   sync.Mutex
	open map[string]*database
}

// New returns the data in dir. onDamage is called by any goroutine that meets
// damage in a database, and should not return.
func New(dir string, onDamage func(error)) *Data {
	return &Data{dir: dir, onDamage: onDamage, open: map[string]*database{}}
}

// Path returns the path of something in the directory.
func (d *Data) Path(elements ...string) string {
	return filepath.Join(d.dir, filepath.Join(elements...))
}

// Lock keeps any other node out of the directory, until Close or the end of the process.
func (d *Data) Lock() (err error) {
	if err := os.MkdirAll(d.dir, 0o700); err != nil {
		return err
	}
	if d.lock, err = os.Open(d.dir); err != nil {
		return err
	}
	if err := syscall.Flock(int(d.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("another node is using %s: %w", d.dir, err)
	}
	return nil
}

// Close closes every database, and lets go of the directory. It must be the last thing that the process does
// with them: a goroutine that nobody could wait for, and that uses one later, never returns.
func (d *Data) Close() {
	d.closed.Store(true)
	d.closeDatabases()
	if d.lock != nil {
		_ = d.lock.Close()
	}
}

// MarkUnusable marks the chain's data as not to be used. From then until MarkUsable,
// Repair sets all of it aside, however often the node crashes in between.
func (d *Data) MarkUnusable() error {
	if err := tempfile.WriteFileAtomic(d.Path(condemned), nil, 0o600); err != nil {
		return err
	}
	return Sync(d.dir)
}

// IsUnusable reports whether the data is marked.
func (d *Data) IsUnusable() bool { return d.Has(condemned) }

// MarkUsable marks the data as fit to use.
func (d *Data) MarkUsable() error {
	if err := os.RemoveAll(d.Path(condemned)); err != nil {
		return err
	}
	return Sync(d.dir)
}

// Sync makes a file, or a change to the names in a folder, outlive a power cut.
func Sync(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Clear closes every database, and sets aside all that can be fetched again.
// It spares the archive, which is true whatever state the node fetches next,
// and the chunked store, which the next is built on.
func (d *Data) Clear() error {
	d.closeDatabases()
	entries, err := d.chainData()
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry == Archive || entry == Chunked {
			continue
		}
		if err := d.setAside(entry); err != nil {
			return err
		}
	}
	return nil
}

// chainData lists what the node got from the chain. It goes by what it knows,
// so that sign state is safe here whatever its file is called. The consensus log is not among it: no peer can supply that.
func (d *Data) chainData() ([]string, error) {
	entries, err := os.ReadDir(d.dir)
	var names []string
	for _, entry := range entries {
		if name := entry.Name(); entry.IsDir() && (strings.HasSuffix(name, ".db") || name == Snapshots) {
			names = append(names, name)
		}
	}
	return names, err
}
