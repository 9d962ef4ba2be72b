package courier

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/gogoproto/proto"
	icacontroller "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/controller/types"
	icahost "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/host/types"
	icatypes "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	clientv2 "github.com/cosmos/ibc-go/v10/modules/core/02-client/v2/types"
	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/internal/tool/relay"
)

// pairMany pairs clients for IBC v2, with one transaction on each chain. Both must have just one client so far.
func pairMany(t *testing.T, a, b *ibcclienttest.Chain, pairs int) (ids []string) {
	for i := range pairs {
		ids = append(ids, fmt.Sprint("07-tendermint-", i+1))
	}
	for _, ends := range [][2]*ibcclienttest.Chain{{a, b}, {b, a}} {
		stranger, followed := ends[0].NewAccount(), ends[1]
		tip, err := followed.Tip(t.Context())
		require.NoError(t, err)
		create, err := clienttypes.NewMsgCreateClient(
			ibctm.NewClientState(followed.ID(), oneThird, time.Hour, 2*time.Hour, time.Minute, followed.IBCHeight(tip.Height), commitmenttypes.GetSDKSpecs(), nil),
			ibctm.NewConsensusState(tip.Time, commitmenttypes.NewMerkleRoot(tip.AppHash), tip.NextValidatorsHash), stranger.Address())
		require.NoError(t, err)
		var msgs []sdk.Msg
		for _, id := range ids {
			msgs = append(msgs, create, clientv2.NewMsgRegisterCounterparty(id, [][]byte{[]byte("ibc"), {}}, id, stranger.Address()))
		}
		_, err = stranger.Submit(t.Context(), msgs...)
		require.NoError(t, err)
	}
	return ids
}

// The stranger's clients are older, live, and in use on both chains. An earlier courier has spent the common budget on them.
func TestAClientBehindHundredsOfAStrangersGetsTheHandoffHeader(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	strangers := append(pairMany(t, p.A, p.B, 256), firstClient)
	later := &ibcclient.Link{A: ibcclient.End{Chain: p.A.Chain, Sender: p.Link.A.Sender}, B: ibcclient.End{Chain: p.B.Chain, Sender: p.Link.B.Sender}}
	require.NoError(t, later.Connect(t.Context(), ibcclient.ClientOptions{}))
	cfg := rescueConfig(t, p, fundedKey)
	cfg.Chain.Clients, cfg.Links[0].Clients = nil, nil
	_, err := New(cfg, Options{})
	require.ErrorIs(t, err, ErrUnnamed)
	cfg.naming(later)
	earlier, err := New(cfg, Options{})
	require.NoError(t, err)
	earlier.unlock()
	earlier.treasury.book.enter(fmt.Sprintf("%s: gas for clients of %s", p.B.ID(), p.A.ID()), spending{Gas: refreshGas})

	handoff := p.A.SwapValidators()
	start(t, cfg)
	require.Eventually(t, func() bool { return clientHeight(t, p.B, later.B.ClientID) >= handoff }, ibcclienttest.Patience, tick, "the later client never got the handoff header")
	p.B.WaitBlocks(20)
	for _, id := range strangers {
		require.Less(t, clientHeight(t, p.B, id), handoff, "%s was paid for", id)
	}
}

// CometBFT multiplies the total power by the level's numerator, and refuses every skip if that overflows. So one half,
// written with large numbers, makes a client that wants every header. The day's budget for such clients is spent here already.
func TestUpdatesOfAClientWhoseTrustLevelOverflowsHaveALimit(t *testing.T) {
	t.Parallel()
	for name, level := range map[string]ibctm.Fraction{"all": {Numerator: 1, Denominator: 1}, "half": {Numerator: 1 << 60, Denominator: 1 << 61}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
			stranger := p.A.NewAccount()
			validators, err := stakingtypes.NewQueryClient(p.A).Validators(t.Context(), &stakingtypes.QueryValidatorsRequest{})
			require.NoError(t, err)
			delegate := func(power int64) {
				_, err := stranger.Submit(t.Context(), stakingtypes.NewMsgDelegate(stranger.Address(), validators.Validators[0].OperatorAddress,
					sdk.NewCoin(ibcclienttest.Denom, sdk.DefaultPowerReduction.MulRaw(power))))
				require.NoError(t, err)
				p.A.WaitBlocks(20)
			}
			delegate(100)
			own := ibcclient.Link{A: ibcclient.End{Chain: p.A.Chain, Sender: stranger}, B: ibcclient.End{Chain: p.B.Chain, Sender: p.B.NewAccount()}}
			require.NoError(t, own.Pair(t.Context(), ibcclient.ClientOptions{TrustLevel: level}))

			cfg := rescueConfig(t, p, fundedKey)
			earlier, err := New(cfg, Options{})
			require.NoError(t, err)
			earlier.unlock()
			earlier.treasury.book.enter(fmt.Sprintf("%s: gas for clients of %s", p.B.ID(), p.A.ID()), spending{Gas: refreshGas})
			_, stop := start(t, cfg)
			for range 8 {
				delegate(1)
			}
			stop()
			p.B.WaitBlocks(5)
			gas, _ := paidBy(t, p.B, fundedKey)
			require.Zero(t, gas, "gas bought for a stranger's client, with no budget left")
		})
	}
}

