// Package volume measures the disk under a folder.
package volume

import "syscall"

// Free is how many bytes a program without privileges may still write under dir.
func Free(dir string) (int64, error) {
	var stat syscall.Statfs_t
	if err := syscall.Statfs(dir, &stat); err != nil {
		return 0, err
	}
	return int64(stat.Bavail * uint64(stat.Bsize)), nil
}
