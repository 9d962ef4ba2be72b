package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	snapshottypes "cosmossdk.io/store/snapshots/types"
	storetypes "cosmossdk.io/store/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/fast/multistore"
	"example.org/changeover/internal/fast/tree"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/nodetest"
)

// joining sets a real node's joining against stock state sync of the same state. Stock is given
// every advantage: it needs no network, no light client and no start, and builds no fast index.
type joining struct {
	home
	limits
	rounds int
	stock  bool

	cell     cell
	source   *daemon
	snapshot storetypes.CommitID
}

func joinCommand() *cobra.Command {
	b := joining{home: home{hosts: []string{"127.0.0.1", "127.0.0.1"}, validators: 1}}
	cmd := &cobra.Command{
		Use:   "join",
		Short: "Time a node from an empty folder to ready, against stock state sync and against copying the same bytes",
		RunE:  func(cmd *cobra.Command, _ []string) error { return b.run(cmd.Context()) },
	}
	b.home.bind(cmd.Flags(), 2)
	b.limits.bind(cmd.Flags())
	cmd.Flags().IntVar(&b.rounds, "rounds", 3, "of each, in turn")
	cmd.Flags().BoolVar(&b.stock, "stock", true, "time stock state sync too, which takes disk for three more copies")
	return cmd
}

func (b *joining) subHome(name string, index int, settings map[string]string) home {
	h := b.home
	h.dir, h.index, h.settings = b.path(name), index, settings
	maps.Copy(h.settings, b.settings)
	return h
}

