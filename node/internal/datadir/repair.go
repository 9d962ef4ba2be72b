package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/syndtr/goleveldb/leveldb"
	leveldberrors "github.com/syndtr/goleveldb/leveldb/errors"
)

// What is done about damage, and about data that a restored backup has displaced.
const (
	RemedyRefetch = "fetching it again"
	RemedyDrop    = "going on without it"
	RemedyKeep    = "keeping it"
)

// errDamaged marks damage that we found, as opposed to LevelDB.
var errDamaged = errors.New("damaged")

func isDamage(err error) bool {
	for cause := err; cause != nil; cause = errors.Unwrap(cause) {
		if leveldberrors.IsCorrupted(cause) { // which does not unwrap
			return true
		}
	}
	return errors.Is(err, errDamaged)
}

// disposable reports whether the node can go on without an entry, and make it again from the others or from its peers.
func disposable(entry string) bool {
	return slices.Contains([]string{Snapshots, Archive, "evidence.db", "index.db", "tx_index.db"}, entry)
}

// Damage is the error of a database that was found damaged while the node ran.
type Damage struct {
	Entry string
	Err   error
}

func (d Damage) Error() string { return d.Entry + ": " + d.Err.Error() }

// Remedy returns what the next start is to do about damage.
func Remedy(damage error) string {
	if found := (Damage{}); errors.As(damage, &found) && disposable(found.Entry) {
		return RemedyDrop
	}
	return RemedyRefetch
}

// mark notes in a database that it is damaged. If that cannot be written, the damage is met again.
func (d *Data) mark(entry string) { _ = os.WriteFile(d.Path(entry, condemned), nil, 0o600) }

// Finding is damage in one entry of the data directory, or else the path at which something is kept.
type Finding struct {
	Entry  string
	Err    error
	Remedy string
}

// Repair checks what must be checked before any database is opened, and sets
// aside whatever the node cannot use. Databases are checked only if they are LevelDB's.
func (d *Data) Repair(levelDB bool) (findings []Finding, err error) {
	if findings, err = d.mendConsensusLog(); err != nil {
		return findings, err
	}
	for _, entry := range chainEntries {
		if err := d.refill(entry); err != nil {
			return findings, err
		}
	}
	defer func() { findings = append(findings, d.NewlyKept()...) }()
	if err := d.heedRestore(); err != nil {
		return findings, err
	}
	defer d.doubtStore()
	for _, entry := range d.chainData() {
		damage := d.check(entry, levelDB)
		switch {
		case damage == nil:
			continue
		case !isDamage(damage):
			return findings, damage
		case disposable(entry):
			findings = append(findings, Finding{entry, damage, RemedyDrop})
			err = d.drop(entry)
		default:
			findings = append(findings, Finding{entry, damage, RemedyRefetch})
			d.mark(entry)
			err = d.Damaged()
		}
		if err != nil {
			return findings, err
		}
	}
	if !d.IsUnusable() {
		return findings, nil
	}
	return findings, d.Clear()
}

func (d *Data) check(entry string, levelDB bool) error {
	stuck := !disposable(entry) && d.isFixed(entry) // so the node has stopped and said so, and goes on until it meets the damage again
	if _, err := os.Stat(d.Path(entry, condemned)); err == nil && !stuck {
		return fmt.Errorf("%w, as the node found when it last ran", errDamaged)
	}
	switch {
	case !levelDB, entry == Chunked: // which checks itself as it opens
		return nil
	case entry == Snapshots:
		return checkWholeDatabase(d.Path(entry, "metadata.db"))
	default:
		return mendJournals(d.Path(entry))
	}
}

// checkWholeDatabase is for a small database that the SDK opens by itself, without our wrapper.
func checkWholeDatabase(dir string) error {
	if err := mendJournals(dir); err != nil {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	db, err := leveldb.OpenFile(dir, nil)
	if err != nil {
		return openError(err)
	}
	defer db.Close()
	var from []byte
	for more := true; more && err == nil; {
		from, more, err = scrubStep(db, from)
	}
	return err
}

// openError tells damage from other reasons why a database does not open. LevelDB
// reports a file that it should have, and lacks, as it would any other missing file.
func openError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return err
}
