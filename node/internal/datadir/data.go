// Package datadir keeps a node from using damaged data.
//
// LevelDB checks its tables on every read, but its callers do not all notice the
// error, and it silently skips a damaged record of its journal. So journals are
// checked before a database is opened, every read goes through a wrapper that
// does not return from a failure, and a scrub reads what nothing else does.
//
// Damaged data is set aside, and deleted only once it has been replaced, or shelved if it is history. What a
// validator has signed is never touched: nobody else could supply it again.
package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	cmtconfig "github.com/cometbft/cometbft/config"

	"example.org/changeover/internal/durable"
)

// Entries of the data directory.
const (
	Application  = applicationDB + ".db"
	Blocks       = "blockstore.db"
	Results      = "state.db" // CometBFT's state, and the results of blocks
	History      = "history"  // former databases, which hold what the operator keeps
	Archive      = "archive.db"
	Chunked      = "chunked.db" // the state, unless it is in stock IAVL
	Snapshots    = "snapshots"
	AcceptedTxs  = "accepted-txs"  // which versions 0.2.0 and 0.3.0 left
	Ages         = "waiting-since" // of the accounts that an overloaded node has refused
	SavedMempool = "saved-mempool" // from a clean stop until the next start has offered it
	PendingTxs   = "pending-txs"   // version 0.1.0 left these two in its place
	CarriedTxs   = "carried-txs"
	Outgoing     = "outgoing"     // snapshot extensions' payloads, for peers
	Building     = "building"     // a file that is there while the application is being built
	Mismatch     = "refuted.json" // a signed header that shows the state to be wrong, so that no later process answers from it

	ExtraSnapshot = "extra-snapshot" // made in a stall

	consensusLog = "cs.wal"
	setAside     = "set-aside"
	condemned    = "condemned"
	replaced     = "replaced"
)

var (
	// cometEntries are the databases that db_dir in config.toml moves. The SDK keeps its own in the home's data folder regardless.
	cometEntries = []string{Archive, Blocks, "evidence.db", "index.db", Results, "tx_index.db"}
	// chainEntries are all that the node checks, and may replace. Anything else may be the only copy: sign state, the
	// consensus log, an application's own database, or an operator's backup.
	chainEntries = append([]string{Application, Chunked, Snapshots}, cometEntries...)
)

// Data is a node's data directory.
type Data struct {
	dir          string
	cometDir     string
	logFile      string // the one of the consensus log that is being written
	onDamage     func(error)
	onFailure    func(error)
	met          chan Damage
	locks        []*os.File
	keptOpen     atomic.Bool
	searching    atomic.Int32 // see Bearably
	closed       atomic.Bool
	displaced    []Finding // what has been moved to the folder of things kept
	storeInDoubt bool      // see doubtStore

	mu   sync.Mutex
	open map[string]*database
}

// New returns the data in dir. onDamage is called by any goroutine that meets
// damage in a database, and should not return.
func New(dir string, onDamage func(error)) *Data {
	return &Data{
		dir: dir, cometDir: dir, logFile: filepath.Join(dir, consensusLog, "wal"),
		onDamage: onDamage, onFailure: func(err error) { panic(err) }, met: make(chan Damage, 1), open: map[string]*database{},
	}
}

// InHome is [New] for a home, whose config.toml may have CometBFT's databases and log elsewhere.
func InHome(config *cmtconfig.Config, onDamage func(error)) *Data {
	d := New(filepath.Join(config.RootDir, cmtconfig.DefaultDataDir), onDamage)
	d.cometDir, d.logFile = filepath.Clean(config.DBDir()), config.Consensus.WalFile()
	return d
}

// HomeHasData reports whether a node has run in a home, or been given databases. It needs no settings.
func HomeHasData(home string) bool {
	d := New(filepath.Join(home, cmtconfig.DefaultDataDir), nil)
	return slices.ContainsFunc([]string{Application, Chunked, History, setAside}, d.holdsData)
}

// Path returns the path of something in the directory. An entry is on its own disk even when it is
// set aside, shelved or copied, since a rename cannot cross disks: under db_dir, or where its link leads.
func (d *Data) Path(elements ...string) string {
	for i, element := range elements {
		entry := element
		if element == spare || element == spareDraft {
			entry = Chunked
		}
		if !slices.Contains(chainEntries, entry) {
			continue
		}
		dir, target := d.dirOf(entry), d.target(entry)
		switch {
		case elements[0] == History && exists(filepath.Join(d.dir, filepath.Join(elements[:i+1]...))): // as when it was moved from db_dir
			dir = d.dir
		case target == "":
		case elements[0] == entry:
			dir, elements = target, elements[1:]
		case elements[0] != History || !exists(filepath.Join(dir, filepath.Join(elements[:i+1]...))): // as it does if it is older than the link
			dir = target + besideSuffix
		}
		return filepath.Join(dir, filepath.Join(elements...))
	}
	return filepath.Join(d.dir, filepath.Join(elements...))
}

func (d *Data) dirOf(entry string) string {
	if slices.Contains(cometEntries, entry) {
		return d.cometDir
	}
	return d.dir
}

