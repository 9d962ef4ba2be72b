package node_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	storetypes "cosmossdk.io/store/types"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/node"
	"example.org/changeover/node/fast"
	"example.org/changeover/node/internal/anchor"
	"example.org/changeover/x/changeover/types"
)

// Any transaction sets the module's version back, so the next block migrates it, as after a change of binaries at a halt-height.
func init() {
	chain := &larkspur.Variant{Add: func(app *larkspur.App, _ servertypes.AppOptions) (larkspur.Additions, error) {
		app.SetPostHandler(func(ctx sdk.Context, _ sdk.Tx, _, _ bool) (sdk.Context, error) {
			keys := app.CommitMultiStore().(interface {
				StoreKeysByName() map[string]storetypes.StoreKey
			}).StoreKeysByName()
			ctx.MultiStore().GetKVStore(keys[types.StoreKey]).Set([]byte{types.VersionKey}, sdk.Uint64ToBigEndian(types.ConsensusVersion-1))
			return ctx, nil
		})
		return larkspur.Additions{}, nil
	}}
	programs["migrating"] = func(root *cobra.Command) {
		node.AddCommands(root, "", daemon.Creator(chain), nil, node.Options{ChunkedStore: true, Replace: fast.Parts})
	}
}

// So does a node that was killed before it could note the upgrade.
func TestANodeThatHasLostItsAnchorStillKnowsOfAnUpgradeWithNoPlan(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	p.kind = "migrating"
	start(p)
	p.submit(payment(t, 1))
	migrated := p.awaitSaved(payment(t, 1)) + 1
	p.awaitReady(migrated + 1)
	p.kill()
	require.NoError(t, os.RemoveAll(p.path("config", "trust_anchor.json")))
	start(p)
	p.awaitAnchor()
	require.Equal(t, migrated, anchor.OfAnyChain(p.config).Upgraded)
}

// If the chain needed this node, the blocks that prove the snapshot would never come.
func TestANodeKeepsItsDataWhileTheOnlySnapshotCannotBeProven(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, victim := nodes[0], nodes[1]
	require.NoError(t, os.WriteFile(validator.path("config", "app.toml"), fmt.Appendf(nil, "halt-height = %d\n%s", snapshotEvery+1, unprunedIAVL), 0o600))
	servers := victim.config.StateSync.RPCServers
	victim.config.StateSync.RPCServers = nil
	start(nodes...)
	validator.awaitLog("completed state snapshot")
	validator.awaitLog("halt per configuration")
	victim.await("follow the chain", func() bool { return victim.status().Height > 1 })
	victim.stop()

	victim.config.StateSync.RPCServers = servers
	victim.trust(validator) // so it would not replay the chain
	victim.prepareToRestart()
	victim.flip("evidence.db/*.ldb")
	start(victim)
	victim.await("start", func() bool { return victim.status().Height > 1 || victim.logLines("data is damaged") != "" })
	time.Sleep(7 * time.Second) // it asks every 5 s
	require.Empty(t, victim.logLines("data is damaged"), "it has looked for damage that nobody could mend")
}

func TestANeededValidatorOnIAVLGetsAStateBeforeTheFirstSnapshotAfterAnUpgrade(t *testing.T) {
	loseStateAfterAnUpgrade(t, newNetwork(t, 2, 0), patience)
}

func TestANeededValidatorGetsAStateAfterAnUpgradeFromAPeerOnIAVL(t *testing.T) {
	nodes := newNetwork(t, 2, 0)
	nodes[0].useStore(node.StockStore)
	loseStateAfterAnUpgrade(t, nodes, 30*time.Second)
}

func loseStateAfterAnUpgrade(t *testing.T, nodes []*process, limit time.Duration) {
	witness, victim := nodes[0], nodes[1]
	witness.kind, victim.kind = "version-1", "version-1"
	victim.useStore(node.StockStore)
	start(nodes...)
	witness.awaitLog("completed state snapshot")
	witness.submit(payment(t, 50))
	for _, p := range nodes {
		p.awaitLog(`UPGRADE \"v2\" NEEDED`)
	}
	halted := witness.status().Height
	for _, p := range nodes {
		p.stop()
		p.kind, p.snapshotEvery = "version-2", 1000*snapshotEvery
	}
	start(nodes...)
	victim.awaitReady(halted + 5)
	earlier := must(filepath.Glob(witness.path("data", "snapshots", "[0-9]*")))
	victim.kill()
	for _, path := range must(filepath.Glob(victim.path("data", "*.db"))) {
		require.NoError(t, os.RemoveAll(path))
	}
	stalled := witness.status().Height
	start(victim)
	require.Eventually(t, func() bool { return witness.status().Height > stalled+3 }, limit, 50*time.Millisecond, "the chain stays stalled")
	require.Subset(t, must(filepath.Glob(witness.path("data", "snapshots", "[0-9]*"))), earlier)
}

