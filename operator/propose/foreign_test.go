package propose

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPlanWithForeignTermsIsReadAroundThem(t *testing.T) {
	const file = `{"messages": [{"@type": "/changeover.v1.MsgPlan", "plan": {
		"source": {"@type": "/example.rota.v1.Terms", "shift": 5}, "rules": {"margin": {"numerator": 9, "denominator": 10}}}}]}`
	draft, err := Read([]byte(file))
	require.NoError(t, err)
	require.Equal(t, "rota", draft.Plan.Source)
	require.Equal(t, "/example.rota.v1.Terms", draft.Foreign)

	draft, err = Read([]byte(strings.Replace(file, "rota", "staking", 1)))
	require.NoError(t, err)
	require.Equal(t, "/example.staking.v1.Terms", draft.Plan.Source, "it must not pass for the library's")

	_, err = Read([]byte(strings.Replace(file, "9", "1", 1)))
	require.ErrorContains(t, err, "margin")
	_, err = Read([]byte(strings.Replace(file, "example.rota", "changeover.lisst", 1)))
	require.ErrorContains(t, err, "lisst")
}
