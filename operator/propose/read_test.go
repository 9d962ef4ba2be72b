package propose

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoMessageOfAProposalIsOverlooked(t *testing.T) {
	const (
		plan   = `{"@type": "/changeover.v1.MsgPlan", "plan": {"source": {"@type": "/changeover.v1.StakingTerms"}}}`
		cancel = `{"@type": "/changeover.v1.MsgCancel"}`
		exec   = `{"@type": "/cosmos.authz.v1beta1.MsgExec", "msgs": [` + cancel + `]}`
		params = `{"@type": "/cosmos.consensus.v1.MsgUpdateParams", "evidence": {"max_age_duration": "1s"}}`
	)
	file := func(msgs ...string) []byte { return []byte(`{"messages": [` + strings.Join(msgs, ",") + `]}`) }

	_, err := Read(file(plan, cancel, plan))
	require.ErrorContains(t, err, "message 2: it cancels or replaces the plan")

	draft, err := Read(file(cancel, plan, exec, params))
	require.NoError(t, err)
	require.True(t, draft.Cancels)
	require.Equal(t, "staking", draft.Plan.Source)
	require.Equal(t, []string{"/cosmos.authz.v1beta1.MsgExec", "/cosmos.consensus.v1.MsgUpdateParams"}, draft.Others)
	require.Zero(t, draft.EvidenceWindow)
}

func TestAMistakeInJSONIsGivenItsLine(t *testing.T) {
	for text, line := range map[string]string{"{\n\"title\": \"a\",\n}": "line 3", "{\n// why\n}": "line 2", "{": "line 1", "": "line 1"} {
		_, err := Read([]byte(text))
		require.ErrorContains(t, err, line)
	}
}
