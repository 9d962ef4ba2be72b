package machine

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"

	"example.org/changeover/internal/volume"
)

// Need is what a rehearsal is expected to use.
type Need struct {
	DiskBytes   float64
	MemoryBytes float64
}

// CheckRoom refuses a need that the disk under dir, or the memory, cannot meet.
func CheckRoom(dir string, need Need) error {
	freeDisk, err := volume.Free(dir)
	if err != nil {
		return fmt.Errorf("measuring the disk under %s: %w", dir, err)
	}
	if free := float64(freeDisk); free < need.DiskBytes {
		return fmt.Errorf("too little disk: the scenario needs about %s under %s, and %s is free", size(need.DiskBytes), dir, size(free))
	}
	if free, known := FreeMemory(); known && free < need.MemoryBytes {
		return fmt.Errorf("too little memory: the scenario needs about %s, and %s is free", size(need.MemoryBytes), size(free))
	}
	return nil
}

// FreeMemory is what new processes can have, where the system says.
func FreeMemory() (bytes float64, known bool) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, false
	}
	info, err := fs.Meminfo()
	if err != nil || info.MemAvailable == nil {
		return 0, false
	}
	bytes = float64(*info.MemAvailable) * 1024
	// In a container, /proc describes the host.
	text, _ := os.ReadFile("/sys/fs/cgroup/memory.max")
	if limit, err := strconv.ParseFloat(strings.TrimSpace(string(text)), 64); err == nil {
		bytes = min(bytes, limit-usedInContainer())
	}
	return bytes, true
}

// usedInContainer leaves out the disk's cache, which gives way.
func usedInContainer() (bytes float64) {
	stat, _ := os.ReadFile("/sys/fs/cgroup/memory.stat")
	for line := range strings.Lines(string(stat)) {
		if value, found := strings.CutPrefix(line, "anon "); found {
			bytes, _ = strconv.ParseFloat(strings.TrimSpace(value), 64)
		}
	}
	return bytes
}

func size(bytes float64) string { return humanize.SIWithDigits(bytes, 1, "B") }
