package node_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/fast/tree"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/standard/nodehooks"
	"example.org/changeover/node"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/statesync/swarm"
)

// noSnapshots offers none, like any node on stock IAVL with the SDK's default snapshot-interval of 0.
type noSnapshots struct{ abci.Application }

func (noSnapshots) ListSnapshots(context.Context, *abci.RequestListSnapshots) (*abci.ResponseListSnapshots, error) {
	return &abci.ResponseListSnapshots{}, nil
}

func init() {
	withoutSnapshots := func(app abci.Application) abci.Application { return noSnapshots{app} }
	daemons["no-snapshots"] = nodehooks.Hooks{WrapApp: withoutSnapshots}
	daemons["only-manifests"] = nodehooks.Hooks{WrapApp: withoutSnapshots, WrapSwarm: func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, swarm.PathChunks) || strings.HasPrefix(r.URL.Path, swarm.PathChangesets) {
				http.NotFound(w, r)
			} else {
				honest.ServeHTTP(w, r)
			}
		})
	}}
}

// One peer truthfully says that it has pruned the next block, and has no state to give. Another has the block, and may be late.
func TestANodeKeepsItsStateUntilAnotherIsToBeHad(t *testing.T) {
	for name, late := range map[string]time.Duration{"the peer with the block is there": 0, "it is 20 s late": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			nodes := newNetwork(t, 1, 2)
			validator, keeper, sleeper := nodes[0], nodes[1], nodes[2]
			for _, p := range nodes {
				p.kind, p.keepBlocks = "no-snapshots", 1
				p.useStore(node.StockStore)
			}
			validator.config.Consensus.TimeoutCommit *= 6
			prunedTo := func(p *process, height int64) {
				p.await("prune", func() bool {
					status, err := p.Status(t.Context())
					return err == nil && status.SyncInfo.EarliestBlockHeight > height
				})
			}
			start(nodes...)
			prunedTo(keeper, 2)
			keeper.stop()
			keeper.keepBlocks = 0
			start(keeper)
			keeper.awaitReady(validator.status().Height)
			sleeper.awaitReady(validator.status().Height)
			sleeper.stop()
			left := validator.status().Height
			prunedTo(validator, left+1)
			keeper.awaitReady(validator.status().Height)

			require.NoError(t, os.Remove(sleeper.path("log")))
			if late > 0 {
				keeper.stop()
				start(sleeper)
				time.Sleep(late)
				validator.stop() // so that the keeper is not left behind in its turn
				start(keeper)
			} else {
				start(sleeper)
				validator.stop()
			}
			sleeper.await("go on from its blocks", func() bool { return sleeper.status().Height > left+5 })
		})
	}
}

// The state that it was given is true, and the node dies before it has made that its own. By the time that it is back, nobody offers one.
func TestANodeTakesBackTheStateThatItGaveUpForASnapshot(t *testing.T) {
	for name, c := range map[string]struct {
		store     node.StoreKind
		importing bool
		joined    bool // and so has state sync turned on, with which an empty node looks for ever
		unmarked  bool // as 0.1.0 leaves it
	}{
		"chunked":                   {store: node.ChunkedStore, importing: true},
		"chunked, and still in use": {store: node.ChunkedStore},
		"iavl":                      {store: node.StockStore, importing: true},
		"iavl, with state sync on":  {store: node.StockStore, importing: true, joined: true},
		"iavl, in the first format": {store: node.StockStore, importing: true, unmarked: true},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := newNetwork(t, 1, 1)
			validator, sleeper := nodes[0], nodes[1]
			validator.kind = "no-snapshots"
			validator.useStore(node.StockStore)
			sleeper.useStore(c.store)
			start(nodes...)
			sleeper.awaitReady(5)
			sleeper.awaitAnchor()
			left := sleeper.stopAndTellHeight()

			data := datadir.New(sleeper.path("data"), nil)
			if c.unmarked {
				require.NoError(t, errors.Join(os.Remove(data.Path("format.json")), os.Remove(data.Path(datadir.Results, "format.json"))))
			}
			require.NoError(t, data.GiveUp(left))
			if c.importing {
				require.NoError(t, data.SetStoreAside())
			}
			if c.joined {
				sleeper.trust(validator)
			}
			require.NoError(t, os.Remove(sleeper.path("log")))
			start(sleeper)
			sleeper.awaitReady(validator.status().Height)
			require.Empty(t, sleeper.logLines("Starting from genesis", "damaged"))
			require.FileExists(t, data.Path(datadir.Results, "format.json"), "what is taken back is migrated")
		})
	}
}

// stopAndTellHeight returns that of CometBFT's state.
func (p *process) stopAndTellHeight() int64 {
	p.stop()
	db, err := dbm.NewGoLevelDB("state", p.path("data"))
	require.NoError(p.t, err)
	state, err := sm.NewStore(db, sm.StoreOptions{}).Load()
	require.NoError(p.t, errors.Join(err, db.Close()))
	return state.LastBlockHeight
}

