package courier

import (
	"testing"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

func TestOnlyTheProvidersErasAreChargedToIt(t *testing.T) {
	provider := func(consumerID string) types.Plan {
		source, err := codectypes.NewAnyWithValue(&providertypes.Terms{ConsumerId: consumerID})
		require.NoError(t, err)
		return types.Plan{Source: source}
	}
	changeovers := []types.Changeover{
		{Plan: provider("0"), Phase: types.PhaseCancelled},
		{Plan: provider("1"), Phase: types.PhaseSettled, HandoffHeight: 100},
		{Plan: types.Plan{Source: &codectypes.Any{TypeUrl: "/another.Source"}}, Phase: types.PhaseSwitched, HandoffHeight: 200},
		{Plan: provider("2"), Phase: types.PhaseSwitched, HandoffHeight: 300},
		{Plan: provider("3"), Phase: types.PhaseArmed, HandoffHeight: 400},
	}
	for height, want := range map[int64]string{1: "", 100: "", 101: "1", 200: "1", 201: "", 300: "", 301: "2", 401: "2"} {
		id, ok := consumerAt("", changeovers, height)
		require.Equal(t, want, id, "height %d", height)
		require.Equal(t, want != "", ok, "height %d", height)
	}
}

func TestEvidenceThatTheProviderCannotVerifyAfterANewChainIDIsARisk(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	for client, spent := range map[string]bool{firstClient: false, "07-tendermint-99": true} {
		consumer, err := (&icsprovider.QueryConsumerChainResponse{ChainId: "former-1", ClientId: client}).Marshal()
		require.NoError(t, err)
		provider := payerOnB(t, p, []string{p.A.RPC}, []string{inFrontOf(t, p.B.RPC, func(*question) any { return queryResult(consumer) })})
		err = infraction{consumerID: "0"}.submit(t.Context(), provider.linked[0], provider)
		require.Equal(t, spent, nobodyLeftToPunish(err), "%s: %v", client, err)
		require.Equal(t, !spent, riskOf(err).Cause == Refused, "%s: %v", client, err)
	}
}
