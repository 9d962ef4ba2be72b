package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/wait"
)

const (
	genesisPatience = 30 * time.Minute
	patience        = 3 * time.Minute
)

type soak struct {
	home
	mix
	limits
	duration time.Duration
}

func soakCommand() *cobra.Command {
	b := soak{home: home{hosts: []string{"127.0.0.1"}, validators: 1}}
	cmd := &cobra.Command{
		Use:   "soak",
		Short: "Run a real node at full rate on a large state, then kill it and start it again",
		RunE:  func(cmd *cobra.Command, _ []string) error { return b.run(cmd.Context()) },
	}
	b.home.bind(cmd.Flags(), 30)
	b.mix.bind(cmd.Flags(), 1500)
	b.limits.bind(cmd.Flags())
	cmd.Flags().DurationVar(&b.duration, "for", 15*time.Minute, "how long the load lasts")
	return cmd
}

func (b soak) run(ctx context.Context) error {
	if err := b.write(ctx); err != nil {
		return err
	}
	defer os.RemoveAll(filepath.Join(b.dir, "data")) // the log stays
	cell, err := b.newCell()
	if err != nil {
		return err
	}
	defer cell.remove()
	node := &daemon{remote: dial(b.rpc(0)), home: b.home, cell: cell}
	defer node.stop(syscall.SIGKILL)

	took, err := node.start(ctx, 2, genesisPatience)
	if err != nil {
		return err
	}
	say("Generated  %g GB, %d leaves, in %.1f s; %s", b.gigabytes, b.people().Leaves(), took.Seconds(), node.sample())
	c := newClient(newTraffic(b.people(), b.mix), node.remote)
	if err := b.load(ctx, node, c); err != nil {
		return err
	}

	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		height, _ := node.tip(ctx)
		node.stop(signal)
		took, err := node.start(ctx, height+2, patience)
		if err != nil {
			return err
		}
		say("Restart    %.1f s to a new block, once %s at height %d", took.Seconds(), signal, height)
	}
	if err := c.check(ctx, node.remote, patience); err != nil {
		return err
	}
	say("Checked    %d blocks; %s", len(c.blocks), c.verified())
	say("At the end %s", node.sample())
	say("Peak       %s resident, %s of disk", gigabytes(node.peakResident), gigabytes(node.peakDisk))
	return nil
}

func (b soak) load(ctx context.Context, node *daemon, c *client) error {
	ctx, stop := node.whileRunning(ctx)
	defer stop()
	began, cpuBefore := time.Now(), node.cpu()
	go func() {
		for wait.Sleep(ctx, time.Minute) {
			say("  %4.0f s: %d saved; %s", time.Since(began).Seconds(), c.saved(), node.sample())
		}
	}()
	if err := c.run(ctx, b.rate, b.duration, patience); err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	took := time.Since(began)
	say("Saved      %d payments in %.1f s and %d blocks: %.0f a second, on %.2f cores", c.saved(), took.Seconds(), len(c.blocks),
		float64(c.saved())/took.Seconds(), (node.cpu()-cpuBefore)/took.Seconds())
	say("           %s", c.describeWaits())
	return nil
}

// daemon is a larkspurd in a cell, and the most that it has used.
type daemon struct {
	remote
	home   home
	cell   cell
	cmd    *exec.Cmd
	exited chan struct{}

	mu                     sync.Mutex
	process                procfs.Proc
	peakResident, peakDisk int64
}

// start returns how long the node took to be caught up at a height.
func (d *daemon) start(ctx context.Context, height int64, patience time.Duration) (time.Duration, error) {
	log, err := os.OpenFile(filepath.Join(d.home.dir, "log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	cmd, exited, began := exec.Command(d.home.program, "start", "--home", d.home.dir, "--log_no_color"), make(chan struct{}), time.Now()
	cmd.Stdout, cmd.Stderr = log, log
	if err := d.cell.start(cmd); err != nil {
		return 0, err
	}
	d.cmd, d.exited = cmd, exited
	d.mu.Lock()
	d.process, err = procfs.NewProc(cmd.Process.Pid)
	d.mu.Unlock()
	go func() {
		_ = cmd.Wait() // the log says why
		close(exited)
	}()
	go func() {
		running, _ := d.whileRunning(context.Background())
		for wait.Sleep(running, 500*time.Millisecond) {
			d.sample()
		}
	}()
	ctx, stop := d.whileRunning(ctx)
	defer stop()
	err = errors.Join(err, d.await(ctx, height, patience))
	return time.Since(began), err
}

func (d *daemon) whileRunning(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func(exited <-chan struct{}) {
		select {
		case <-exited:
			cancel(fmt.Errorf("the node exited: see %s", filepath.Join(d.home.dir, "log")))
		case <-ctx.Done():
		}
	}(d.exited)
	return ctx, func() { cancel(nil) }
}

func (d *daemon) stop(signal syscall.Signal) {
	if d.cmd != nil {
		d.sample()
		_ = d.cmd.Process.Signal(signal) // it may have gone
		<-d.exited
	}
}

func (d *daemon) cpu() (seconds float64) {
	stat, _ := d.process.Stat()
	return stat.CPUTime()
}

// sample notes the peaks, and describes the present.
func (d *daemon) sample() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	var disk int64
	var parts []string
	data := filepath.Join(d.home.dir, "data")
	entries, _ := os.ReadDir(data)
	for _, entry := range entries {
		bytes := folderBytes(filepath.Join(data, entry.Name()))
		if disk += bytes; bytes >= 5e6 {
			parts = append(parts, fmt.Sprintf("%s %.2f", entry.Name(), float64(bytes)/1e9))
		}
	}
	status, _ := d.process.NewStatus()
	d.peakResident, d.peakDisk = max(d.peakResident, int64(status.VmHWM)), max(d.peakDisk, disk)
	return fmt.Sprintf("%s resident, %s of disk (%s)", gigabytes(int64(status.VmRSS)), gigabytes(disk), strings.Join(parts, ", "))
}
