package signer

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// identity tells a file from a copy of it, by the time of its birth, which no copy can keep and no change of owner alters.
// It is empty where the file system has none. An inode's number would not do: some are new at every mount.
func identity(path string) string {
	var file unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &file) != nil || file.Mask&unix.STATX_BTIME == 0 || file.Btime.Sec == 0 {
		return ""
	}
	return fmt.Sprintf("born %d.%09d", file.Btime.Sec, file.Btime.Nsec)
}

// changed is when a file or its attributes last changed, which no program can set.
func changed(path string) time.Time {
	var file unix.Stat_t
	if unix.Stat(path, &file) != nil {
		return time.Time{}
	}
	return time.Unix(file.Ctim.Unix())
}
