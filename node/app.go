package node

import (
	"bytes"
	"context"
	"crypto/sha256"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"cosmossdk.io/log"
	"cosmossdk.io/store/snapshots"
	snapshottypes "cosmossdk.io/store/snapshots/types"
	storetypes "cosmossdk.io/store/types"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	abci "github.com/cometbft/cometbft/abci/types"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/internal/multistore"
	"example.org/changeover/internal/wait"
	"example.org/changeover/internal/wasmfiles"
	"example.org/changeover/node/internal/disk"
	"example.org/changeover/node/internal/heartbeat"
	"example.org/changeover/node/internal/seam"
	"example.org/changeover/node/internal/statesync/extension"
)

// rememberedHashes is more than the age, in blocks, of any height that a heartbeat is asked to name.
const rememberedHashes = 256

// observedApp is the application as CometBFT calls it. It notes what each block
// came to, and lets no damaged chunk of a snapshot out.
type observedApp struct {
	abci.Application
	chunked   *multistore.Store // nil on stock IAVL
	store     storetypes.MultiStore
	snapshots *snapshots.Manager
	data      *disk.Data
	log       log.Logger

	// retain may lower the height below which blocks are pruned. It is nil while blocks are replayed at the start.
	retain func(wanted int64) int64

	fetchPlan func(ctx context.Context, height int64) (upgradetypes.Plan, error)

	extensionFiles *extension.Files // nil if the application has no snapshot extensions
	code           *wasmfiles.Copier

	committed   chan struct{} // holds a token if a block was committed since it was last read
	committing  atomic.Int64  // the last height whose commit has begun, and so whose results CometBFT has saved
	bytesServed atomic.Int64
	heartbeats  heartbeat.Watch

	upgraded    atomic.Int64 // the height of the state's last software upgrade
	firstCommit sync.Once

	mu        sync.Mutex
	appHashes map[int64][]byte
	executing seam.Block
	last      seam.Block // the last that was committed
}

func observe(app servertypes.Application, called abci.Application, data *disk.Data, logger log.Logger) *observedApp {
	chunked, _ := app.CommitMultiStore().(*multistore.Store)
	a := &observedApp{
		chunked:     chunked,
		Application: called,
		store:       app.CommitMultiStore(),
		snapshots:   app.SnapshotManager(),
		data:        data,
		log:         logger,
		committed:   make(chan struct{}, 1),
		appHashes:   map[int64][]byte{},
		last:        seam.Block{Height: app.CommitMultiStore().LastCommitID().Version},
	}
	a.upgraded.Store(a.lastUpgrade().Height)
	return a
}

func (a *observedApp) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	res, err := a.Application.FinalizeBlock(ctx, req)
	if err != nil {
		a.callForUpgrade(ctx, err)
	} else {
		a.heartbeats.Executed(req.Txs, res.TxResults)
		a.mu.Lock()
		defer a.mu.Unlock()
		a.executing = seam.Block{Height: req.Height, Time: req.Time}
		a.appHashes[req.Height] = res.AppHash
		delete(a.appHashes, req.Height-rememberedHashes)
	}
	return res, err
}

func (a *observedApp) Commit(ctx context.Context, req *abci.RequestCommit) (*abci.ResponseCommit, error) {
	a.mu.Lock()
	a.committing.Store(a.executing.Height)
	a.mu.Unlock()
	if a.extensionFiles != nil {
		if _, err := a.extensionFiles.Sync(); err != nil {
			return nil, err
		}
	}
	if err := a.code.Copy(); err != nil {
		return nil, err
	}
	res, err := a.Application.Commit(ctx, req)
	if err != nil {
		return nil, err
	}
	a.firstCommit.Do(func() { a.upgraded.Store(a.lastUpgrade().Height) }) // since an upgrade's block is its binary's first
	if a.retain != nil {
		res.RetainHeight = a.retain(res.RetainHeight)
	}
	a.mu.Lock()
	a.last = a.executing
	a.last.Committed = time.Now()
	a.mu.Unlock()
	wait.Ring(a.committed)
	return res, nil
}

// Query is here for its name, by which package disk finds a query on the stack. A promoted method would leave none.
func (a *observedApp) Query(ctx context.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
	return a.Application.Query(ctx, req)
}

// progress returns the last block committed. Its time is known only if this process executed it.
func (a *observedApp) progress() seam.Block {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.last
}

// appHash returns what this process computed for a recent height, or nil.
func (a *observedApp) appHash(height int64) []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.appHashes[height]
}

// ListSnapshots leaves out those that were found damaged.
func (a *observedApp) ListSnapshots(ctx context.Context, req *abci.RequestListSnapshots) (*abci.ResponseListSnapshots, error) {
	res, err := a.Application.ListSnapshots(ctx, req)
	if err != nil {
		return nil, err
	}
	res.Snapshots = slices.DeleteFunc(res.Snapshots, func(s *abci.Snapshot) bool {
		_, err := os.Stat(a.snapshotDir(s.Height, s.Format))
		return err != nil
	})
	return res, nil
}

// LoadSnapshotChunk says that a damaged chunk is missing.
func (a *observedApp) LoadSnapshotChunk(_ context.Context, req *abci.RequestLoadSnapshotChunk) (*abci.ResponseLoadSnapshotChunk, error) {
	res := &abci.ResponseLoadSnapshotChunk{}
	for _, snapshot := range a.listSnapshots() {
		if snapshot.Height == req.Height && snapshot.Format == req.Format {
			res.Chunk = a.soundChunk(snapshot, req.Chunk)
		}
	}
	a.bytesServed.Add(int64(len(res.Chunk)))
	return res, nil
}

func (a *observedApp) scrubSnapshots(ctx context.Context) {
	for _, snapshot := range a.listSnapshots() {
		for index := uint32(0); ctx.Err() == nil && a.soundChunk(snapshot, index) != nil; index++ {
			continue
		}
	}
}

func (a *observedApp) listSnapshots() []*snapshottypes.Snapshot {
	if a.snapshots == nil {
		return nil
	}
	list, err := a.snapshots.List()
	if err != nil {
		a.log.Error("Cannot list the snapshots", "err", err)
	}
	return list
}

// soundChunk returns a chunk, or nil. A damaged one costs the whole snapshot.
func (a *observedApp) soundChunk(snapshot *snapshottypes.Snapshot, index uint32) []byte {
	if int(index) >= len(snapshot.Metadata.ChunkHashes) {
		return nil
	}
	chunk, err := a.snapshots.LoadChunk(snapshot.Height, snapshot.Format, index)
	if err != nil || chunk == nil {
		return nil
	}
	if hash := sha256.Sum256(chunk); bytes.Equal(hash[:], snapshot.Metadata.ChunkHashes[index]) {
		return chunk
	}
	a.log.Error("The node's data is damaged", "where", "snapshots", "height", snapshot.Height, "chunk", index, "remedy", disk.RemedyDrop)
	if err := os.RemoveAll(a.snapshotDir(snapshot.Height, snapshot.Format)); err != nil {
		a.log.Error("Cannot remove the snapshot", "err", err)
	}
	return nil
}

func (a *observedApp) snapshotDir(height uint64, format uint32) string {
	return a.data.Path(disk.Snapshots, strconv.FormatUint(height, 10), strconv.FormatUint(uint64(format), 10))
}
