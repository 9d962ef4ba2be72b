package rehearsal

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/changeover/lab/rehearsal/exchange"
	"example.org/changeover/lab/rehearsal/layout"
)

const (
	rollCall  = "roll call"
	absentKey = "absent"
	// A large run waits no longer than stragglerLimit for its last few machines: one in stragglerShare.
	stragglerLimit, stragglerShare = 45 * time.Second, 50
)

// callTheRoll returns once the hosts agree on which of them take part. If some are absent, the network is laid
// out again on the rest, which is how a spare machine comes to be used.
func (n *Network) callTheRoll() error {
	n.member.Reach(rollCall)
	if n.first() {
		if err := n.awaitHosts(); err != nil {
			return err
		}
	} else if err := n.member.Await(n.life, absentKey, new([]string)); err != nil {
		return err
	}

	n.roll.Lock() // so that a machine is either absent, or lost with its final share
	defer n.roll.Unlock()
	if n.first() {
		if err := n.member.State(n.life, absentKey, n.board.Dismiss()); err != nil {
			return err
		}
	}
	var absent []string
	if err := n.member.Await(n.life, absentKey, &absent); err != nil {
		return err
	}
	if slices.Contains(absent, n.host.Name) {
		return exchange.ErrDismissed
	}
	if len(absent) > 0 {
		n.narrator.say("going on without %s", some(absent))
		n.hosts = slices.DeleteFunc(slices.Clone(n.hosts), func(h layout.Host) bool { return slices.Contains(absent, h.Name) })
		n.Layout = layout.New(n.Scenario, n.hosts...)
		if err := n.Layout.Fits(); err != nil {
			return fmt.Errorf("there was no word from %s, and the rest are not enough: %w", some(absent), err)
		}
	}
	n.roll.closed = true
	return nil
}

func (n *Network) awaitHosts() error {
	began, said := time.Now(), time.Now()
	lastCame, before := began, len(n.hosts)
	err := poll(n.life, 20*time.Millisecond, func() (bool, error) {
		missing := n.board.Missing(rollCall)
		if len(missing) < before {
			lastCame, before = time.Now(), len(missing)
		}
		n.sayWhoIsAwaited(rollCall, missing, &said)
		onlyStragglers := len(missing) <= len(n.hosts)/stragglerShare && time.Since(lastCame) > stragglerLimit
		return len(missing) == 0 || onlyStragglers || time.Since(began) > exchange.RollCall, nil
	})
	if err != nil {
		return context.Cause(n.life)
	}
	return nil
}

// rollClosed reports whether the list of hosts and the layout are final.
func (n *Network) rollClosed() bool {
	n.roll.Lock()
	defer n.roll.Unlock()
	return n.roll.closed
}
