package datadir

import (
	"errors"
	"fmt"
	"syscall"
)

// OnFailedWrite names what to call, before any database is opened, when the system fails a write to one. It should not return.
func (d *Data) OnFailedWrite(act func(error)) { d.onFailedWrite = act }

// checkWrite lets nobody go on from a write that the system has failed. LevelDB keeps that error for good, though the disk was
// full for only a moment, and CometBFT's indexer would only log it, and go on to the next block.
func (db *database) checkWrite(err error) error {
	if db.check(err) != nil && errors.As(err, new(syscall.Errno)) && db.data.onFailedWrite != nil {
		db.data.onFailedWrite(fmt.Errorf("%s.db: %w", db.name, err))
	}
	return err
}
