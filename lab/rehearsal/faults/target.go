package faults

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.org/changeover/lab/rehearsal/behaviour"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
)

// A target is a process and the faults that hold it.
type target struct {
	*layout.Process
	fleet Fleet
	disk  disk

	mu          sync.Mutex
	holds       map[int]scenario.Fault
	band        behaviour.Band // of a stranger, in the latest attack that picked it
	launched    bool
	actual      condition
	corrupted   bool
	partitions  int              // that hold it now
	reconnected time.Time        // when the last of those ended
	flipped     map[int][]string // by fault: the files that it damaged
}

func newTarget(p *layout.Process, fleet Fleet) *target {
	return &target{
		Process: p, fleet: fleet,
		disk:    disk{home: fleet.Home(p), stock: p.StockComet || p.Role == layout.HubNode || p.Role == layout.LinkNode},
		holds:   map[int]scenario.Fault{},
		flipped: map[int][]string{},
		actual:  condition{down: true},
	}
}

func (t *target) launch() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.launched = true
	return t.reconcile()
}

func (t *target) enlist(among []string) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.band = behaviour.Band{Size: len(among), Rank: slices.Index(among, t.Name)}
	return nil
}

func (t *target) hold(index int, f scenario.Fault, random *rand.Rand) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.holds[index] = f
	if f.Do == scenario.Leave && !t.actual.down {
		t.fleet.Stop(t.Process)
	}
	if err := t.reconcile(); err != nil || !t.IsNode() || !t.launched {
		return err // relayers and couriers keep no data
	}
	switch f.Do { // the rest leave the disk alone
	case scenario.Wipe:
		if f.Whole {
			return t.replaceDisk()
		}
		return t.disk.wipe()
	case scenario.Rollback:
		return t.disk.rollBack()
	case scenario.Corrupt:
		t.corrupted = true
		flipped, err := t.disk.corrupt(random)
		t.flipped[index] = flipped
		return err
	}
	return nil
}

// replaceDisk also does what the error of a validator on a new disk tells its operator to.
func (t *target) replaceDisk() error {
	hadGuard := t.disk.hasGuard()
	if err := errors.Join(t.disk.wipe(), t.disk.restoreConfig()); err != nil || !hadGuard {
		return err
	}
	return t.fleet.TakeKey(t.Process)
}

func (t *target) flippedBy(index int) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.flipped[index]
}

func (t *target) release(index int) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.holds, index)
	return t.reconcile()
}

// reconcile brings the process into the condition that its faults ask for.
func (t *target) reconcile() error {
	want := conditionUnder(t.holds, t.band)
	want.down = want.down || !t.launched
	if want.behaviour != t.actual.behaviour {
		if err := behaviour.Write(t.fleet.BehaviourPath(t.Process), want.behaviour); err != nil {
			return err
		}
	}
	switch {
	case want.down && !t.actual.down:
		t.fleet.Kill(t.Process)
	case !want.down && t.actual.down:
		if err := t.fleet.Start(t.Process); err != nil {
			return err
		}
	}
	switch {
	case want.down:
	case want.paused:
		t.fleet.Pause(t.Process)
	case t.actual.paused:
		t.fleet.Resume(t.Process)
	}
	t.actual = want
	return nil
}

// backUp freezes the node while it copies, which makes the copy one that a crash could have left.
func (t *target) backUp() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.actual.down && !t.actual.paused {
		const signalDelivery = 10 * time.Millisecond
		t.fleet.Pause(t.Process)
		defer t.fleet.Resume(t.Process)
		time.Sleep(signalDelivery)
	}
	return t.disk.backUp()
}

// revive starts a stock node afresh if damaged data has brought it down. Our own nodes must heal by themselves.
// One that joins also exits if its state sync can reach no RPC server, and its supervisor would start it again.
func (t *target) revive() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	const requestTime = 15 * time.Second // for one that was under way when a partition ended
	cutOff := t.partitions > 0 || time.Since(t.reconnected) < requestTime
	if t.StockComet && t.Joins() && cutOff && !t.corrupted {
		t.actual.down = true
		return t.reconcile() == nil
	}
	if !t.corrupted || !t.disk.stock {
		return false
	}
	t.corrupted, t.actual.down = false, true
	return t.disk.discardChain() == nil && t.reconcile() == nil
}

// notePartition counts one that begins, or with -1 one that ends.
func (t *target) notePartition(change int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.partitions, t.reconnected = t.partitions+change, time.Now()
}
