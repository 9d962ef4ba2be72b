package courier

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/tmhash"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/x/changeover/types"
)

// lastBeforeUpgrade is a header whose next validators sign just one block, as on a chain where stake is always moving.
func lastBeforeUpgrade(t *testing.T, chain *ibcclienttest.Chain) cmttypes.Header {
	validators, err := stakingtypes.NewQueryClient(chain).Validators(t.Context(), &stakingtypes.QueryValidatorsRequest{})
	require.NoError(t, err)
	delegator := chain.NewAccount()
	receipt, err := delegator.Submit(t.Context(),
		stakingtypes.NewMsgDelegate(delegator.Address(), validators.Validators[0].OperatorAddress, sdk.NewCoin(ibcclienttest.Denom, sdk.DefaultPowerReduction)))
	require.NoError(t, err)
	chain.WaitBlocks(5)
	last, err := chain.LightBlock(t.Context(), receipt.Height)
	require.NoError(t, err)
	return *last.Header
}

func TestOnlyAFalseUpgradeIsReportedAsAFork(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	last := lastBeforeUpgrade(t, p.B)
	refute := func(last cmttypes.Header, height int64) ([]sdk.Msg, error) {
		p.A.UpgradeClient(firstClient, last, height)
		return p.Link.ToA().Refute(t.Context(), height, 0)
	}
	otherSet, postdated := last, last
	otherSet.NextValidatorsHash, postdated.Time = tmhash.Sum(nil), last.Time.Add(time.Hour)
	for _, forged := range []cmttypes.Header{otherSet, postdated} {
		refutation, err := refute(forged, last.Height+2)
		require.NoError(t, err)
		require.NotEmpty(t, refutation)
	}
	for _, above := range []int64{2, 4, 1e9} {
		refutation, err := refute(last, last.Height+above)
		require.NoError(t, err)
		require.Empty(t, refutation, "headers that would freeze the client, after an honest upgrade")
	}
}

func TestAnUpgradedClientIsUpdatedThoughStakeMoved(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	last := lastBeforeUpgrade(t, p.A)
	p.B.UpgradeClient(firstClient, last, last.Height+2)

	client, err := p.B.Client(t.Context(), firstClient)
	require.NoError(t, err)
	uncached, err := ibcclient.Dial(p.A.ID(), p.A.RPC)
	require.NoError(t, err)
	_, err = client.Trust(t.Context(), uncached)
	require.NoError(t, err)

	start(t, plainConfig(t, p, fundedKey))
	awaitClientAt(t, p, client.Height()+1)
}

// A client that governance has recovered still holds its expired headers.
func TestAForkIsReportedFromAHeaderThatHasNotExpired(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	sound, err := p.A.Client(t.Context(), firstClient)
	require.NoError(t, err)
	p.A.KeepAllStates()
	recovered := p.B.Forge(p.Link.A, func(*cmttypes.Header) {})
	forged := p.B.Forge(p.Link.A, func(h *cmttypes.Header) { h.AppHash = tmhash.Sum(h.AppHash) })
	client, err := p.A.Client(t.Context(), firstClient)
	require.NoError(t, err)
	var expiredAt int64
	p.A.AtEndBlock(func(ctx sdk.Context) {
		expiredAt, client.State.TrustingPeriod = ctx.BlockHeight(), ctx.BlockTime().Sub(sound.Consensus.Timestamp)
		p.A.App.IBCKeeper.ClientKeeper.SetClientState(ctx, firstClient, client.State)
	})
	p.A.WaitBlocks(3)

	justThen := p.Link.ToA()
	justThen.To.Chain = hostAt(t, p.A, stuckAt(t, p.A.RPC, expiredAt)).chain
	refutation, err := justThen.Refute(t.Context(), forged, sound.Height())
	require.NoError(t, err)
	header := refutation[0].(*clienttypes.MsgUpdateClient).ClientMessage.GetCachedValue().(*ibctm.Header)
	require.EqualValues(t, recovered, header.TrustedHeight.RevisionHeight)
}

// So it is with a handoff under the chain's former id, or one that is pruned.
func TestAHandoffThatNoEndpointGivesIsNoRiskAndHidesNoLaterOne(t *testing.T) {
	t.Parallel()
	chain := ibcclienttest.Start(t, "alder-2")
	later := chain.SwapValidators()
	history, err := (&types.QueryHistoryResponse{Changeovers: []types.Changeover{{HandoffHeight: 2}, {HandoffHeight: later}, {HandoffHeight: 1 << 40}}}).Marshal()
	require.NoError(t, err)
	endpoint := inFrontOf(t, chain.RPC, func(q *question) any {
		switch {
		case q.Params["path"] == "/changeover.v1.Query/History":
			return queryResult(history)
		case q.Params["height"] == "2":
			return "gone"
		}
		return nil
	})
	f, err := newFeed(ChainConfig{ID: chain.ID(), RPC: []string{endpoint}}, &statusBoard{log: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	f.changesHands = true

	require.NoError(t, f.poll(t.Context()))
	v, _ := f.latest()
	require.Len(t, v.handoffs, 1)
	require.Equal(t, later, v.handoffs[0].Height)
	require.True(t, v.imminent)
}
