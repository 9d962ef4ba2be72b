package audit

import (
	"fmt"
	"slices"
	"strings"
)

// skip says that a check had nothing to go by, so that it is not counted as passed.
func (a *auditor) skip(why string) { a.check.Skipped, a.check.Caveat = a.check.Failures == 0, why }

// caveatf says what a check had to leave out.
func (a *auditor) caveatf(format string, args ...any) {
	if caveat := fmt.Sprintf(format, args...); !strings.Contains(a.check.Caveat, caveat) {
		a.check.Caveat = strings.TrimSpace(a.check.Caveat + " " + caveat)
	}
}

// excusedByHalt reports whether the chain ended unable to go on, and lists the check as not made in full if so.
func (a *auditor) excusedByHalt() bool {
	halted := a.Halted(a.Main)
	if halted {
		a.caveatf("The chain ended stalled or without a quorum, so no progress was asked of it.")
	}
	return halted
}

// excusedByStall does the same, for a check that asks only for the blocks that there are.
func (a *auditor) excusedByStall() bool { return a.Stalled() && a.excusedByHalt() }

// isAboutLinks reports whether the check is of nothing but IBC's clients and packets.
func (a *auditor) isAboutLinks() bool {
	switch id := a.check.ID; id {
	case "2.7", "3.7": // headers are served, and there is a supply, all the same
		return false
	case "2.1", "2.4":
		return len(a.Manifest.Watchers) == 0
	case "2.2":
		return len(a.Manifest.Inherited()) == 0
	default:
		return strings.HasPrefix(id, "2.") || strings.HasPrefix(id, "3.")
	}
}

// Made counts the group's checks that were not skipped.
func (g Group) Made() int {
	return len(slices.DeleteFunc(slices.Clone(g.Checks), func(check Check) bool { return check.Skipped }))
}

// Unchecked has a line for each reason why checks were skipped, or made only in part. It begins with their numbers.
func (v *Verdict) Unchecked() (lines []string) {
	var reasons []string
	ids := map[string][]string{}
	for _, group := range v.Groups {
		for _, check := range group.Checks {
			if check.Caveat != "" && ids[check.Caveat] == nil {
				reasons = append(reasons, check.Caveat)
			}
			ids[check.Caveat] = append(ids[check.Caveat], check.ID)
		}
	}
	for _, reason := range reasons {
		lines = append(lines, strings.Join(ids[reason], ", ")+": "+reason)
	}
	return lines
}
