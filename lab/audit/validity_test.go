package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
)

func TestHonestProposalsMustNotBeRefusedAsInvalid(t *testing.T) {
	s := newSpecimen(t)
	refusal := record.Entry{At: s.truth.End(), Chain: s.main().ID, Mark: &record.Mark{Kind: record.ProposalRefused, Who: "new0", Note: "wrong last commit"}}
	s.add(refusal)
	require.Contains(t, s.audit().Unchecked()[0], "refused one proposal")
	s.add(refusal)
	require.True(t, s.failsSaying("6.1", "new0 refused honest validators' proposals as invalid: wrong last commit"))
	s.inject("lie", []string{"new1"}, s.handoff().Seen, time.Second)
	require.False(t, s.fails("6.1"), "they may have been the liar's")
}
