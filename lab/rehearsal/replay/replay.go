// Package replay gives the audit a Larkspur that takes no shortcuts, and yet uses every core.
//
// A block can be run only on the state before it. So a scout runs ahead with every shortcut, and guesses those
// states. Workers run each block on its guess, with the SDK's own execution. Their writes go to stock IAVL, in order,
// which gives the app hashes.
//
// The scout is not trusted. Its first state is a copy of IAVL's, and each later one is used only if a worker made the very
// same writes on the one before. From the first block at which they differ, the blocks are run one by one, as any node would.
package replay

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"log/slog"
	"reflect"
	"sync"

	"cosmossdk.io/log"
	"cosmossdk.io/store/iavl"
	"cosmossdk.io/store/metrics"
	"cosmossdk.io/store/rootmulti"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/server"
	"golang.org/x/sync/errgroup"
)

// App is Larkspur in memory, on stock IAVL.
type App struct {
	abci.Application
	chainID string
	workers int
	stores  *rootmulti.Store

	foreseen  <-chan *job // nil while blocks are run one by one
	stop      func()
	applied   *job // whose writes await Commit
	byWorkers int  // blocks, so far
	// mislead lets a test spoil the scout's guesses.
	mislead func(*abci.RequestFinalizeBlock) *abci.RequestFinalizeBlock
}

// A job is one block, which the scout and a worker both run.
type job struct {
	block      *abci.RequestFinalizeBlock
	rootBefore []byte
	before     state

	running      sync.WaitGroup
	guess, truth outcome
}

// New returns the application as it is before genesis.
func New(chainID string, workers int) (*App, error) {
	// Each tree has a database of its own, so that they can be written side by side.
	stores := newStores(func(key storetypes.StoreKey, _ storetypes.CommitKVStore) storetypes.CommitKVStore {
		const cachedNodes, noFastIndex = 1 << 20, true
		store, err := iavl.LoadStore(dbm.NewMemDB(), log.NewNopLogger(), key, storetypes.CommitID{}, cachedNodes, noFastIndex, metrics.NewNoOpMetrics())
		if err != nil {
			panic(err) // an empty database in memory cannot fail
		}
		return store
	})
	app, err := newLarkspur(chainID, stores, false)
	if err != nil {
		return nil, err
	}
	return &App{
		Application: server.NewCometABCIWrapper(app), chainID: chainID, workers: workers, stores: stores,
		mislead: func(block *abci.RequestFinalizeBlock) *abci.RequestFinalizeBlock { return block },
	}, nil
}

// Foresee starts on the blocks that follow the last one committed. Each comes with the app hash in its header.
func (a *App) Foresee(blocks iter.Seq2[*abci.RequestFinalizeBlock, []byte]) (stop func(), err error) {
	runners := make([]*runner, 1+a.workers)
	for i := range runners {
		if runners[i], err = newRunner(a.chainID, i == 0); err != nil {
			return nil, err
		}
	}
	guessed, err := copyState(a.stores)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	inOrder, unclaimed := make(chan *job, 4*a.workers), make(chan *job, 4*a.workers+1)
	var running sync.WaitGroup
	running.Go(func() {
		defer close(inOrder)
		defer close(unclaimed)
		for block, root := range blocks {
			j := &job{block: block, rootBefore: root, before: guessed.clone()}
			j.running.Add(2)
			select {
			case inOrder <- j:
				unclaimed <- j
			case <-ctx.Done():
				return
			}
			j.guess = runners[0].run(a.mislead(block), root, guessed)
			if j.running.Done(); j.guess.err != nil || ctx.Err() != nil {
				return
			}
		}
	})
	for _, worker := range runners[1:] {
		running.Go(func() {
			for j := range unclaimed {
				if ctx.Err() == nil {
					j.truth = worker.run(j.block, j.rootBefore, j.before)
				}
				j.running.Done()
			}
		})
	}
	a.foreseen, a.stop = inOrder, func() { cancel(); running.Wait(); a.foreseen = nil }
	return a.stop, nil
}

// FinalizeBlock takes a worker's outcome if it can, and otherwise runs the block.
func (a *App) FinalizeBlock(ctx context.Context, block *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	if a.applied = a.nextJob(block); a.applied == nil {
		return a.Application.FinalizeBlock(ctx, block)
	}
	a.byWorkers++
	truth := a.applied.truth
	err := eachTree(a.stores, func(name string, tree storetypes.CommitKVStore) {
		for _, w := range truth.writes[name] {
			if w.value == nil {
				tree.Delete(w.key)
			} else {
				tree.Set(w.key, w.value)
			}
		}
		tree.WorkingHash()
	})
	truth.results.AppHash = a.stores.WorkingHash()
	return truth.results, err
}

// nextJob returns nil unless a worker ran this block on the true state, and left the scout's next guess true as well.
func (a *App) nextJob(block *abci.RequestFinalizeBlock) *job {
	if a.foreseen == nil {
		return nil
	}
	if j := <-a.foreseen; j != nil {
		j.running.Wait()
		if bytes.Equal(j.block.Hash, block.Hash) && j.block.Height == block.Height && bytes.Equal(j.rootBefore, a.stores.LastCommitID().Hash) &&
			j.guess.err == nil && j.truth.err == nil && reflect.DeepEqual(j.guess.writes, j.truth.writes) {
			return j
		}
		slog.Warn("the replay's guess was wrong, so it goes on with one core", "height", block.Height, "scout", j.guess.err, "worker", j.truth.err)
	}
	a.stop()
	return nil
}

// Commit saves the block.
func (a *App) Commit(ctx context.Context, request *abci.RequestCommit) (*abci.ResponseCommit, error) {
	if a.applied == nil {
		return a.Application.Commit(ctx, request)
	}
	err := eachTree(a.stores, func(_ string, tree storetypes.CommitKVStore) { tree.Commit() })
	a.stores.SetCommitHeader(cmtproto.Header{Height: a.applied.block.Height, Time: a.applied.block.Time})
	a.stores.Commit() // it passes over the trees that have this version already
	return &abci.ResponseCommit{}, err
}

// eachTree calls do for all of them at once.
func eachTree(stores *rootmulti.Store, do func(name string, tree storetypes.CommitKVStore)) error {
	var group errgroup.Group
	for name, key := range stores.StoreKeysByName() {
		if tree := stores.GetCommitKVStore(key); tree.GetStoreType() == storetypes.StoreTypeIAVL {
			group.Go(func() (err error) {
				defer recoverAs(&err)
				do(name, tree)
				return nil
			})
		}
	}
	return group.Wait()
}

// recoverAs is deferred, since the SDK panics on a bad block, and a record is outside input.
func recoverAs(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the application panicked: %v", cause)
	}
}
