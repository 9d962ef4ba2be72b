package signer

import "golang.org/x/sys/unix"

// TellsCopies reports whether the file system keeps times of birth. It does not ask [identity], or the tests would pass if that broke.
func TellsCopies(path string) bool {
	var file unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &file) == nil && file.Mask&unix.STATX_BTIME != 0 && file.Btime.Sec != 0
}
