package handoff

import (
	"cmp"
	"fmt"
	"time"
)

// Rules are what a plan may tune. None of them can lower the quorum.
type Rules struct {
	// Margin is the ready share at which the gate opens without waiting.
	Margin Fraction
	// Patience is how long, below the margin, ready power must reach no new high. It also bounds the wait for a backlog to clear, and for absent proposers.
	Patience time.Duration
	// ArmingBlocks is the fewest blocks for which the gate must stay open.
	ArmingBlocks int64
	// HeartbeatLife is how long a heartbeat counts.
	HeartbeatLife time.Duration
	// MaxAbsentProposers is the longest run of absent proposers that the gate opens into without waiting.
	MaxAbsentProposers int64
	// ShedAfter, unless it is zero, is how long a validator may be silent before it is shed or passed over without its notice.
	//
	// It lets a chain outlive crashes that add up to a third before it has jailed them, and spares unmodified nodes a long run of absent proposers.
	// It is off since whoever can silence validators for this long then needs only 22.2% of the stake to fork the chain. Turn it on
	// if the chain jails too slowly for validators that are expected to vanish. See journal/shedding-on-notice.md.
	ShedAfter time.Duration
	// ShedCap is the most that may be shed, of the power at approval.
	ShedCap Fraction
	// MaxHold is how long an update that lacks a live quorum waits for each absent validator before the alarm is raised.
	MaxHold time.Duration
	// Grace is how long after the switch a late validator is not reported as down.
	Grace time.Duration
	// Overlap, unless it is zero, is how long after the switch the old validators go on signing: see [Overlap].
	//
	// It lets light clients cross with no courier. It is off since it needs two-thirds of the old power to keep its nodes running, and adds
	// their votes to every block. Turn it on if a counterparty takes headers only from its own relayers. See journal/overlap.md.
	Overlap time.Duration
	// OverlapPay is their share of the fees and inflation meanwhile.
	OverlapPay Fraction
}

const (
	// A heartbeat names a height two blocks old and takes up to two more to
	// land, so no confirmation could be answered in fewer blocks than this.
	minArmingBlocks = 5
	maxArmingBlocks = 10_000
	// The chain remembers an app hash for each block of a heartbeat's life.
	maxHeartbeatLife = 10 * time.Minute
)

// WithDefaults fills in every rule that was left at zero, but for ShedAfter and Overlap, whose default that is.
func (r Rules) WithDefaults() Rules {
	return Rules{
		Margin:        cmp.Or(r.Margin, Fraction{95, 100}),
		Patience:      cmp.Or(r.Patience, 2*time.Minute),
		ArmingBlocks:  cmp.Or(r.ArmingBlocks, 6),
		HeartbeatLife: cmp.Or(r.HeartbeatLife, 20*time.Second),
		// Round r of an absent proposer costs 4+r seconds at CometBFT's default timeouts, and each height
		// passes only one of them. Four in a row make slow blocks for 54 s, within the promised 60.
		MaxAbsentProposers: cmp.Or(r.MaxAbsentProposers, 4),
		ShedAfter:          r.ShedAfter,
		ShedCap:            cmp.Or(r.ShedCap, Fraction{1, 3}),
		MaxHold:            cmp.Or(r.MaxHold, time.Hour),
		Grace:              cmp.Or(r.Grace, time.Hour),
		Overlap:            r.Overlap,
		OverlapPay:         cmp.Or(r.OverlapPay, Fraction{1, 20}),
	}
}

// Validate names the first rule that is out of range.
func (r Rules) Validate() error {
	switch {
	case !r.Margin.IsShare() || r.Margin.Compare(Fraction{2, 3}) <= 0:
		return fmt.Errorf("margin is %s, but must be more than 2/3 and at most 1", r.Margin)
	case !r.ShedCap.IsShare() || r.ShedCap.Compare(Fraction{1, 2}) > 0:
		return fmt.Errorf("shed cap is %s, but must be from 0 to 1/2", r.ShedCap)
	case r.ArmingBlocks < minArmingBlocks || r.ArmingBlocks > maxArmingBlocks:
		return fmt.Errorf("arming blocks is %d, but must be from %d to %d", r.ArmingBlocks, minArmingBlocks, maxArmingBlocks)
	case r.HeartbeatLife < time.Second || r.HeartbeatLife > maxHeartbeatLife:
		return fmt.Errorf("heartbeat life is %s, but must be from 1s to %s", r.HeartbeatLife, maxHeartbeatLife)
	case r.Overlap < 0 || r.Overlap > maxOverlap:
		return fmt.Errorf("overlap is %s, but must be from 0s to %s", r.Overlap, maxOverlap)
	case !r.OverlapPay.IsShare():
		return fmt.Errorf("overlap pay is %s, but must be from 0 to 1", r.OverlapPay)
	case r.MaxAbsentProposers < 0:
		return fmt.Errorf("max absent proposers is %d, but must not be negative", r.MaxAbsentProposers)
	case min(r.Patience, r.ShedAfter, r.MaxHold, r.Grace) < 0:
		return fmt.Errorf("patience (%s), shed after (%s), max hold (%s) and grace (%s) must not be negative",
			r.Patience, r.ShedAfter, r.MaxHold, r.Grace)
	}
	return nil
}
