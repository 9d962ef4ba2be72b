package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
)

func TestATrueRecordOfTroublePasses(t *testing.T) {
	s := copyOf(t, troubled)
	require.Empty(t, s.audit().Violations())
	require.Empty(t, Outstanding(s.truth))

	// Otherwise it would pass for having nothing to judge.
	require.NotEmpty(t, s.truth.Fixed)
	require.Greater(t, s.truth.Legs[0].RenewedHeight, s.truth.Legs[0].ApprovedHeight)
	for name, wanted := range map[string]func(*history.Body) bool{
		"evidence":     func(body *history.Body) bool { return len(body.Evidence) > 0 },
		"minted coins": func(body *history.Body) bool { return len(body.Supply) > 0 && !body.Supply[0].Burned },
	} {
		require.True(t, slices.ContainsFunc(s.main().Blocks, func(block *history.Block) bool { return block.Body != nil && wanted(block.Body) }), name)
	}
}

func TestItIsItsHeartbeatThatLetsAShedValidatorBack(t *testing.T) {
	run := must(copyOf(t, troubled).build())
	for _, message := range run.Main.Messages() {
		if beat, ok := message.Body.(*history.Heartbeat); ok && run.Main.Genesis.Has(beat.Validator) {
			clear(beat.Validator[:])
		}
	}
	a := newAuditor(run, nil)
	a.check = &Check{}
	a.shedStayOut()
	require.Len(t, a.check.Evidence, 1)
	require.Contains(t, a.check.Evidence[0], "with no heartbeat in between")
}

func TestARunThatBrokeFails(t *testing.T) {
	s := copyOf(t, broken)
	require.True(t, s.failsSaying("faults", "no plan is pending"))
	require.True(t, s.failsSaying("run", "could not be carried out"))
}

// Nothing in this record is doctored. Its nodes were built to refuse some of what they kept.
func TestARealRefusalThatTookEffectFails(t *testing.T) {
	violations := copyOf(t, refusing).audit().Violations()
	var failed []string
	for _, violation := range violations {
		failed = append(failed, violation.Check)
	}
	require.Equal(t, []string{"1.11", "6.5"}, slices.Compact(failed), "%v", violations)
}
