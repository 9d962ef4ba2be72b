package node_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	"example.org/changeover/internal/nodehooks"
	"example.org/changeover/node"
	"example.org/changeover/node/internal/disk"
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

// The snapshot is true, and the node dies as it imports it. By the time that it is back, nobody offers one.
func TestANodeTakesBackTheStateThatItGaveUpForASnapshot(t *testing.T) {
	onBothStores(t, func(t *testing.T, store node.StoreKind) {
		nodes := newNetwork(t, 1, 1)
		validator, sleeper := nodes[0], nodes[1]
		validator.kind = "no-snapshots"
		validator.useStore(node.StockStore)
		sleeper.useStore(store)
		start(nodes...)
		sleeper.awaitReady(5)
		sleeper.awaitAnchor()
		left := sleeper.status().Height
		sleeper.stop()

		data := disk.New(sleeper.path("data"), nil)
		require.NoError(t, errors.Join(data.NoteSound(left), data.MarkUnusable(), data.Clear(), data.SetStoreAside()))
		require.NoError(t, os.Remove(sleeper.path("log")))
		start(sleeper)
		sleeper.awaitReady(validator.status().Height)
		require.Empty(t, sleeper.logLines("Starting from genesis", "damaged"))
	})
}

func TestANodeKeepsItsStateFromAPeerThatGivesAManifestAndNoChunks(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	if knownbug.Open(t, "T16") {
		return
	}
	validator, sleeper := nodes[0], nodes[1]
	validator.kind, validator.keepBlocks, sleeper.keepBlocks = "only-manifests", 1, 1
	settings := "[changeover]\nstore = 'chunked'\nswarm-port = 0\ncheckpoint-interval = 5\nkeep-changesets = '1ms'\nhold-blocks = '1ms'\n"
	pruning := "pruning = 'custom'\npruning-keep-recent = '10'\npruning-interval = '10'\n"
	require.NoError(t, os.WriteFile(validator.path("config", "app.toml"), []byte(pruning+settings), 0o600))
	start(nodes...)
	sleeper.awaitReady(3)
	sleeper.awaitAnchor()
	sleeper.stop()
	left := validator.status().Height
	validator.await("prune what the sleeper needs", func() bool {
		status, err := validator.Status(t.Context())
		return err == nil && status.SyncInfo.EarliestBlockHeight > left+1
	})

	start(sleeper)
	sleeper.await("look for a state", func() bool { return sleeper.logLines("Fetching a checkpoint", "Cannot skip ahead") != "" })
	require.NoDirExists(t, sleeper.path("data", "set-aside", disk.Blocks))
}
