package doctor

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"example.org/changeover/internal/volume"
)

// measure goes by the disk that has least room for its folders to grow.
func (n *Node) measure(folders []string) error {
	disks, counted := map[any]Node{}, map[string]bool{}
	for _, folder := range folders {
		existing := folder
		info, err := os.Stat(existing)
		if err != nil { // it need not exist before the first start
			existing = filepath.Dir(folder)
			info, err = os.Stat(existing)
		}
		free, unmeasured := volume.Free(existing)
		if err = cmp.Or(err, unmeasured); err != nil {
			return fmt.Errorf("measuring the disk under %s: %w", folder, err)
		}
		device := info.Sys().(*syscall.Stat_t).Dev
		disks[device] = Node{FreeBytes: free, DataBytes: disks[device].DataBytes + uncountedBytes(folder, counted)}
	}
	fullest := slices.MinFunc(slices.Collect(maps.Values(disks)), func(a, b Node) int { return cmp.Compare(a.spareBytes(), b.spareBytes()) })
	n.DataBytes, n.FreeBytes = fullest.DataBytes, fullest.FreeBytes
	return nil
}

// spareBytes is what would be free once the data had grown by a fifth.
func (n *Node) spareBytes() int64 { return n.FreeBytes - n.DataBytes/5 }

// uncountedBytes allows for one folder inside another.
func uncountedBytes(folder string, counted map[string]bool) (size int64) {
	// A running node deletes files as they are counted, so errors mean nothing. The dot follows a link.
	_ = fs.WalkDir(os.DirFS(folder), ".", func(name string, entry fs.DirEntry, err error) error {
		if path := filepath.Join(folder, name); err == nil && !entry.IsDir() && !counted[path] {
			if info, err := entry.Info(); err == nil {
				size, counted[path] = size+info.Size(), true
			}
		}
		return nil
	})
	return size
}