// leaveBehind stops the sleeper until the validator has pruned its next block and changeset, and returns the sleeper's height.
func leaveBehind(validator, sleeper *process) (left int64) {
	validator.keepBlocks, sleeper.keepBlocks = 1, 1
	settings := "[changeover]\nstore = 'chunked'\nswarm-port = 0\ncheckpoint-interval = 5\nkeep-changesets = '1ms'\nhold-blocks = '1ms'\n"
	pruning := "pruning = 'custom'\npruning-keep-recent = '40'\npruning-interval = '10'\n"
	require.NoError(validator.t, os.WriteFile(validator.path("config", "app.toml"), []byte(pruning+settings), 0o600))
	validator.config.Consensus.TimeoutCommit *= 3
	start(validator, sleeper)
	sleeper.awaitReady(3)
	sleeper.awaitAnchor()
	left = sleeper.stopAndTellHeight()
	validator.awaitReady(left + 60)
	validator.await("prune what the sleeper needs", func() bool {
		status, err := validator.Status(validator.t.Context())
		return err == nil && status.SyncInfo.EarliestBlockHeight > left+2
	})
	require.NoError(sleeper.t, os.Remove(sleeper.path("log")))
	return left
}

func TestANodeKeepsItsStateFromAPeerThatGivesAManifestAndNoChunks(t *testing.T) {
	for name, killed := range map[string]bool{"it gives up": false, "it is killed": true} {
		t.Run(name, func(t *testing.T) {
			nodes := newNetwork(t, 1, 1)
			validator, sleeper := nodes[0], nodes[1]
			validator.kind = "only-manifests"
			left := leaveBehind(validator, sleeper)

			start(sleeper)
			sleeper.awaitLog("Fetching a checkpoint")
			require.NoDirExists(t, sleeper.path("data", "set-aside", datadir.Blocks))
			if killed {
				sleeper.kill()
			}
			validator.kill() // or each of the sleeper's attempts would be long
			if killed {
				start(sleeper)
			}
			sleeper.await("go back to its state", func() bool {
				status := sleeper.status()
				return status.Stage == nodestatus.CatchingUp && status.Height >= left
			})
			sleeper.requireServes(left - 1)
			block, err := sleeper.Block(t.Context(), &left)
			require.NoError(t, err)
			require.Equal(t, left, block.Block.Height)
			require.Empty(t, sleeper.logLines("Starting from genesis", "damaged"))

			// Alone, it may have no quorum's word for the last block's results, and then keeps them without serving them.
			sleeper.stop()
			db, err := dbm.NewGoLevelDB("state", sleeper.path("data"))
			require.NoError(t, err)
			_, err = sm.NewStore(db, sm.StoreOptions{}).LoadFinalizeBlockResponse(left)
			require.NoError(t, errors.Join(err, db.Close()))
		})
	}
}

// It keeps 362,880 versions, but is nobody's wish for an archive without a gap.
func TestANodeWithTheDefaultPruningRejoinsAndKeepsItsOldVersions(t *testing.T) {
	for store, folder := range map[node.StoreKind]string{node.ChunkedStore: datadir.Chunked, node.StockStore: datadir.Application} {
		t.Run(string(store), func(t *testing.T) {
			nodes := newNetwork(t, 1, 1)
			validator, sleeper := nodes[0], nodes[1]
			sleeper.useStore(store)
			left := leaveBehind(validator, sleeper)
			validator.stop() // to hold what the sleeper is fetching from now on
			validator.useStore(node.ChunkedStore)
			start(validator, sleeper)
			sleeper.awaitReady(left + 60)
			sleeper.await("delete what was set aside", func() bool {
				_, err := os.Stat(sleeper.path("data", "set-aside"))
				return os.IsNotExist(err)
			})
			sleeper.stop()

			kept, err := filepath.Glob(sleeper.path("data", datadir.History, "*", folder))
			require.NoError(t, err)
			require.NotEmpty(t, kept)
			if store == node.ChunkedStore {
				db, err := tree.Open(kept[0], tree.Options{})
				require.NoError(t, err)
				_, err = db.View(2)
				require.NoError(t, errors.Join(err, db.Close()))
			}
		})
	}
}

// Its store is sound, and may be the last that is, if the peer does not come back.
func TestADamagedNodeKeepsItsStateFromAPeerThatGivesAManifestAndNoChunks(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, victim := nodes[0], nodes[1]
	validator.kind = "only-manifests"
	pruning := "pruning = 'custom'\npruning-keep-recent = '40'\npruning-interval = '10'\n[changeover]\nstore = 'chunked'\nswarm-port = 0\n"
	require.NoError(t, os.WriteFile(victim.path("config", "app.toml"), []byte(pruning), 0o600))
	start(nodes...)
	victim.awaitReady(5)
	victim.awaitAnchor()
	left := victim.stopAndTellHeight()
	validator.awaitReady(left + 2*snapshotEvery)
	require.NoError(t, os.RemoveAll(victim.path("data", datadir.Blocks)))
	start(victim)
	victim.awaitLog("Fetching a checkpoint")
	victim.kill()

	require.DirExists(t, victim.path("data", "set-aside", datadir.Chunked))
	db, err := tree.Open(victim.path("data", "set-aside", datadir.Chunked), tree.Options{})
	require.NoError(t, err)
	_, err = db.View(left)
	require.NoError(t, errors.Join(err, db.Close()))
}
