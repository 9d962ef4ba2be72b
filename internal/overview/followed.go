package overview

import (
	"fmt"
	"slices"
	"time"
)

// Followed is what the chain has been shown of another whose validators it follows, or is to.
type Followed struct {
	Chain   string `json:"chain"`
	InPower bool   `json:"in_power"`
	// Proven is the time there of the set that counts. It is zero if none does.
	Proven time.Time `json:"proven,omitzero"`
	// Seated is the power there of those who have seats, or would by a swap now, and Total that of the whole set.
	Seated int64 `json:"seated_power"`
	Total  int64 `json:"total_power"`
	// Trouble says why there can be no swap yet or, once in power, why the alarm is raised.
	Trouble string  `json:"trouble,omitempty"`
	OptIns  []OptIn `json:"opt_ins"` // the largest first
}

// An OptIn is one of that chain's validators that has offered a key.
type OptIn struct {
	Name     string     `json:"name"`
	Operator string     `json:"operator"`
	Address  string     `json:"address"` // of that key, in bech32
	Power    int64      `json:"provider_power"`
	State    OptInState `json:"state"`
}

// OptInState says why an opt-in has a seat or none.
type OptInState string

// The states of an opt-in.
const (
	Seated    OptInState = "seated"
	Candidate OptInState = "candidate" // it is seated once its node is ready
	Delayed   OptInState = "waiting"   // its proof does not count yet
	Denied    OptInState = "denied"    // the terms do not allow it
	Barred    OptInState = "barred"    // it has signed twice
	Resigned  OptInState = "resigned"
)

// Share is some power as a part of that chain's.
func (f Followed) Share(power int64) float64 { return Set{Total: f.Total}.Share(power) }

// Unseated lists those who have opted in and have no seat.
func (f Followed) Unseated() []OptIn {
	return slices.DeleteFunc(slices.Clone(f.OptIns), func(o OptIn) bool { return o.State == Seated })
}

// Words says how many are seated, and how old the proof is.
func (f Followed) Words(now time.Time) string {
	if f.Proven.IsZero() {
		return fmt.Sprintf("%d opted in; no proof of its set counts yet", len(f.OptIns))
	}
	verb := "ready"
	if f.InPower {
		verb = "seated"
	}
	return fmt.Sprintf("%d of %d opt-ins %s, with %s of its power; its set as of %s ago",
		len(f.OptIns)-len(f.Unseated()), len(f.OptIns), verb, Percent(f.Share(f.Seated)), Span(max(0, now.Sub(f.Proven))))
}

// OptInOf looks a key up among the opt-ins.
func (p *Picture) OptInOf(address string) (OptIn, bool) {
	for _, followed := range slices.Backward(p.Followed) {
		if i := slices.IndexFunc(followed.OptIns, func(o OptIn) bool { return o.Address == address }); i >= 0 {
			return followed.OptIns[i], true
		}
	}
	return OptIn{}, false
}
