package audit

import (
	"slices"

	"example.org/changeover/lab/audit/history"
)

func openNetworks() Group {
	return Group{"It holds for real wallets and operators, and among strangers", []Check{
		{ID: "6.1", Title: "Every block is valid, and no node is left behind", run: func(a *auditor) { a.blocksAreValid(); a.proposalsAreValid(); a.nobodyIsLeftBehind() }},
		{ID: "6.2", Title: "The set at L is no older than the plan's approval", run: (*auditor).handoffIsFresh},
		{ID: "6.3", Title: "A validator is removed from the active set only as the plan allows, and returns only after a heartbeat", run: func(a *auditor) { a.onlyNoticesShed(); a.shedStayOut() }},
		{ID: "6.4", Title: "Every node can run every contract, and gets the chain's results", run: (*auditor).contractsRunEverywhere},
		{ID: "6.5", Title: "A transaction refused with a code never takes effect", run: (*auditor).codeIsFinal},
		{ID: "6.6", Title: "A transaction that got code 0 is committed", run: func(a *auditor) { a.yesIsKept(); a.yesFollowsTheCommit() }},
		{ID: "6.7", Title: "Every check holds under attack", run: (*auditor).attackCostsOnlyTime, last: true},
		{ID: "6.8", Title: "No node discards blocks that it was asked to keep", run: (*auditor).historyIsKept},
		{ID: "6.9", Title: "With rescue, a working courier is a working relayer", run: (*auditor).couriersAreRelayers},
	}}
}

// attackCostsOnlyTime sums up the other checks, none of which takes an attack as an excuse.
func (a *auditor) attackCostsOnlyTime() {
	if !slices.ContainsFunc(a.Faults, func(fault *history.Fault) bool { return fault.Do == "attack" && !fault.Began.IsZero() }) {
		return
	}
	for _, group := range a.verdict.Groups {
		for i := range group.Checks {
			if check := &group.Checks[i]; !check.last && check.Failures > 0 {
				a.failf("strangers attacked, and check %s did not hold", check.ID)
			}
		}
	}
}
