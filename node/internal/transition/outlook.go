package transition

import (
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/x/changeover/types"
)

// outlook is what the last block said of a handoff.
type outlook struct{ pending, changingHands, seated bool }

func (r *Readiness) noteOutlook(status types.QueryValidatorStatusResponse) {
	next := status.Armed
	if len(next) == 0 {
		next = status.Active
	}
	r.outlook.Store(&outlook{status.Pending, status.ChangingHands, status.ChangingHands && types.SetOf(next).Has(types.AddressOf(r.cfg.Address))})
}

// Handoff reports whether one is near or just past, and if so whether this node is in the new set. No other is known to stay:
// a full node may be an old validator's sentry. During a plan it is taken to be near by a node that may be behind, and so cannot tell,
// and by one with a backlog, which may outlast the old set. So it is by a node that has yet to hear from its application.
func (r *Readiness) Handoff(backlog bool) (near, stays bool) {
	o := r.outlook.Load()
	if o == nil {
		return true, false
	}
	return o.changingHands || o.pending && (backlog || r.cfg.Tip.Now().Standing < tip.Current), o.seated
}
