package audit

import (
	"strings"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
)

func TestTheSecondDenominationIsCheckedAsTheFirstIs(t *testing.T) {
	require.Empty(t, copyOf(t, varied).audit().Violations())
	for check, doctor := range map[string]func(*specimen){
		"3.7": func(s *specimen) {
			s.editResults(s.main(), s.handoff().Height, func(results *abci.ResponseFinalizeBlock) {
				results.Events = append(results.Events, event("burn", "amount", "1"+s.main().SecondDenom))
			})
		},
		"5.1": func(s *specimen) {
			for _, answer := range s.main().Answers {
				if key := string(answer.Data); strings.HasPrefix(key, "\x02") && strings.HasSuffix(key, s.main().SecondDenom) {
					richer := answer.Response
					richer.Value = []byte("1")
					s.add(record.Entry{Node: answer.Node, Query: must(record.NewQuery(answer.Path, answer.Data, richer))})
					return
				}
			}
		},
	} {
		s := copyOf(t, varied)
		doctor(s)
		var failed []string
		for _, violation := range s.audit().Violations() {
			failed = append(failed, violation.Check)
		}
		require.Contains(t, failed, check)
	}
}
