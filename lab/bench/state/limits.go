package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"syscall"

	"github.com/prometheus/procfs"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"
)

// limits hold a process to a small machine's share of this one.
type limits struct {
	cores    int
	memoryGB float64
}

func (l *limits) bind(flags *pflag.FlagSet) {
	flags.IntVar(&l.cores, "cores", 4, "that the node may use")
	flags.Float64Var(&l.memoryGB, "memory-gb", 12, "that the node may use, page cache included; needs root. 0 for no limit")
}

// cell is a place within the limits. Its cgroup is empty if there is no limit on memory.
type cell struct {
	cores  int
	cgroup string
}

func (l limits) newCell() (cell, error) {
	if l.memoryGB == 0 {
		return cell{cores: l.cores}, nil
	}
	parent, limitFile, err := memoryController()
	if err != nil {
		return cell{}, err
	}
	c := cell{l.cores, filepath.Join(parent, fmt.Sprint("bench-state-", os.Getpid()))}
	if err = os.Mkdir(c.cgroup, 0o750); err == nil {
		err = os.WriteFile(filepath.Join(c.cgroup, limitFile), strconv.AppendInt(nil, int64(l.memoryGB*1e9), 10), 0o600)
	}
	if err != nil {
		c.remove()
		return cell{}, fmt.Errorf("cannot limit memory (--memory-gb=0 does without): %w", err)
	}
	return c, nil
}

// memoryController returns the cgroup to make ours in.
func memoryController() (parent, limitFile string, err error) {
	const root = "/sys/fs/cgroup"
	self, err := procfs.Self()
	if err != nil {
		return "", "", err
	}
	groups, err := self.Cgroups()
	if err != nil || len(groups) == 0 {
		return "", "", errors.Join(errors.New("this process is in no cgroup"), err)
	}
	for _, group := range groups {
		if slices.Contains(group.Controllers, "memory") {
			own := filepath.Join(root, "memory", group.Path)
			if _, err := os.Stat(own); err != nil { // in a container, it is mounted as the root
				own = filepath.Join(root, "memory")
			}
			return own, "memory.limit_in_bytes", nil
		}
	}
	// In version 2, a group that has processes cannot have limited children, unless it is the root.
	parent = filepath.Join(root, filepath.Dir(groups[0].Path))
	_ = os.WriteFile(filepath.Join(parent, "cgroup.subtree_control"), []byte("+memory"), 0o600) // it usually is already
	return parent, "memory.max", nil
}

func (c cell) remove() {
	if c.cgroup != "" {
		_ = os.Remove(c.cgroup)
	}
}

// start runs cmd in the cell from its first instruction.
func (c cell) start(cmd *exec.Cmd) error {
	if c.cgroup != "" {
		cmd.Args = append([]string{"sh", "-c", `echo $$ >"$0" && exec "$@"`, filepath.Join(c.cgroup, "cgroup.procs"), cmd.Path}, cmd.Args[1:]...)
		cmd.Path = "/bin/sh"
	}
	// A child inherits the cores of the thread that starts it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, few unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return err
	}
	// Two benchmarks on one large machine should not always pick the same cores.
	skip := os.Getpid() % max(1, all.Count()/c.cores) * c.cores
	for core := 0; few.Count() < min(c.cores, all.Count()); core++ {
		if !all.IsSet(core) {
			continue
		}
		if skip--; skip < 0 {
			few.Set(core)
		}
	}
	if err := unix.SchedSetaffinity(0, &few); err != nil {
		return err
	}
	return errors.Join(cmd.Start(), unix.SchedSetaffinity(0, &all))
}

// runConfined runs this same command line again within the limits, unless this is already that run.
func (l limits) runConfined(ctx context.Context) (done bool, err error) {
	const confined = "BENCH_STATE_CONFINED"
	if os.Getenv(confined) != "" {
		return false, nil
	}
	self, err := os.Executable()
	if err != nil {
		return true, err
	}
	c, err := l.newCell()
	if err != nil {
		return true, err
	}
	defer c.remove()
	cmd := exec.CommandContext(ctx, self, os.Args[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), confined+"=1"), os.Stdout, os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	if err := c.start(cmd); err != nil {
		return true, err
	}
	return true, cmd.Wait()
}

// folderBytes counts the disk's blocks, and passes over files that vanish as it goes.
func folderBytes(dir string) (total int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, _ error) error {
		if info != nil {
			total += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return total
}
