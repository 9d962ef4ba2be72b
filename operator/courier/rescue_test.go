package courier

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	distribution "github.com/cosmos/cosmos-sdk/x/distribution/types"
	"github.com/cosmos/gogoproto/proto"
	icacontroller "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/controller/types"
	icatypes "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

func addressOf(key int) string {
	return sdk.AccAddress(ibcclienttest.Key(key).PubKey().Address()).String()
}

func rescueConfig(t *testing.T, p *ibcclienttest.Pair, key int) Config {
	cfg := plainConfig(t, p, key)
	cfg.RescueAfter, cfg.SpendingFile = Duration(time.Second), filepath.Join(t.TempDir(), "spending.json")
	return cfg
}

func transfer(t *testing.T, from *ibcclient.Account, over ibcclient.ChannelEnd, count int, timeout time.Duration) {
	t.Helper()
	_, err := from.Submit(t.Context(), slices.Repeat([]sdk.Msg{ibcclienttest.Transfer(over, from.Address(), from.Address(), timeout)}, count)...)
	require.NoError(t, err)
}

// command sends one packet on an ordered channel, which has the owner's interchain account do a cheap thing so many times.
func command(t *testing.T, p *ibcclienttest.Pair, owner *ibcclient.Account, times int) {
	t.Helper()
	account, err := icacontroller.NewQueryClient(p.A).InterchainAccount(t.Context(),
		&icacontroller.QueryInterchainAccountRequest{Owner: owner.Address(), ConnectionId: p.Link.A.ConnectionID})
	require.NoError(t, err)
	msg := &distribution.MsgSetWithdrawAddress{DelegatorAddress: account.Address, WithdrawAddress: owner.Address()}
	data, err := icatypes.SerializeCosmosTx(p.A.App.AppCodec(), slices.Repeat([]proto.Message{msg}, times), icatypes.EncodingProtobuf)
	require.NoError(t, err)
	_, err = owner.Submit(t.Context(), icacontroller.NewMsgSendTx(owner.Address(), p.Link.A.ConnectionID, uint64(time.Hour),
		icatypes.InterchainAccountPacketData{Type: icatypes.EXECUTE_TX, Data: data}))
	require.NoError(t, err)
}

// paidBy is what the chain's own blocks say that a key has paid for: gas, and packet messages.
func paidBy(t *testing.T, chain *ibcclienttest.Chain, key int) (gas int64, packetMsgs int) {
	found, err := ibcclient.Call(t.Context(), chain.Chain, func(ctx context.Context, rpc *rpchttp.HTTP) (*coretypes.ResultTxSearch, error) {
		return rpc.TxSearch(ctx, fmt.Sprintf("tx.acc_seq CONTAINS '%s'", addressOf(key)), false, nil, new(100), "asc")
	})
	require.NoError(t, err)
	require.Len(t, found.Txs, found.TotalCount)
	for _, result := range found.Txs {
		tx, err := chain.App.TxDecode(result.Tx)
		require.NoError(t, err)
		gas += result.TxResult.GasWanted
		packetMsgs += len(slices.DeleteFunc(tx.GetMsgs(), func(msg sdk.Msg) bool { return sdk.MsgTypeURL(msg) == "/ibc.core.client.v1.MsgUpdateClient" }))
	}
	return gas, packetMsgs
}

func TestWithNoRelayerCouriersSettleEverythingAndPayForItOnce(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	alice, bob := p.A.NewAccount(), p.B.NewAccount()
	unordered, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	ordered, err := p.Link.OpenInterchainAccount(t.Context(), alice)
	require.NoError(t, err)
	v2 := ibcclient.Link{A: ibcclient.End{Chain: p.A.Chain, Sender: alice}, B: ibcclient.End{Chain: p.B.Chain, Sender: bob}}
	require.NoError(t, v2.Pair(t.Context(), ibcclient.ClientOptions{}))

	transfer(t, alice, unordered.A, 10, time.Hour)
	transfer(t, alice, unordered.A, 3, time.Millisecond)
	transfer(t, bob, unordered.B, 10, time.Hour)
	transfer(t, bob, v2.Clients().B, 5, time.Hour)
	for range 5 {
		command(t, p, alice, 1)
	}
	p.A.SwapValidators()

	keys := []int{20, 21, 22}
	for _, key := range keys {
		cfg := rescueConfig(t, p, key)
		cfg.naming(&v2)
		start(t, cfg)
	}
	p.A.WaitCleared(unordered.A)
	p.B.WaitCleared(unordered.B)
	p.B.WaitCleared(v2.Clients().B)
	p.A.WaitCleared(ordered.A)
	p.A.WaitBlocks(5) // for the indexes
	require.EqualValues(t, 10, p.B.Balance(alice.Address(), ibcclienttest.Voucher(unordered.B)))
	require.EqualValues(t, 10, p.A.Balance(bob.Address(), ibcclienttest.Voucher(unordered.A)))
	require.EqualValues(t, 5, p.A.Balance(bob.Address(), ibcclienttest.Voucher(v2.Clients().A)))

	paid := 0
	for _, key := range keys {
		for _, chain := range []*ibcclienttest.Chain{p.A, p.B} {
			_, packetMsgs := paidBy(t, chain, key)
			paid += packetMsgs
		}
	}
	require.Equal(t, 2*(10+10+5+5)+3, paid)
}