func (b *joining) run(ctx context.Context) (err error) {
	if b.dir == "" || os.Mkdir(b.dir, 0o700) != nil {
		return errors.New("--dir must name a folder that can be made, and does not exist yet")
	}
	defer func() {
		if err == nil {
			err = os.RemoveAll(b.dir)
		}
	}()
	if b.cell, err = b.newCell(); err != nil {
		return err
	}
	defer b.cell.remove()
	// The one source stands for many, so it has no cap on its upload.
	source := b.subHome("source", 0, map[string]string{"changeover.swarm-validator-mb": "100000"})
	b.source = &daemon{remote: dial(b.rpc(0)), home: source, cell: cell{cores: runtime.NumCPU()}}
	defer b.source.stop(syscall.SIGKILL)
	if err := b.prepare(ctx); err != nil {
		return err
	}
	for range b.rounds {
		if err := b.round(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (b *joining) prepare(ctx context.Context) error {
	if err := b.source.home.write(ctx); err != nil {
		return err
	}
	if _, err := b.source.start(ctx, 4, genesisPatience); err != nil {
		return err
	}
	say("Generated  %g GB, %d leaves; %s on disk", b.gigabytes, b.people().Leaves(), gigabytes(folderBytes(b.source.home.path("data", nodetest.ChunkedDir))))
	if !b.stock {
		return nil
	}
	// Stock's first restore needs a snapshot from somewhere. This one is not timed.
	b.source.stop(syscall.SIGTERM)
	state, err := multistore.Open(b.source.home.path("data", nodetest.ChunkedDir), tree.Options{})
	if err != nil {
		return err
	}
	b.snapshot = state.LastCommitID()
	if err := state.Close(); err != nil {
		return err
	}
	if _, err := snapshots(ctx, b.source.cell, b.source.home, "export"); err != nil {
		return err
	}
	if err := os.Rename(b.source.home.path("data", nodetest.SnapshotsDir), b.path(nodetest.SnapshotsDir)); err != nil {
		return err
	}
	_, err = b.source.start(ctx, b.snapshot.Version+2, patience)
	return err
}

func (b *joining) round(ctx context.Context) error {
	hasState, ready, err := b.timeOurs(ctx)
	if err != nil {
		return err
	}
	floor, err := b.timeFloor()
	if err != nil {
		return err
	}
	say("Ours       %.1f s to a verified state, and %.1f s to ready", hasState.Seconds(), ready.Seconds())
	say("Floor      %.1f s to copy and hash the stored bytes; our state takes %.1f times that", floor.Seconds(), float64(hasState)/float64(floor))
	if !b.stock {
		return nil
	}
	export, restore, err := b.timeStock(ctx)
	if err == nil {
		say("Stock      %.1f s to export, and %.1f s to restore: %.1f times ours to a state, and %.1f times ours to ready",
			export.Seconds(), restore.Seconds(), float64(export+restore)/float64(hasState), float64(export+restore)/float64(ready))
	}
	return err
}

// timeOurs needs no check of its own: a node is ready only once it has executed blocks on its state, to the chain's app hashes.
func (b *joining) timeOurs(ctx context.Context) (hasState, ready time.Duration, err error) {
	h := b.subHome("joiner", 1, map[string]string{})
	if err := h.write(ctx); err != nil {
		return 0, 0, err
	}
	joiner := &daemon{remote: dial(b.rpc(1)), home: h, cell: b.cell}
	defer joiner.stop(syscall.SIGKILL)
	ctx, cancel := context.WithTimeout(ctx, genesisPatience)
	defer cancel()
	var watcher errgroup.Group
	began := time.Now()
	watcher.Go(func() error {
		for wait.Sleep(ctx, 20*time.Millisecond) {
			status, err := nodestatus.Fetch(ctx, joiner.address)
			if err == nil && status.Stage != nodestatus.Joining && hasState == 0 {
				hasState = time.Since(began)
			}
			if status.Stage == nodestatus.Ready {
				ready = time.Since(began)
				return nil
			}
		}
		return ctx.Err()
	})
	if _, err = joiner.start(ctx, 1, genesisPatience); err != nil {
		cancel()
	}
	if err := errors.Join(err, watcher.Wait()); err != nil {
		log, _ := os.ReadFile(h.path("log"))
		return 0, 0, fmt.Errorf("%w\n%s", err, log[max(0, len(log)-4000):])
	}
	joiner.stop(syscall.SIGKILL)
	say("Joined     with at most %s resident and %s of disk", gigabytes(joiner.peakResident), gigabytes(joiner.peakDisk))
	return hasState, ready, os.RemoveAll(h.dir)
}

func (b *joining) timeFloor() (time.Duration, error) {
	from, err := os.Open(b.source.home.path("data", nodetest.ChunkedDir, "chunks"))
	if err != nil {
		return 0, err
	}
	defer from.Close()
	info, err := from.Stat()
	if err != nil {
		return 0, err
	}
	to, err := os.Create(b.path("copy"))
	if err != nil {
		return 0, err
	}
	defer os.Remove(to.Name())
	began, share := time.Now(), info.Size()/int64(b.cores)+1
	var copiers errgroup.Group
	for offset := int64(0); offset < info.Size(); offset += share {
		copiers.Go(func() error {
			_, err := io.CopyBuffer(io.MultiWriter(sha256.New(), io.NewOffsetWriter(to, offset)), io.NewSectionReader(from, offset, share), make([]byte, 1<<20))
			return err
		})
	}
	err = errors.Join(copiers.Wait(), to.Sync(), to.Close())
	return time.Since(began), err
}

// timeStock restores first, since that is how it gets a state to export.
func (b *joining) timeStock(ctx context.Context) (export, restore time.Duration, err error) {
	h := b.subHome("stock", 0, map[string]string{"changeover.store": string("iavl")})
	if err := h.write(ctx); err != nil {
		return 0, 0, err
	}
	if err := os.CopyFS(h.path("data", nodetest.SnapshotsDir), os.DirFS(b.path(nodetest.SnapshotsDir))); err != nil {
		return 0, 0, err
	}
	if restore, err = snapshots(ctx, b.cell, h, "restore", fmt.Sprint(b.snapshot.Version), fmt.Sprint(snapshottypes.CurrentFormat)); err != nil {
		return 0, 0, err
	}
	if err := errors.Join(checkStock(h.path("data"), b.snapshot.Hash), os.RemoveAll(h.path("data", nodetest.SnapshotsDir))); err != nil {
		return 0, 0, err
	}
	export, err = snapshots(ctx, b.cell, h, "export")
	return export, restore, errors.Join(err, os.RemoveAll(h.dir))
}

func checkStock(dir string, appHash []byte) error {
	db, err := dbm.NewGoLevelDB("application", filepath.Clean(dir), nil)
	if err != nil {
		return err
	}
	defer db.Close()
	stock, err := multistore.ReadStock(db)
	if err == nil && !bytes.Equal(stock.Hash, appHash) {
		return fmt.Errorf("stock restored app hash %X, and not %X", stock.Hash, appHash)
	}
	return err
}

// snapshots times one of the SDK's own commands.
func snapshots(ctx context.Context, in cell, h home, arguments ...string) (time.Duration, error) {
	var output bytes.Buffer
	cmd := exec.CommandContext(ctx, h.program, append([]string{"snapshots", "--home", h.dir}, arguments...)...)
	cmd.Stdout, cmd.Stderr = &output, &output
	began := time.Now()
	if err := in.start(cmd); err != nil {
		return 0, err
	}
	if err := cmd.Wait(); err != nil {
		return 0, fmt.Errorf("snapshots %s: %w: %s", arguments[0], err, &output)
	}
	return time.Since(began), nil
}
