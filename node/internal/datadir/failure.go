package datadir

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.org/changeover/internal/wait"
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
	db.data.ActOn(failure)
	return err
}

// ActOn reports damage that lasts. For any other failure it calls what [Data.OnFailure] has named.
func (d *Data) ActOn(failure Damage) {
	if !errors.Is(failure.Err, errPassing) && Lasts(context.Background(), failure.Err) {
		d.Report(failure)
	} else {
		d.onFailure(fmt.Errorf("%s: %w", failure.Entry, failure.Err))
	}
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
		if failure := db.examine(err); isDamage(failure.Err) && Lasts(context.Background(), failure.Err) {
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
	return errors.Is(readThrough(failed.Path), failed.Err)
}

func readThrough(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(io.Discard, file)
	return err
}

var (
	// outageLimit is how long a file must stay unreadable. A disk that reconnects fails every read for a while.
	outageLimit     = 30 * time.Second
	unreadableSince sync.Map // by path
)

// Lasts comes before data is given up for damage. If all that is wrong is that the system fails to read a file, it waits to see whether that passes.
func Lasts(ctx context.Context, damage error) bool {
	failed, named := errors.AsType[*fs.PathError](damage)
	if !named || errors.Is(failed, fs.ErrNotExist) {
		return true
	}
	since, _ := unreadableSince.LoadOrStore(failed.Path, time.Now())
	for ok := true; ok && isLost(failed); ok = wait.Sleep(ctx, outageLimit/100) {
		if time.Since(since.(time.Time)) >= outageLimit {
			return true
		}
	}
	unreadableSince.Delete(failed.Path)
	return false
}

// errPassing marks a failure that shows no damage.
var errPassing = errors.New("the system failed")
