package faults

import (
	"example.org/changeover/lab/rehearsal/behaviour"
	"example.org/changeover/lab/rehearsal/scenario"
)

// A condition is what the faults that hold a process add up to. It is worked
// out afresh at each change, so that undoing one fault never undoes another.
type condition struct {
	down      bool
	paused    bool
	behaviour behaviour.Behaviour
}

func conditionUnder(holds map[int]scenario.Fault, band behaviour.Band) condition {
	var c condition
	for _, f := range holds {
		switch f.Do {
		case scenario.Kill, scenario.Crash, scenario.Leave, scenario.Wipe, scenario.Rollback, scenario.Corrupt:
			c.down = true
		case scenario.Pause:
			c.paused = true
		case scenario.Lie:
			c.behaviour.Lie = true
		case scenario.Equivocate:
			c.behaviour.Equivocate = true
		case scenario.Skew:
			c.behaviour.Skew += f.Amount.Duration
		case scenario.Attack:
			c.behaviour.Attack = band
		case scenario.Reorder:
			c.behaviour.Reorder = true
		case scenario.Duplicate:
			c.behaviour.Duplicate = true
		case scenario.Drop:
			c.behaviour.Drop = true
		case scenario.Partition, scenario.Slow, scenario.Throttle, scenario.Churn, scenario.Cancel, scenario.Replan, scenario.Delegate,
			scenario.OptOut, scenario.Unbond, scenario.ForkHub, scenario.HandOver:
			// These happen outside the process.
		}
	}
	return c
}

func damagesDisk(do scenario.Verb) bool {
	return do == scenario.Wipe || do == scenario.Rollback || do == scenario.Corrupt
}

// removesForGood reports whether those whom a fault strikes will never be of use to a client again.
func removesForGood(f scenario.Fault) bool {
	c := conditionUnder(map[int]scenario.Fault{0: f}, behaviour.Band{})
	return f.For == 0 && (c.down || c.paused || f.Do == scenario.Partition)
}