func TestAStrangerCannotDrainACourierNorStarveOthers(t *testing.T) {
	t.Parallel()
	const limit = leastDailyGas / everydayPart
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	stranger, alice := p.A.NewAccount(), p.A.NewAccount()
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	hungry, err := p.Link.OpenInterchainAccount(t.Context(), stranger)
	require.NoError(t, err)
	ownLink := &ibcclient.Link{A: p.Link.A, B: p.Link.B}
	ownLink.A.ClientID, ownLink.A.ConnectionID, ownLink.B.ClientID, ownLink.B.ConnectionID = "", "", "", ""
	require.NoError(t, ownLink.Connect(t.Context(), ibcclient.ClientOptions{}))
	ownChannel, err := ownLink.OpenTransfer(t.Context())
	require.NoError(t, err)

	cfg := rescueConfig(t, p, fundedKey)
	cfg.Links[0].DailyGas = leastDailyGas
	c, stop := start(t, cfg)
	othersAreServed := func() {
		t.Helper()
		user := p.A.NewAccount()
		transfer(t, user, channel.A, 1, time.Hour)
		require.Eventually(t, func() bool { return p.B.Balance(user.Address(), ibcclienttest.Voucher(channel.B)) == 1 }, ibcclienttest.Patience, tick)
		p.B.WaitBlocks(3)
	}

	command(t, p, stranger, 800) // some 5 million gas
	transfer(t, alice, channel.A, 5, time.Hour)
	othersAreServed()
	gas, _ := paidBy(t, p.B, fundedKey)
	require.Less(t, gas, int64(3_000_000))
	require.Equal(t, 1, p.A.Uncleared(hungry.A))

	for range 2 { // together, several times the limit
		transfer(t, stranger, channel.A, 150, time.Hour)
		transfer(t, stranger, ownChannel.A, 150, time.Hour)
	}
	awaitRisk(t, c, p.B.ID(), Rationed)
	othersAreServed()

	stop()
	c, _ = start(t, cfg)
	awaitRisk(t, c, p.B.ID(), Rationed)
	othersAreServed()
	gas, _ = paidBy(t, p.B, fundedKey)
	require.Greater(t, gas, int64(limit/3), "the flood was tried")
	require.Less(t, gas, int64(limit*2/3))
}

// A stranger can open a connection on a client that is due for a refresh every second.
func TestRefreshesHaveALimit(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	cfg := rescueConfig(t, p, fundedKey)
	cfg.Links[0].Refresh = Duration(time.Second)
	earlier, err := New(cfg, Options{})
	require.NoError(t, err)
	earlier.unlock()
	earlier.treasury.book.enter(fmt.Sprintf("%s: gas for clients of %s", p.B.ID(), p.A.ID()), spending{Gas: refreshGas - 400_000})

	c, _ := start(t, cfg)
	awaitRisk(t, c, p.B.ID(), Capped)
	gas, _ := paidBy(t, p.B, fundedKey)
	require.Positive(t, gas, "what was left paid for none")
	require.Less(t, gas, int64(1_000_000))
}

// Above a trust level of two-thirds a client may be able to skip no header, so that any change of the set has it want every
// one since its own. This one can skip, or it would be out of reach once a slow machine had let a few hundred blocks go by.
func TestUpdatesOfAClientThatMayNotSkipHaveALimit(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{TrustLevel: ibctm.Fraction{Numerator: 3, Denominator: 4}})
	cfg := rescueConfig(t, p, fundedKey)
	earlier, err := New(cfg, Options{})
	require.NoError(t, err)
	earlier.unlock()
	for _, whose := range []string{"", onTheWordOf(1, 1)} {
		earlier.treasury.book.enter(fmt.Sprintf("%s: gas for clients of %s%s", p.B.ID(), p.A.ID(), whose), spending{Gas: refreshGas})
	}
	p.A.SwapValidators()

	c, _ := start(t, cfg)
	awaitRisk(t, c, p.B.ID(), Rationed) // of the client, once the last resort has refused too
	gas, _ := paidBy(t, p.B, fundedKey)
	require.Zero(t, gas)
}
