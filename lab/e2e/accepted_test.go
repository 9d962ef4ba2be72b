//go:build e2e && slow

package e2e

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/mempool"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
)

// For three seconds the old nodes hear only each other, and then they are gone with all that they hold.
const cutOffAndKilled = `
chain = { state = "1MB", accounts = 100, block_time = "500ms" }
hub = { validators = 4, churn = "0s" }
links.chains = 0
load = { rate = 10, before = "2s", after = "30s" }
faults = [
	{ at = "handoff+2blocks", do = "partition", who = "old:all" },
	{ at = "handoff+5s", do = "kill", who = "old:all" },
]`

// The rehearsal's own load resends what two blocks have left out, so its audit cannot see such a loss.
// This wallet pays through an old node, and never sends again what that has accepted.
func TestNoFaultOfTheOldSetLosesAnAcceptedPayment(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse(cutOffAndKilled)
	require.NoError(t, err)
	n, err := rehearsal.Prepare(t.Context(), s, rehearsal.Options{Out: outDir(t), BinDir: binDir, Progress: t.Output()})
	require.NoError(t, err)
	ctx, ended := n.Context(), make(chan error, 1)
	go func() { ended <- n.Run(func() error { return nil }) }()
	defer func() { require.NoError(t, <-ended) }()

	chain, err := ibcclient.Dial(n.Layout.Chain.ID, n.Layout.Chain.Gateway.RPC)
	require.NoError(t, err)
	_, key, err := n.Layout.Guest(n.Layout.Chain)
	require.NoError(t, err)
	self := layout.Address(key)
	account := func() *authtypes.BaseAccount {
		for {
			if answer, err := authtypes.NewQueryClient(chain).AccountInfo(ctx, &authtypes.QueryAccountInfoRequest{Address: self.String()}); err == nil {
				return answer.Info
			}
			require.True(t, wait.Sleep(ctx, 100*time.Millisecond), "the run ended, and an accepted payment was never saved")
		}
	}
	number, old := account().AccountNumber, n.Layout.Role(layout.OldNode)[0]
	node, err := rpchttp.New("http://"+old.RPC, "/websocket")
	require.NoError(t, err)

	var accepted uint64
	for fee := sdk.NewCoins(sdk.NewInt64Coin(n.Layout.Chain.Denom, 100_000)); n.Fleet.Running(old) && wait.Sleep(ctx, 100*time.Millisecond); {
		if accepts(ctx, node, larkspurtest.SignedTx(t, key, number, accepted, fee, banktypes.NewMsgSend(self, self, fee))) {
			accepted++
		}
	}
	require.Greater(t, accepted, uint64(20))
	for account().Sequence < accepted {
		require.True(t, wait.Sleep(ctx, 100*time.Millisecond), "the run ended, and an accepted payment was never saved")
	}
}

// accepts takes word that the node has a transaction already for a yes, as wallets do.
func accepts(ctx context.Context, node *rpchttp.HTTP, tx []byte) bool {
	answer, err := node.BroadcastTxSync(ctx, tx)
	if err != nil {
		return strings.Contains(err.Error(), mempool.ErrTxInCache.Error())
	}
	return answer.Code == 0
}
