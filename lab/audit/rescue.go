package audit

import "example.org/changeover/lab/audit/history"

// couriersAreRelayers names the failures that are the couriers'. Every check counts one that rescues as a
// relayer, so these are the failures that would have been excused if it did not.
func (a *auditor) couriersAreRelayers() {
	if !a.Manifest.Rescue {
		return
	}
	var unrescued []*history.Link
	for _, link := range a.links {
		unrescued = append(unrescued, a.LinkWithoutRescue(link.Peer))
	}
	for _, check := range []Check{
		{ID: "2.1", run: (*auditor).clientsFollow},
		{ID: "2.9", run: (*auditor).linksCarryPackets},
		{ID: "3.2", run: (*auditor).packetsSettle},
		{ID: "3.8", run: (*auditor).timelyPacketsArrive},
	} {
		if more := a.failuresOf(check, a.links) - a.failuresOf(check, unrescued); more > 0 {
			a.failf("check %s failed %d times where no relayer was to blame, and a courier was at work", check.ID, more)
		}
	}
}

func (a *auditor) failuresOf(check Check, links []*history.Link) int {
	own := *a
	own.check, own.links = &check, links
	check.run(&own)
	return check.Failures
}
