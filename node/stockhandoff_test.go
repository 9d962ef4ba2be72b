package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/spf13/cast"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/internal/testing/knownbug"
	adopted "example.org/changeover/x/changeover/daemon"
	"example.org/changeover/x/changeover/types"
)

const (
	// pausingStockDaemon is a sendingDaemon that makes the file heldAtSwap in the block that swaps the sets, and waits until that is removed.
	pausingStockDaemon = "pausing-stock"
	heldAtSwap         = "held-at-swap"
)

func init() {
	chain := &larkspur.Variant{Add: func(app *larkspur.App, options servertypes.AppOptions) (larkspur.Additions, error) {
		hold, held := filepath.Join(cast.ToString(options.Get(flags.FlagHome)), heldAtSwap), false
		app.SetPrecommiter(func(ctx sdk.Context) {
			keys := app.CommitMultiStore().(interface {
				StoreKeysByName() map[string]storetypes.StoreKey
			}).StoreKeysByName()
			var first types.Changeover
			if err := first.Unmarshal(ctx.MultiStore().GetKVStore(keys[types.StoreKey]).Get(types.ChangeoverKey(1))); err != nil || held || !first.Phase.Swapped() {
				return
			}
			for held = os.WriteFile(hold, nil, 0o600) == nil; exists(hold); {
				time.Sleep(10 * time.Millisecond)
			}
		})
		return larkspur.Additions{}, nil
	}}
	programs[pausingStockDaemon] = func(root *cobra.Command) {
		root.AddCommand(adopted.StartCommand(daemon.Creator(chain), "", server.StartCmdOptions{}))
	}
}

// duringTheSwap does something while a pausingStockDaemon waits, and then lets it go on.
func (p *process) duringTheSwap(do func()) (handoff int64) {
	p.t.Helper()
	p.await("swap the sets", func() bool { return exists(p.path(heldAtSwap)) })
	do()
	require.NoError(p.t, os.Remove(p.path(heldAtSwap)))
	p.kind = sendingDaemon // and so it may stop as the SDK's start does
	p.await("commit the swap", func() bool { return p.changeoverStatus().Changeover.Phase.Swapped() })
	return p.changeoverStatus().Changeover.HandoffHeight
}

// The old set signs nothing after that block. If its disks were then lost, no node could go on from it, nor make another.
func TestStockValidatorsDoNotCommitTheHandoffBlockWhileNoNewNodeHasIt(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	if knownbug.Open(t, "U47", "the handoff block is on the old disk alone") {
		return
	}
	old, heir := nodes[0], nodes[1]
	beginWithAPlan(t, nodes, 1, []types.ListedValidator{heir.listing(10)}, types.Rules{})
	old.kind, heir.kind = pausingStockDaemon, sendingDaemon
	old.config.Consensus.TimeoutCommit = 500 * time.Millisecond // or on a busy host it outruns the heir, and the gate rightly stays shut
	start(nodes...)
	handoff := old.duringTheSwap(heir.kill)

	require.Never(t, func() bool { return old.height() >= handoff }, patience/2, 50*time.Millisecond, "the handoff block is on the old disk alone")
}
