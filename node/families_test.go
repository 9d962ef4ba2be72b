//go:build slow

package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	dbm "github.com/cometbft/cometbft-db"
	cmtstore "github.com/cometbft/cometbft/store"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/releases"
)

func TestANetworkUpgradesToSDK54WithAPlanPendingAndChangesHands(t *testing.T) { upgradeTo(t, "sdk54") }
func TestANetworkUpgradesToSDK55WithAPlanPendingAndChangesHands(t *testing.T) { upgradeTo(t, "sdk55") }

// upgradeTo needs "make sdk54" or "make sdk55".
func upgradeTo(t *testing.T, family string) {
	program := must(filepath.Abs(filepath.Join("..", "bin", family, "larkspurd")))
	t.Run("from this version", upgradePath{name: family, to: program}.takeWithAPlanPending)
	t.Run("from the last release", upgradePath{name: family, from: releases.Second.Daemon(t), to: program, shedAfter: 10 * time.Second}.takeWithAPlanPending)
}

// Two equal validators sign every block, and CometBFT's two rules each take another's time for it.
func TestANodeThatMissedTheBlockOfTheUpgradeToSDK54GoesOn(t *testing.T) {
	t.Run("by block sync", func(t *testing.T) { missTheUpgradeToSDK54(t, newNetwork(t, 2, 1)) })
	t.Run("in consensus", func(t *testing.T) { missTheUpgradeToSDK54(t, newNetwork(t, 2, 0)) })
}

func missTheUpgradeToSDK54(t *testing.T, nodes []*process) {
	witness, late := nodes[0], nodes[len(nodes)-1]
	voteQuickly(t, nodes)
	for _, p := range nodes {
		p.config.Consensus.TimeoutCommit = 500 * time.Millisecond
	}
	start(nodes...)
	witness.awaitReady(2)
	plan := upgradetypes.Plan{Name: "sdk54", Height: witness.status().Height + 50}
	witness.pass(1, 0, &upgradetypes.MsgSoftwareUpgrade{Authority: authtypes.NewModuleAddress(govtypes.ModuleName).String(), Plan: plan})
	for _, p := range nodes {
		p.awaitLog(`UPGRADE \"sdk54\" NEEDED`)
	}
	for _, p := range nodes {
		p.kill()
		p.program = must(filepath.Abs(filepath.Join("..", "bin", plan.Name, "larkspurd")))
	}
	// It is left as if it had been killed a moment sooner.
	blocks := cmtstore.NewBlockStore(must(dbm.NewGoLevelDB("blockstore", late.config.DBDir())))
	require.Equal(t, plan.Height, blocks.Height())
	require.NoError(t, blocks.DeleteLatestBlock())
	require.NoError(t, blocks.Close())
	require.NoError(t, os.RemoveAll(filepath.Dir(late.config.Consensus.WalFile())))

	start(nodes...)
	late.await("pass the upgrade", func() bool {
		require.Empty(t, late.logLines("invalid block time"), "it refuses that block for its time")
		return late.status().Height > plan.Height
	})
}
