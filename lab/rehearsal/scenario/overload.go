package scenario

import "time"

// The chain's capacity is measured in so many steps of so long. Then it has calmTime to itself, and again after the overload.
const (
	CapacitySteps = 5
	CapacityStep  = 8 * time.Second
	calmTime      = 20 * time.Second
	// intoOverload is how long the overload has lasted when the plan is proposed.
	intoOverload = 5 * time.Second
)

// Overload is a crowd that offers more than the chain can commit, on top of the load. The zero value means none.
type Overload struct {
	Times     float64 // the capacity
	Capacity  float64 // transactions a second; 0 has it measured first
	For       time.Duration
	Batch     int // payments in a request
	Wallets   int
	Addresses int // that nodes count as public; 0 for the machine's own, as behind a proxy
}

// Begins is how long after the start of the load the overload begins.
func (o Overload) Begins() time.Duration {
	if o.Capacity > 0 {
		return calmTime
	}
	return CapacitySteps*CapacityStep + calmTime
}

// Lasts is the least time for which the load must go on.
func (o Overload) Lasts() time.Duration {
	if o.Times == 0 {
		return 0
	}
	return o.Begins() + o.For + calmTime
}

// readOverload has the plan proposed during the overload.
func (l *Load) readOverload(t *table) {
	l.Overload = Overload{
		Times:     get(t, "times", 2, numberUpTo(100)),
		Capacity:  get(t, "capacity", 0, numberUpTo(1e6)),
		For:       get(t, "for", time.Minute, positiveDuration),
		Batch:     get(t, "batch", 10, intBetween(1, 100)),
		Wallets:   get(t, "wallets", 60_000, intBetween(100, 10_000_000)),
		Addresses: get(t, "addresses", 0, intBetween(0, 60_000)),
	}
	l.Before = l.Overload.Begins() + intoOverload
}
