// Package application is the chain's application as the node runs it: what each block came to, its snapshots and its upgrades.
package application

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"cosmossdk.io/log"
	"cosmossdk.io/store/snapshots"
	storetypes "cosmossdk.io/store/types"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	abci "github.com/cometbft/cometbft/abci/types"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/internal/standard/wasmfiles"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/statesync/extension"
	"example.org/changeover/node/internal/storeseam"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/x/changeover/ready"
)

// rememberedHashes is more than the age, in blocks, of any height that a heartbeat is asked to name.
const rememberedHashes = 256

// Observed is the application as CometBFT calls it. It notes what each block
// came to, and lets no damaged chunk of a snapshot out.
type Observed struct {
	abci.Application
	Chunked   storeseam.Store // nil on stock IAVL
	Store     storetypes.MultiStore
	Snapshots *snapshots.Manager
	data      *datadir.Data
	log       log.Logger
	tip       *tip.Tip

	// Retain may lower the height below which blocks are pruned. It is nil while blocks are replayed at the start.
	Retain func(wanted int64) int64

	FetchPlan func(ctx context.Context, height int64) (upgradetypes.Plan, error)
	// OnRefusal is told of a block that has failed, unless the state calls for a later binary. It need not return.
	OnRefusal func(req *abci.RequestFinalizeBlock, failure error)

	ExtensionFiles *extension.Files // nil if the application has no snapshot extensions
	Code           *wasmfiles.Copier

	BytesServed atomic.Int64
	Heartbeats  ready.Watch

	Upgraded    atomic.Int64 // the height of the last software upgrade that is known
	firstCommit sync.Once
	extra       atomic.Pointer[extraSnapshot]
	lease       *leaseWatch // nil if nobody watches

	mu        sync.Mutex
	appHashes map[int64][]byte
	executing tip.Block
}

// Observe wraps called, which is app as CometBFT is to call it, and tells chain of each commit.
func Observe(app servertypes.Application, called abci.Application, chain *tip.Tip, data *datadir.Data, logger log.Logger) *Observed {
	chunked, _ := app.CommitMultiStore().(storeseam.Store)
	a := &Observed{
		Chunked:     chunked,
		Application: called,
		Store:       app.CommitMultiStore(),
		Snapshots:   app.SnapshotManager(),
		data:        data,
		log:         logger,
		appHashes:   map[int64][]byte{},
		tip:         chain,
	}
	a.noteUpgrade()
	return a
}

// FinalizeBlock notes the app hash.
func (a *Observed) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	res, err := a.Application.FinalizeBlock(ctx, req)
	if err != nil {
		called := a.callForUpgrade(ctx, err)
		datadir.SyncConfig(filepath.Dir(a.data.Path())) // x/upgrade may have written its note, without which the next binary cannot start
		if !called && ctx.Err() == nil {
			a.OnRefusal(req, err)
		}
	} else {
		a.Heartbeats.Executed(req.Txs, res.TxResults)
		a.mu.Lock()
		defer a.mu.Unlock()
		a.executing = tip.Block{Height: req.Height, Time: req.Time}
		a.appHashes[req.Height] = res.AppHash
		delete(a.appHashes, req.Height-rememberedHashes)
	}
	return res, err
}

// Commit first makes the files of extensions durable, and then announces the block.
func (a *Observed) Commit(ctx context.Context, req *abci.RequestCommit) (*abci.ResponseCommit, error) {
	if a.ExtensionFiles != nil {
		if _, err := a.ExtensionFiles.Sync(); err != nil {
			return nil, err
		}
	}
	if err := a.Code.Copy(); err != nil {
		return nil, err
	}
	res, err := a.Application.Commit(ctx, req)
	if err != nil {
		return nil, err
	}
	a.readLease()
	if a.Retain != nil {
		res.RetainHeight = a.Retain(res.RetainHeight)
	}
	a.mu.Lock()
	block := a.executing
	a.mu.Unlock()
	a.firstCommit.Do(a.noteUpgrade) // since an upgrade's block is its binary's first
	block.Committed = time.Now()
	a.tip.Commit(block)
	return res, nil
}

// AppHash returns what this process computed for a recent height, or nil.
func (a *Observed) AppHash(height int64) []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.appHashes[height]
}
