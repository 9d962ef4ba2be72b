package courier

import (
	"testing"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/stretchr/testify/require"

	hubtypes "example.org/changeover/x/changeover/hub/types"
	"example.org/changeover/x/changeover/types"
)

func TestOnlyTheHubsErasAreChargedToIt(t *testing.T) {
	hub := func(consumerID string) types.Plan {
		source, err := codectypes.NewAnyWithValue(&hubtypes.Terms{ConsumerId: consumerID})
		require.NoError(t, err)
		return types.Plan{Source: source}
	}
	changeovers := []types.Changeover{
		{Plan: hub("0"), Phase: types.PhaseCancelled},
		{Plan: hub("1"), Phase: types.PhaseSettled, HandoffHeight: 100},
		{Plan: types.Plan{Source: &codectypes.Any{TypeUrl: "/another.Source"}}, Phase: types.PhaseSwitched, HandoffHeight: 200},
		{Plan: hub("2"), Phase: types.PhaseSwitched, HandoffHeight: 300},
		{Plan: hub("3"), Phase: types.PhaseArmed, HandoffHeight: 400},
	}
	for height, want := range map[int64]string{1: "", 100: "", 101: "1", 200: "1", 201: "", 300: "", 301: "2", 401: "2"} {
		id, ok := consumerAt(changeovers, height)
		require.Equal(t, want, id, "height %d", height)
		require.Equal(t, want != "", ok, "height %d", height)
	}
}
