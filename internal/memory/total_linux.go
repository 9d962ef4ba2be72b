package memory

import (
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Total is the machine's memory, or the limit of the process's control group if that is less. It is 0 if unknown.
func Total() int64 {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return 0
	}
	groups, _ := os.ReadFile("/proc/self/cgroup")
	return slices.Min(append(groupLimits("/sys/fs/cgroup", string(groups)), int64(machine.Totalram)*int64(machine.Unit)))
}

// Available is what the machine could give to processes without paging, or 0 if that is unknown.
func Available() (bytes int64) {
	text, _ := os.ReadFile("/proc/meminfo")
	_, line, _ := strings.Cut(string(text), "MemAvailable:")
	kilobytes, _, _ := strings.Cut(strings.TrimSpace(line), " ")
	bytes, _ = strconv.ParseInt(kilobytes, 10, 64)
	return bytes << 10
}

// groupLimits reads those of the groups and of all above them, in either version of cgroups.
func groupLimits(root, groups string) (limits []int64) {
	for line := range strings.Lines(groups) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controller, group, _ := strings.Cut(line, ":")
		name, ok := map[string]string{"": "memory.max", "memory": "memory.limit_in_bytes"}[controller]
		for group = path.Join("/", group); ok; group, ok = path.Dir(group), group != "/" {
			text, _ := os.ReadFile(path.Join(root, controller, group, name))
			if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
				limits = append(limits, limit)
			}
		}
	}
	return limits
}