// Anyone can have an interchain account ask its host for a great deal, which comes back in the acknowledgement.
func TestAnAcknowledgementTooLargeToSendDoesNotStopOtherChannels(t *testing.T) {
	t.Parallel()
	for _, queries := range []int{1, 200} {
		t.Run(fmt.Sprint(queries, " queries"), func(t *testing.T) {
			t.Parallel()
			p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
			stranger, bob := p.A.NewAccount(), p.B.NewAccount()
			channel, err := p.Link.OpenTransfer(t.Context())
			require.NoError(t, err)
			own, err := p.Link.OpenInterchainAccount(t.Context(), stranger)
			require.NoError(t, err)
			account, err := icacontroller.NewQueryClient(p.A).InterchainAccount(t.Context(),
				&icacontroller.QueryInterchainAccountRequest{Owner: stranger.Address(), ConnectionId: p.Link.A.ConnectionID})
			require.NoError(t, err)
			everyAccount, err := (&authtypes.QueryAccountsRequest{}).Marshal()
			require.NoError(t, err)
			ask := icahost.NewMsgModuleQuerySafe(account.Address,
				slices.Repeat([]icahost.QueryRequest{{Path: "/cosmos.auth.v1beta1.Query/Accounts", Data: everyAccount}}, queries))
			data, err := icatypes.SerializeCosmosTx(p.A.App.AppCodec(), []proto.Message{ask}, icatypes.EncodingProtobuf)
			require.NoError(t, err)
			_, err = stranger.Submit(t.Context(), icacontroller.NewMsgSendTx(stranger.Address(), p.Link.A.ConnectionID, uint64(time.Hour),
				icatypes.InterchainAccountPacketData{Type: icatypes.EXECUTE_TX, Data: data}))
			require.NoError(t, err)

			stop := p.Relay(p.Link, relay.Options{}) // the stranger delivers its own packet
			require.Eventually(t, func() bool {
				missing, err := ibcclient.Unreceived(t.Context(), p.B, own.B, []uint64{1})
				return err == nil && len(missing) == 0
			}, ibcclienttest.Patience, tick)
			stop()

			start(t, rescueConfig(t, p, fundedKey))
			time.Sleep(5 * time.Second)
			transfer(t, bob, channel.B, 1, time.Hour)
			require.Eventually(t, func() bool { return p.A.Balance(bob.Address(), ibcclienttest.Voucher(channel.A)) == 1 }, 90*time.Second, tick,
				"a transfer on another channel was never carried")
		})
	}
}

// A share of the reserve is 400,000 gas here, but it is checked before a transaction, which may then be of any size.
func TestAFewSendersDearTransactionsCannotUseUpTheReserveOfABudget(t *testing.T) {
	p := openPurse("")
	p.terms = func() terms { return terms{{"b", refreshGas}} }
	update := func(client string, gas uint64) error {
		p.sequence++
		return p.Spend(ibcclient.Trial{GasLimit: gas, Sequence: p.sequence}, []string{client})
	}
	for stranger := 1; stranger < 32; stranger++ {
		_ = update(fmt.Sprint("07-tendermint-", stranger), 9_000_000)
	}
	require.NoError(t, update("07-tendermint-0", 800_000), "an honest client's first refresh of the day")
}

func TestAStrangerWithManyAccountsCannotStarveOtherSenders(t *testing.T) {
	if knownbug.Open(t, "K1", "the budget is spent") {
		return
	}
	p := openPurse("")
	for account := range 300 {
		p.buy(fmt.Sprint("stranger ", account), 1)
	}
	require.True(t, p.Allows("an honest user"), "the budget is spent")
}

// Creating a client costs about as much gas as a transfer.
func TestAHostWithVeryManyClientsStillGetsTheHandoffHeader(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	p.B.AtEndBlock(func(ctx sdk.Context) { p.B.App.IBCKeeper.ClientKeeper.SetNextClientSequence(ctx, 200_001) })
	handoff := p.A.SwapValidators()
	start(t, plainConfig(t, p, fundedKey))
	require.Eventually(t, func() bool { return clientHeight(t, p.B, p.Link.B.ClientID) >= handoff }, time.Minute, tick, "its oldest client never got the handoff header")
}

func TestStatusIsServedThoughAClientExpiresInTheYear10000(t *testing.T) {
	board := &statusBoard{log: slog.New(slog.DiscardHandler)}
	client := members{"a": 1}.trustedAt(1, oneThird).client
	client.Consensus.Timestamp = time.Date(9999, 12, 31, 23, 59, 0, 0, time.UTC) // its creator may choose any
	board.line("birch-2", "client "+client.ID).reportClient(client, Risk{})
	answer := httptest.NewRecorder()
	board.handler().ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/status", nil))
	require.Contains(t, answer.Body.String(), client.ID)
}
