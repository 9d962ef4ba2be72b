package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"
)

// No error of a database returns to the node's own work. IAVL takes a failed read for an absent key or for the end of a range, and
// then prunes the rest. LevelDB keeps a failed write's error for good, and CometBFT's indexer would only log it.

// OnFailure names what to call, before any database is opened, when the system fails a read or a write of one that may be sound. It should not return.
func (d *Data) OnFailure(act func(error)) { d.onFailure = act }

// check is for the error of a read. It passes on only one that comes of closing the database.
func (db *database) check(err error) error {
	if !db.hasFailed(err) {
		return err
	}
	failure := db.examine(err)
	if failure.Entry == Application && db.data.FailsOnlyAQuery(failure) {
		panic(failure)
	}
	if isDamage(failure.Err) {
		db.data.Report(failure)
	} else {
		db.data.onFailure(fmt.Errorf("%s: %w", failure.Entry, err))
	}
	return err
}

// checkWrite also passes on the writer's own mistakes, such as an empty key.
func (db *database) checkWrite(err error) error {
	if db.hasFailed(err) && (isDamage(err) || errors.As(err, new(syscall.Errno))) {
		return db.check(err)
	}
	return err
}

// reportDamage is for a caller that heeds every error.
func (db *database) reportDamage(err error) error {
	if db.hasFailed(err) {
		if failure := db.examine(err); isDamage(failure.Err) {
			db.data.Report(failure)
		}
	}
	return err
}

// hasFailed does not return from an error that comes of [Data.Close].
func (db *database) hasFailed(err error) bool {
	if err != nil && db.data.closed.Load() {
		select {}
	}
	return err != nil && !db.closed.Load()
}

// examine tells a file that is gone, or has a bad sector, from a failure that has passed. Sound data is not given up for that.
func (db *database) examine(err error) Damage {
	failure := Damage{db.name + ".db", err}
	if isDamage(err) {
		return failure
	}
	failure.Err = fmt.Errorf("%w: %w", errPassing, err)
	if file, named := errors.AsType[*fs.PathError](err); named && isLost(file) {
		failure.Err = fmt.Errorf("%w: %w", errDamaged, err)
	}
	return failure
}

// isLost reports whether a file fails a second time in the same way, and for no want of the process's own.
func isLost(failed *fs.PathError) bool {
	wants := []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EACCES, syscall.EPERM}
	if failed.Op != "open" && failed.Op != "read" || slices.Contains(wants, failed.Err) {
		return false
	}
	_, again := os.ReadFile(failed.Path)
	return errors.Is(again, failed.Err)
}

// errPassing marks a failure that shows no damage.
var errPassing = errors.New("the system failed")
