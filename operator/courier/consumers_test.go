package courier

import (
	"log/slog"
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/gogoproto/proto"
	gogotypes "github.com/cosmos/gogoproto/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/testing/knownbug"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

func planFor(t *testing.T, terms providertypes.Terms) types.Plan {
	source, err := codectypes.NewAnyWithValue(&terms)
	require.NoError(t, err)
	return types.Plan{Source: source}
}

func hostAt(t *testing.T, chain *ibcclienttest.Chain, endpoint string) *host {
	through, err := ibcclient.Dial(chain.ID(), endpoint)
	require.NoError(t, err)
	return &host{chain: through}
}

func TestTheConsumerOfACancelledPlanIsNoRisk(t *testing.T) {
	t.Parallel()
	chain := ibcclienttest.Start(t, "alder-1")
	record := providertypes.ConsumerRecord{Stage: providertypes.StageJoining, Terms: providertypes.Terms{ConsumerId: "0"}, HijackedBy: "1"}
	for phase, want := range map[types.Phase]Cause{types.PhaseAwaitingReadiness: Hijacked, types.PhaseCancelled: ""} {
		e := &providerRelayer{chain: hostAt(t, chain, endpointWith(t, chain.RPC, types.Changeover{Plan: planFor(t, record.Terms), Phase: phase}))}
		_, err := e.tend(t.Context(), record)
		require.Equal(t, want, riskOf(err).Cause, phase)
	}
}

func TestEvidenceFromAStockConsumersTimeIsCharged(t *testing.T) {
	t.Parallel()
	chain := ibcclienttest.Start(t, "alder-1")
	chain.DoubleVote()
	chain.WaitBlocks(4)
	params, err := (&ccv.ConsumerParams{ConsumerId: "7"}).Marshal()
	require.NoError(t, err)
	charges := func(history ...types.Changeover) []*charge {
		endpoint := answering(t, chain.RPC, map[string]proto.Message{
			consumerParamsPath: &gogotypes.BytesValue{Value: params}, "/changeover.v1.Query/History": &types.QueryHistoryResponse{Changeovers: history},
		})
		w := newEvidenceWatcher(hostAt(t, chain, endpoint), &host{chain: chain.Chain}, &statusBoard{log: slog.New(slog.DiscardHandler)})
		require.NoError(t, w.scan(t.Context()))
		return w.witnesses[0].charges
	}
	charged := charges()
	require.Len(t, charged, 1)
	require.Equal(t, "7", charged[0].consumerID)
	joinedLater := types.Changeover{Plan: planFor(t, providertypes.Terms{ConsumerId: "7"}), Phase: types.PhaseSwitched, HandoffHeight: charged[0].evidence.Height()}
	require.Empty(t, charges(joinedLater), "the chain's own stake answers for the time before a plan's consumer")
}

// This is the first of the provider's two objections. It also punishes only those who signed both headers.
func TestAProviderCanVerifyTheReportOfAForgeryAboveAHandoff(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "C63", "cant trust new val set") {
		return
	}
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	p.A.WaitBlocks(3)
	handoff := p.A.SwapValidators()
	above, err := p.A.LightBlock(t.Context(), handoff+2) // of the forgery, only the height matters
	require.NoError(t, err)
	provider := &host{chain: p.B.Chain, sender: p.Link.B.Sender}
	msgs, err := infraction{}.attack(t.Context(), &host{chain: p.A.Chain}, provider, firstClient, &cmttypes.LightClientAttackEvidence{ConflictingBlock: above, CommonHeight: handoff})
	require.NoError(t, err)

	report := msgs[len(msgs)-1].(*icsprovider.MsgSubmitConsumerMisbehaviour)
	msgs[len(msgs)-1], err = clienttypes.NewMsgUpdateClient(firstClient, report.Misbehaviour.Header2, provider.sender.Address())
	require.NoError(t, err)
	_, err = provider.sender.Submit(t.Context(), msgs...)
	require.NoError(t, err)
}
