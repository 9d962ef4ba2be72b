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

// Available is what the machine, and each of the process's control groups, could give without paging. It is 0 if unknown.
func Available() int64 {
	groups, _ := os.ReadFile("/proc/self/cgroup")
	return slices.Min(append(groupRoom("/sys/fs/cgroup", string(groups)), figureIn("/proc/meminfo", "MemAvailable:")<<10))
}

// figureIn returns the number that follows a name at the start of a line, or 0.
func figureIn(file, name string) (figure int64) {
	text, _ := os.ReadFile(file)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 1 && fields[0] == name {
			figure, _ = strconv.ParseInt(fields[1], 10, 64)
		}
	}
	return figure
}

func groupLimits(root, groups string) (limits []int64) {
	eachLimit(root, groups, func(_ string, limit int64) { limits = append(limits, limit) })
	return limits
}

// groupRoom counts the cache of files as free.
func groupRoom(root, groups string) (room []int64) {
	eachLimit(root, groups, func(folder string, limit int64) {
		stat := path.Join(folder, "memory.stat")
		room = append(room, limit-figureIn(stat, "anon")-figureIn(stat, "total_rss"))
	})
	return room
}

// eachLimit reads those of the groups and of all above them, in either version of cgroups.
func eachLimit(root, groups string, visit func(folder string, limit int64)) {
	for line := range strings.Lines(groups) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controller, group, _ := strings.Cut(line, ":")
		name, ok := map[string]string{"": "memory.max", "memory": "memory.limit_in_bytes"}[controller]
		for group = path.Join("/", group); ok; group, ok = path.Dir(group), group != "/" {
			folder := path.Join(root, controller, group)
			text, _ := os.ReadFile(path.Join(folder, name))
			if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
				visit(folder, limit)
			}
		}
	}
}
