package cluster

import (
	"context"
	"fmt"
	"time"

	"example.org/changeover/lab/rehearsal/exchange"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/internal/waiting"
)

const (
	playOver   = "play over"
	verdictKey = "verdict"
	// meetingLimit keeps one stuck host from costing the run its report.
	meetingLimit = 2 * time.Minute
	// farewellLimit is how long the hosts wait for each other once there is a verdict.
	farewellLimit = 10 * time.Second
)

// AwaitEnd is what a host other than the first does while it follows the stages.
func (c *Cluster) AwaitEnd() error {
	c.Narrator.Say("%s runs %s; %s conducts, and gets the report", c.Host.Name, site.Some(site.Names(c.Own(c.Layout.Processes))), c.Hosts[0].Name)
	err := c.Exchange.Await(c.life.Context(), playOver, new(bool))
	if err != nil && c.contact.Err() == nil {
		c.Exchange.Fail(err)
		_ = c.Exchange.Await(c.contact, playOver, new(bool)) // the others must not see our nodes vanish before that
	}
	return err
}

// Meet returns when every host has come this far, or is lost.
func (c *Cluster) Meet(stage string) {
	if c.contact.Err() != nil {
		return
	}
	c.Exchange.Reach(stage)
	if c.First() {
		ctx, cancel := context.WithTimeout(c.contact, meetingLimit)
		defer cancel()
		_ = c.Gather(ctx, stage) // what a latecomer's record lacks, the audit will miss
		_ = c.Exchange.State(c.contact, stage, true)
	}
	_ = c.Exchange.Await(c.contact, stage, new(bool))
}

// ShareVerdict has every host end as the first does.
func (c *Cluster) ShareVerdict(verdict error) {
	var why string
	if verdict != nil {
		why = verdict.Error()
	}
	ctx, cancel := context.WithTimeout(c.contact, farewellLimit)
	defer cancel()
	if c.Exchange.State(ctx, verdictKey, why) == nil {
		c.Exchange.Leave(farewellLimit)
		_ = c.Gather(ctx, exchange.Left)
	}
}

// AwaitVerdict returns what the first host gave ShareVerdict.
func (c *Cluster) AwaitVerdict() error {
	var why string
	if err := c.Exchange.Await(c.contact, verdictKey, &why); err != nil {
		return err
	}
	c.Exchange.Leave(farewellLimit)
	if why != "" {
		return fmt.Errorf("%s says: %s", c.Hosts[0].Name, why)
	}
	c.Narrator.Say("PASSED; the report is on %s", c.Hosts[0].Name)
	return nil
}

// EndPlay has the first host tell the others that it is time to wind down.
func (c *Cluster) EndPlay() {
	if c.First() {
		_ = c.Exchange.State(c.contact, playOver, true) // it fails only if we are interrupted
	}
}

// AwaitRecord returns once the first host has all that the others had recorded by some time.
func (c *Cluster) AwaitRecord(ctx context.Context, by time.Time) error {
	return waiting.Poll(ctx, 20*time.Millisecond, func() (bool, error) { return c.board.Flushed(by), nil })
}
