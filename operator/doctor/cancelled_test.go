package doctor

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/operator/dashboard/gather"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

// withHistory answers for the changeover module, which the chain lacks.
func withHistory(t *testing.T, chain *ibcclienttest.Chain, history ...types.Changeover) gather.Network {
	answers := map[string]proto.Message{
		"/changeover.v1.Query/Status":  &types.QueryStatusResponse{Height: 2, Changeover: types.History(history).Latest()},
		"/changeover.v1.Query/History": &types.QueryHistoryResponse{Changeovers: history},
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		question, _ := io.ReadAll(r.Body)
		var call rpctypes.RPCRequest
		var params struct{ Path string }
		_ = json.Unmarshal(question, &call)
		_ = json.Unmarshal(call.Params, &params)
		if answer, ours := answers[params.Path]; ours {
			value, _ := proto.Marshal(answer)
			_ = json.NewEncoder(w).Encode(rpctypes.NewRPCSuccessResponse(call.ID, coretypes.ResultABCIQuery{Response: abci.ResponseQuery{Value: value, Height: 2}}))
		} else if response, err := http.Post("http://"+chain.RPC, "application/json", bytes.NewReader(question)); err == nil {
			defer response.Body.Close()
			_, _ = io.Copy(w, response.Body)
		}
	}))
	t.Cleanup(server.Close)
	dialled, err := gather.Dial(t.Context(), server.URL)
	require.NoError(t, err)
	return gather.Network{Chain: dialled}
}

func TestTheProviderInPowerIsStillExaminedOnceALaterPlanIsCancelled(t *testing.T) {
	chain := ibcclienttest.Start(t, "larkspur-1")
	planFor := func(consumer string) types.Plan {
		terms, err := codectypes.NewAnyWithValue(&providertypes.Terms{ConsumerId: consumer})
		require.NoError(t, err)
		return types.Plan{Source: terms}
	}
	settled := types.Changeover{Id: 1, Phase: types.PhaseSettled, HandoffHeight: 1, Plan: planFor("7")}
	cancelled := types.Changeover{Id: 2, Phase: types.PhaseCancelled, Plan: planFor("8")}

	facts, err := Collect(t.Context(), Target{Network: withHistory(t, chain, settled, cancelled)})
	require.NoError(t, err)
	require.True(t, facts.namesProvider())
	require.Equal(t, "7", facts.Subject.Provider.Consumer)
	require.Less(t, facts.EvidenceWindow, facts.Unbonding)
	verdicts := map[string]Verdict{}
	for _, check := range Examine(facts) {
		verdicts[check.ID] = check.Verdict
	}
	require.Equal(t, Skipped, verdicts["provider"], "it asks for the provider's endpoint")
	require.Equal(t, Warning, verdicts["evidence"], "no plan is in view")

	facts, err = Collect(t.Context(), Target{Network: withHistory(t, chain, cancelled)})
	require.NoError(t, err)
	require.Nil(t, facts.Subject)
}