func TestAJoinerDoesNotWaitForAPlanThatWasReplaced(t *testing.T) { joinAfterAReplacedPlan(t, false) }

func TestAJoinerDoesNotWaitForThePlanOfTheNextUpgrade(t *testing.T) { joinAfterAReplacedPlan(t, true) }

func joinAfterAReplacedPlan(t *testing.T, nextIsPlanned bool) {
	nodes := newNetwork(t, 1, 1)
	validator, joiner := nodes[0], nodes[1]
	validator.useStore(node.StockStore)
	validator.kind = "version-1"
	start(validator)
	validator.submit(payment(t, 52))
	validator.awaitReady(validator.awaitSaved(payment(t, 52)) + 2*snapshotEvery)
	validator.stop()
	validator.snapshotEvery = 1000 * snapshotEvery
	start(validator)
	halted := validator.upgrade(func(int64) {})
	if nextIsPlanned {
		validator.save(payment(t, 53))
	}
	joiner.joinByAnEarlierSnapshot(validator, halted)
}

func TestAJoinerThatIsToKeepHistoryGivesUpASnapshotFromBeforeTheUpgrade(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, joiner := nodes[0], nodes[1]
	require.NoError(t, os.WriteFile(joiner.path("config", "app.toml"), []byte(unprunedIAVL), 0o600))
	joiner.joinByAnEarlierSnapshot(validator, validator.upgradeWithNoLaterSnapshot())
}

// joinByAnEarlierSnapshot has the validator make later ones only once the node has failed to go on from that.
func (p *process) joinByAnEarlierSnapshot(validator *process, halted int64) {
	p.kind = "version-2"
	p.trust(validator)
	start(p)
	p.awaitLog("no peer offers another yet")
	validator.stop()
	validator.snapshotEvery = 0
	start(validator)
	p.awaitReady(halted + 1)
}

// The two never run together after the upgrade until the damage, so its block is the last.
func TestANeededValidatorThatHasExecutedAnUpgradesBlockRepairsItself(t *testing.T) {
	const stuck = "this binary needs a state of height"
	nodes := newNetwork(t, 2, 0)
	if knownbug.Open(t, "B170", "(?s)the chain stays stalled.*"+stuck) {
		return
	}
	witness, victim := nodes[0], nodes[1]
	witness.kind, victim.kind = "version-1", "version-1"
	start(nodes...)
	victim.awaitAnchor()
	witness.submit(payment(t, 50))
	for _, p := range nodes {
		p.awaitLog(`UPGRADE \"v2\" NEEDED`)
	}
	for _, p := range nodes {
		p.stop()
		p.kind = "version-2"
	}
	var plan upgradetypes.Plan
	require.NoError(t, json.Unmarshal(must(os.ReadFile(victim.path("data", upgradetypes.UpgradeInfoFilename))), &plan))
	upgrade := plan.Height
	start(victim)
	victim.await("execute the upgrade's block", func() bool {
		return victim.status().Height == upgrade && anchor.OfAnyChain(victim.config).Upgraded == upgrade
	})
	victim.stop()
	for _, path := range must(filepath.Glob(victim.path("data", "state.db", "MANIFEST-*"))) {
		require.NoError(t, os.Remove(path))
	}
	start(witness)
	witness.await("execute the upgrade's block", func() bool { return witness.status().Height == upgrade })

	start(victim)
	resumed := func() bool { return witness.status().Height > upgrade }
	victim.await("vote, or say why it cannot", func() bool { return resumed() || victim.logLines(stuck) != "" })
	require.Eventually(t, resumed, 5*time.Second, 50*time.Millisecond, "the chain stays stalled")
}