// Dirs returns the directory, and db_dir if that is another.
func (d *Data) Dirs() []string {
	own, _ := os.Stat(d.dir)
	if comet, _ := os.Stat(d.cometDir); d.dir == d.cometDir || os.SameFile(own, comet) {
		return []string{d.dir}
	}
	return []string{d.dir, d.cometDir}
}

// Lock keeps any other node out of the directory, until Close or the end of the process.
func (d *Data) Lock() error {
	if err := errors.Join(durable.MkdirAll(d.dir), durable.MkdirAll(d.cometDir)); err != nil {
		return err
	}
	for _, dir := range d.Dirs() {
		lock, err := os.Open(dir)
		if err != nil {
			return err
		}
		d.locks = append(d.locks, lock)
		if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
			return fmt.Errorf("another node is using %s: %w", dir, err)
		}
	}
	return nil
}

// CheckLayout refuses a home in a newer format, a disk that is not mounted, and a state that is under db_dir, where version 0.1.0 put it. The node would take those for lost.
func (d *Data) CheckLayout() error {
	if _, err := d.Format(); err != nil {
		return err
	}
	if err := cmp.Or(d.CheckDBDir(), d.CheckMounts()); err != nil {
		return err
	}
	for _, entry := range []string{Application, Chunked} {
		if _, err := os.Stat(filepath.Join(d.cometDir, entry)); err == nil && !d.Has(entry) {
			return fmt.Errorf("%s is in %s, but db_dir is only for %s: move all else from there to %s",
				entry, d.cometDir, strings.Join(cometEntries, ", "), d.dir)
		}
	}
	return nil
}

// KeepOpen leaves the application's database open until [Data.Close]. An application closes it without
// waiting for the goroutine that makes a snapshot, and that panics at an error.
func (d *Data) KeepOpen() { d.keptOpen.Store(true) }

// Close closes every database, and lets go of the directory. It must be the last thing that the process does
// with them: a goroutine that nobody could wait for, and that uses one later, never returns.
func (d *Data) Close() {
	d.closed.Store(true)
	d.closeDatabases()
	for _, lock := range d.locks {
		_ = lock.Close()
	}
}

// MarkUnusable marks the chain's data as not to be used. From then until MarkUsable,
// Repair sets all of it aside, however often the node crashes in between, unless an operator has restored other data.
func (d *Data) MarkUnusable() error { return d.markUnusable(nil) }

// markUnusable leaves an earlier mark as it is, since that speaks of the data that was set aside.
func (d *Data) markUnusable(note []byte) error {
	if d.IsUnusable() {
		return durable.Sync(d.dir)
	}
	if err := d.makeWay(); err != nil {
		return err
	}
	return d.writeMark(note, d.landmarks(essential...))
}

// CheckMovable refuses data of which only a part could be set aside. It comes before any is condemned that may have something in it.
func (d *Data) CheckMovable() error {
	for _, entry := range essential {
		if d.isFixed(entry) {
			return fmt.Errorf("the node cannot set its data aside, since %s is a link to, or a mount of, %s, which it cannot rename. Link to a folder within that one; "+
				"or, to have it fetch a state now, move its databases away, and keep the sign state and %s", entry, d.Path(entry), consensusLog)
		}
	}
	return nil
}

// IsUnusable reports whether the data is marked.
func (d *Data) IsUnusable() bool { return d.Has(condemned) }

// MarkUsable marks the data as fit to use.
func (d *Data) MarkUsable() error {
	if err := os.RemoveAll(d.Path(condemned)); err != nil {
		return err
	}
	return durable.Sync(d.dir)
}

// MarkReplaced is [Data.MarkUsable] for a state that was fetched and verified. It notes, in the same step, that what was set aside has its replacement.
func (d *Data) MarkReplaced() error { return move(d.Path(condemned), d.Path(setAside, replaced)) }

// Clear closes every database, and sets aside all that can be fetched again.
// It spares the archive, which is true whatever state the node fetches next,
// and the chunked store, which the next is built on.
func (d *Data) Clear() error {
	d.closeDatabases()
	for _, entry := range d.cleared() {
		if err := d.setAside(entry); err != nil {
			return err
		}
	}
	return d.beginReplacing()
}

// cleared also passes over what cannot be set aside.
func (d *Data) cleared() []string {
	return slices.DeleteFunc(d.chainData(), func(entry string) bool { return entry == Archive || entry == Chunked || d.isFixed(entry) })
}

// chainData lists what the node has got from the chain.
func (d *Data) chainData() []string {
	return slices.DeleteFunc(slices.Clone(chainEntries), func(entry string) bool {
		info, err := os.Lstat(d.Path(entry))
		return err != nil || !info.IsDir()
	})
}

// OtherDatabases lists the folders that look like databases, and are not the node's.
func (d *Data) OtherDatabases() (names []string) {
	entries, _ := os.ReadDir(d.dir)
	for _, entry := range entries {
		if name := entry.Name(); entry.IsDir() && strings.HasSuffix(name, ".db") && !slices.Contains(chainEntries, name) {
			names = append(names, name)
		}
	}
	return names
}
