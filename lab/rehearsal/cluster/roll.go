package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/changeover/lab/rehearsal/exchange"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/lab/rehearsal/layout"
)

const (
	rollCall  = "roll call"
	absentKey = "absent"
	// A large run waits no longer than stragglerLimit for its last few machines: one in stragglerShare.
	stragglerLimit, stragglerShare = 45 * time.Second, 50
	// lateLimit is how long after the others the machines that are listed as late may start.
	lateLimit = 30 * time.Minute
)

// callTheRoll returns once the hosts agree on which of them take part. If some are absent, the network is laid
// out again on the rest, which is how a spare machine comes to be used. Those listed as late are taken to be present.
func (c *Cluster) callTheRoll() error {
	var punctual, late []string
	for _, host := range c.Hosts {
		if host.Late {
			late = append(late, host.Name)
		} else {
			punctual = append(punctual, host.Name)
		}
	}
	c.Exchange.Reach(rollCall)
	if c.First() {
		if _, err := c.awaitHosts(punctual, exchange.RollCall); err != nil {
			return err
		}
	} else if err := c.Exchange.Await(c.life.Context(), absentKey, new([]string)); err != nil {
		return err
	}

	c.roll.Lock() // so that a machine is either absent, or lost with its final share
	defer c.roll.Unlock()
	if c.First() {
		if err := c.Exchange.State(c.life.Context(), absentKey, c.board.Dismiss(punctual)); err != nil {
			return err
		}
	}
	var absent []string
	if err := c.Exchange.Await(c.life.Context(), absentKey, &absent); err != nil {
		return err
	}
	if slices.Contains(absent, c.Host.Name) {
		return exchange.ErrDismissed
	}
	if len(absent) > 0 {
		c.Narrator.Say("going on without %s", site.Some(absent))
		c.Hosts = slices.DeleteFunc(slices.Clone(c.Hosts), func(h layout.Host) bool { return slices.Contains(absent, h.Name) })
		c.Layout = layout.New(c.Scenario, c.Hosts...)
		if err := c.Layout.Fits(); err != nil {
			return fmt.Errorf("there was no word from %s, and the rest are not enough: %w", site.Some(absent), err)
		}
	}
	c.roll.closed = true
	if c.First() && len(late) > 0 {
		c.life.Go(c.life.Context(), func(context.Context) error { return c.awaitLateHosts(late) })
	}
	return nil
}

// awaitLateHosts counts as lost those that never start, since by then the layout cannot change.
func (c *Cluster) awaitLateHosts(late []string) error {
	missing, err := c.awaitHosts(late, lateLimit)
	if err != nil {
		return err
	}
	for _, host := range c.board.Dismiss(missing) {
		c.hostLost(host, time.Now())
	}
	return nil
}

// awaitHosts returns those of some hosts that have not answered the roll call when it gives up on them.
func (c *Cluster) awaitHosts(hosts []string, limit time.Duration) (missing []string, err error) {
	began, said := time.Now(), time.Now()
	lastCame, before := began, len(hosts)
	err = waiting.Poll(c.life.Context(), 20*time.Millisecond, func() (bool, error) {
		missing = slices.DeleteFunc(c.board.Missing(rollCall), func(host string) bool { return !slices.Contains(hosts, host) })
		if len(missing) < before {
			lastCame, before = time.Now(), len(missing)
		}
		c.sayWhoIsAwaited(rollCall, missing, &said)
		onlyStragglers := len(missing) <= len(hosts)/stragglerShare && time.Since(lastCame) > stragglerLimit
		return len(missing) == 0 || onlyStragglers || time.Since(began) > limit, nil
	})
	if err != nil {
		return nil, context.Cause(c.life.Context())
	}
	return missing, nil
}

// rollClosed reports whether the list of hosts and the layout are final.
func (c *Cluster) rollClosed() bool {
	c.roll.Lock()
	defer c.roll.Unlock()
	return c.roll.closed
}

// Gather waits for every host to reach a stage, and says who is holding it up.
func (c *Cluster) Gather(ctx context.Context, stage string) error {
	said := time.Now()
	return waiting.Poll(ctx, 20*time.Millisecond, func() (bool, error) {
		missing := c.board.Missing(stage)
		c.sayWhoIsAwaited(stage, missing, &said)
		return len(missing) == 0, nil
	})
}

func (c *Cluster) sayWhoIsAwaited(stage string, missing []string, lastSaid *time.Time) {
	const every = 10 * time.Second
	if len(missing) > 0 && time.Since(*lastSaid) > every {
		*lastSaid = time.Now()
		c.Narrator.Say("%s: still waiting for %s", stage, site.Some(missing))
	}
}
