package courier

import (
	"context"
	"strconv"
	"testing"
	"time"

	icacontroller "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/controller/types"
	icatypes "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/wait"
)

// Another relayer keeps the client ahead of the courier's only endpoint, and misses a packet, and an ordered one that has expired.
func TestAPacketIsRescuedThroughAnEndpointThatTrailsABusyClient(t *testing.T) {
	t.Parallel()
	const lag = 30 // blocks
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	p.A.KeepAllStates()
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	alice := p.A.NewAccount()
	transfer(t, alice, channel.A, 1, time.Hour)
	ordered, err := p.Link.OpenInterchainAccount(t.Context(), alice)
	require.NoError(t, err)
	_, err = alice.Submit(t.Context(), icacontroller.NewMsgSendTx(alice.Address(), p.Link.A.ConnectionID, uint64(time.Millisecond),
		icatypes.InterchainAccountPacketData{Type: icatypes.EXECUTE_TX, Data: []byte{1}}))
	require.NoError(t, err)
	defer inBackground(t.Context(), func(ctx context.Context) {
		for wait.Sleep(ctx, tick) {
			_ = p.Link.ToB().UpdateClient(ctx)
		}
	})()
	p.A.WaitBlocks(lag)

	cfg := rescueConfig(t, p, fundedKey)
	cfg.Chain.RPC = []string{inFrontOf(t, p.A.RPC, func(q *question) any {
		height, _ := p.A.Height(t.Context())
		q.asOf(height - lag)
		return nil
	})}
	start(t, cfg)
	require.Eventually(t, func() bool { return p.B.Balance(alice.Address(), ibcclienttest.Voucher(channel.B)) == 1 }, ibcclienttest.Patience, tick)
	p.A.WaitCleared(ordered.A)
}

// asOf makes a question about the newest block one about another.
func (q *question) asOf(height int64) {
	if newest := q.Params["height"] == nil || q.Params["height"] == "0"; newest && (q.Method == "header" || q.Method == "commit" || q.Method == "abci_query") {
		q.Params["height"] = strconv.FormatInt(height, 10)
	}
}
