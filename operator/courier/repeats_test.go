package courier

import (
	"context"
	"encoding/base64"
	"fmt"
	"sync"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/testing/knownbug"
)

func TestWorkIsSignedOnceWhileItsChainIsHalted(t *testing.T) {
	t.Parallel()
	chain := ibcclienttest.Start(t, "alder-1")
	var signed sync.Map
	endpoint := inFrontOf(t, chain.RPC, func(q *question) any {
		if q.Method == "broadcast_tx_sync" {
			signed.Store(q.Params["tx"], true)
		}
		return nil
	})
	h, err := dial(endpoints(t, chain.ID(), fundedKey, endpoint), func(a *ibcclient.Account) ibcclient.Submitter { return a })
	require.NoError(t, err)
	chain.WaitBlocks(2)
	chain.Halt()
	for before, height := int64(-1), int64(0); height != before; {
		time.Sleep(2 * time.Second)
		before = height
		height, err = chain.Height(t.Context())
		require.NoError(t, err)
	}
	for range 3 {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		_, err = h.sender.Submit(ctx, &banktypes.MsgSend{FromAddress: h.sender.Address(), ToAddress: h.sender.Address(), Amount: sdk.NewCoins(sdk.NewInt64Coin(ibcclienttest.Denom, 1))})
		cancel()
		require.Error(t, err)
	}
	count := 0
	for range signed.Range {
		count++
	}
	require.Equal(t, 1, count, "transactions that the next block would charge for")
}

func TestASpareThatLagsALittleDoesNotHaveAHeaderPaidForAgain(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	p.B.KeepAllStates()
	p.A.SwapValidators()
	p.A.WaitBlocks(3)
	cfg := plainConfig(t, p, fundedKey)
	cfg.Links[0].RPC = []string{p.B.RPC, stuckAt(t, p.B.RPC, p.B.WaitBlocks(2)-1)}
	k, visit := updaterOf(t, cfg)
	for _, endpoint := range []int{0, 0, 1, 0, 1} {
		k.giveTurnTo(t, endpoint)
		k.read = time.Time{}
		require.Zero(t, visit())
	}
	account, err := authtypes.NewQueryClient(p.B).AccountInfo(t.Context(), &authtypes.QueryAccountInfoRequest{Address: addressOf(fundedKey)})
	require.NoError(t, err)
	require.EqualValues(t, 1, account.Info.Sequence, "updates paid for")
}

func TestTwoCouriersCannotShareASpendingFile(t *testing.T) {
	t.Parallel()
	cfg := rescueConfig(t, ibcclienttest.StartPair(t, ibcclient.ClientOptions{}), fundedKey)
	_, stop := start(t, cfg)
	_, err := New(cfg, Options{})
	require.ErrorContains(t, err, "another courier is using "+cfg.SpendingFile)
	stop()
	start(t, cfg)
}

func TestOneEndpointCannotOverstateWhatAHeaderCosts(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "C32", "it paid on one endpoint's word") {
		return
	}
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	dear, err := (&txtypes.SimulateResponse{GasInfo: &sdk.GasInfo{GasUsed: headerGas}, Result: &sdk.Result{}}).Marshal()
	require.NoError(t, err)
	cfg := plainConfig(t, p, fundedKey)
	cfg.Links[0].RPC = []string{inFrontOf(t, p.B.RPC, func(q *question) any {
		if q.Params["path"] == "/cosmos.tx.v1beta1.Service/Simulate" {
			return queryResult(dear)
		}
		return nil
	}), p.B.RPC, p.B.RPC}
	p.A.SwapValidators()
	p.A.WaitBlocks(3)
	_, visit := updaterOf(t, cfg)
	require.Zero(t, visit())
	var gas int64
	require.Eventually(t, func() bool { gas, _ = paidBy(t, p.B, fundedKey); return gas > 0 }, ibcclienttest.Patience, tick)
	require.Less(t, gas, int64(headerGas), "it paid on one endpoint's word")
}

// The rival's transaction comes between the simulation of the courier's batch and its broadcast.
func TestAMessageThatARivalTakesFromASlowCourierIsPaidForOnce(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "C78", "both paid for one message") {
		return
	}
	const packets = 4
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	transfer(t, p.A.NewAccount(), channel.A, packets, time.Hour)
	rival, cfg := p.B.NewAccount(), rescueConfig(t, p, fundedKey)
	var once sync.Once
	cfg.Links[0].RPC = []string{inFrontOf(t, p.B.RPC, func(q *question) any {
		raw, _ := base64.StdEncoding.DecodeString(fmt.Sprint(q.Params["tx"]))
		if tx, err := p.B.App.TxDecode(raw); err == nil && len(tx.GetMsgs()) > 2 {
			once.Do(func() {
				update, packet := tx.GetMsgs()[0].(*clienttypes.MsgUpdateClient), tx.GetMsgs()[1].(*channeltypes.MsgRecvPacket)
				update.Signer, packet.Signer = rival.Address(), rival.Address()
				_, err := rival.Submit(t.Context(), update, packet)
				assert.NoError(t, err)
			})
		}
		return nil
	})}
	start(t, cfg)
	p.A.WaitCleared(channel.A)
	p.B.WaitBlocks(5) // for the index
	_, paid := paidBy(t, p.B, fundedKey)
	require.Equal(t, packets-1, paid, "both paid for one message")
}
