package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"example.org/changeover/internal/volume"
	"example.org/changeover/internal/wait"
)

// leastFreeSpace is a few full blocks' worth. With less, a write is about to fail.
const leastFreeSpace = 16 << 20

// ErrDiskFull begins the last words of a node that has run out of room.
var ErrDiskFull = errors.New("the disk is full")

func diskFull(dir, sign string) error {
	return fmt.Errorf("%w (%s): make room for %s, and start the node again", ErrDiskFull, sign, dir)
}

// CheckDiskSpace fails if the disk is as good as full. One that cannot be measured gets the benefit of the doubt.
func (r *Recovery) CheckDiskSpace() error {
	for _, dir := range r.data.Written() {
		if free, err := volume.Free(dir); err == nil && free < leastFreeSpace {
			return diskFull(dir, fmt.Sprintf("%d MB are free, and the node needs %d", free>>20, leastFreeSpace>>20))
		}
	}
	return nil
}

// WatchDiskSpace ends the process when the disk fills, whatever the node is doing.
func (r *Recovery) WatchDiskSpace(ctx context.Context) {
	for wait.Sleep(ctx, time.Second) {
		if err := r.CheckDiskSpace(); err != nil {
			r.quit(err)
		}
	}
}

// onFailure never returns. Only a fresh process can write to that database again, or be sure of what it has read.
func (r *Recovery) onFailure(err error) {
	switch {
	case isFull(err):
		r.quit(diskFull("that database", err.Error()))
	case errors.Is(err, os.ErrPermission): // which no restart mends
		r.quit(err)
	default:
		r.log.Error("A database cannot be written or read", "why", err)
		r.Restart("a database cannot be written or read")
	}
	select {}
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func tryWriting(dir string) error {
	file, err := os.CreateTemp(dir, "room")
	if err != nil {
		return err
	}
	_ = os.Remove(file.Name()) // its space is taken until it is closed
	_, err = file.Write(make([]byte, leastFreeSpace))
	return errors.Join(err, file.Sync(), file.Close())
}
