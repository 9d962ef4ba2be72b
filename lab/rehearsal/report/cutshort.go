package report

import (
	"slices"
	"strings"

	"example.org/changeover/lab/audit"
	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// CutShort tells of a run that did not reach the end of its drain. Most checks fail on such a record
// only because it stops early, and a page of them would bury the one thing that went wrong.
type CutShort struct {
	Cause string `json:"cause"`
	// Inconclusive are the checks that failed, and that the rest of the run might have satisfied.
	Inconclusive []string `json:"inconclusive"`
}

// conclusive are the checks that forbid two things from both happening. No later event could mend them.
var conclusive = []string{"1.3", "1.8", "1.10", "1.11", "3.1", "6.5"}

// cutShort returns nil, and the verdict as it is, for a run that was carried through. For any other,
// it leaves in the verdict only the cause, and promises that were broken beyond doubt.
func cutShort(run *history.Run, verdict *audit.Verdict) (*CutShort, *audit.Verdict) {
	if run.Marked(record.DrainEnded).Before(history.Never) {
		return nil, verdict
	}
	cut := &CutShort{Cause: "the record stops, and does not say why: the tool was killed, or its machine was lost", Inconclusive: []string{}}
	if i := slices.IndexFunc(run.Marks, func(e record.Entry) bool { return e.Mark.Kind == record.RunFailed }); i >= 0 {
		cut.Cause = strings.TrimSpace(run.Marks[i].Mark.Note)
	}
	cause := audit.Check{ID: "run", Title: "The run was carried through", Failures: 1, Evidence: []string{cut.Cause}}
	kept := &audit.Verdict{Replayed: verdict.Replayed, Groups: []audit.Group{{Title: "The rehearsal was the one written", Checks: []audit.Check{cause}}}}
	for _, group := range verdict.Groups {
		var broken []audit.Check
		for _, check := range group.Failed() {
			if slices.Contains(conclusive, check.ID) && check.Failures > check.Lacks {
				broken = append(broken, check)
			} else if check.ID != cause.ID {
				cut.Inconclusive = append(cut.Inconclusive, check.ID)
			}
		}
		if len(broken) > 0 {
			kept.Groups = append(kept.Groups, audit.Group{Title: group.Title, Checks: broken})
		}
	}
	return cut, kept
}

func (c *CutShort) headline() string {
	firstLine, _, _ := strings.Cut(c.Cause, "\n")
	return "The run was cut short: " + strings.TrimSuffix(firstLine, ".") + "."
}

const unjudged = "The promises were not judged, since the record stops early."
