package handoff

import "time"

// Live lists who can be counted on to sign: those who signed the last commit,
// and those with a heartbeat, unless they have fallen silent since.
func (v View) Live(signed Roll) Roll {
	live := Roll{}
	for address, named := range v.Heartbeats {
		if since, silent := v.Silences[address]; !silent || named.Height >= since.Height {
			live[address] = true
		}
	}
	for address := range signed {
		live[address] = true
	}
	return live
}

// Hold is the gate after the switch: it reports whether to keep the source's
// next set waiting, because too few of its members are live. The wait is
// bounded, since the stake behind the set in power may already be unbonding.
func (r Rules) Hold(next Set, live Roll, heldFor time.Duration) bool {
	return !next.HasQuorum(live) && heldFor < r.MaxHold
}
