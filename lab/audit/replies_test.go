package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
)

// This specimen's nodes gave code 0 only after the commit, though its manifest is too old to say so.
func TestCodeZeroMustNotComeBeforeTheCommit(t *testing.T) {
	s := copyOf(t, varied)
	s.manifest.YesWaits = true
	require.False(t, s.fails("6.6"))

	yes := s.find(func(e record.Entry) bool {
		if e.Attempt == nil || e.Attempt.Reply != record.Accepted || e.Chain != s.main().ID {
			return false
		}
		next := s.main().Block(s.truth.Inclusions(e.Attempt.Tx)[0].Height + 1)
		return next.Body.LastCommit.Round == 0 && next.Time.Sub(e.Attempt.Sent) > 100*time.Millisecond
	})
	yes.At = yes.Attempt.Sent.Add(time.Millisecond)
	require.True(t, s.failsSaying("6.6", "before its block"))

	runStock(s, yes.Node)
	require.False(t, s.fails("6.6"), "a stock node makes no such promise")
}
