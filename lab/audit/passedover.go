package audit

import (
	"cmp"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

const (
	// maxAbsentProposers is that of every rehearsal's plans.
	maxAbsentProposers = 4
	// shedAfter is that of the plans in a record whose manifest names none.
	shedAfter = 10 * time.Second
)

// shedsAfter is how long a silence the run's plans shed for, or zero if they shed only on notice.
func (a *auditor) shedsAfter() time.Duration {
	if a.Manifest.OnlyNotices {
		return 0
	}
	return cmp.Or(a.Manifest.ShedAfter, shedAfter)
}

// passedOver lists the members of a leg's set that had a seat in L+1 alone. It lists none unless the plan allows that,
// they hold a third of the power at most, each was in a long run, and the chain had not heard from any of them for long enough since the plan's approval.
func (a *auditor) passedOver(leg *history.Leg) map[verify.Address]bool {
	first, wait := a.Main.Block(leg.Handoff.Height+1), a.shedsAfter()
	if wait == 0 || first == nil || first.NextSet == nil || !first.NextSet.Within(first.Set) || 3*(first.Set.Total-first.NextSet.Total) > first.Set.Total {
		return nil
	}
	if approval := a.Main.Block(max(leg.ApprovedHeight, a.Main.First)); approval == nil || leg.Handoff.Time.Sub(approval.Time) < wait {
		return nil
	}
	passed := map[verify.Address]bool{}
	for address := range first.Set.Power {
		if !first.NextSet.Has(address) {
			passed[address] = true
		}
	}
	for block, message := range a.Main.Messages() {
		beat, ok := message.Body.(*history.Heartbeat)
		if ok && !beat.Leaving && passed[beat.Validator] && block.Height < leg.Handoff.Height && leg.Handoff.Time.Sub(block.Time) < wait {
			return nil
		}
	}
	if !inLongRuns(first.Set, passed, a.confirmed(leg), leg.Handoff.Set) {
		return nil
	}
	return passed
}

// confirmed lists those who answered the last arming of a leg's gate in time for H.
func (a *auditor) confirmed(leg *history.Leg) map[verify.Address]bool {
	armed, present := leg.Handoff.Height, map[verify.Address]bool{}
	for _, block := range a.Main.Blocks {
		if block.Height < leg.Handoff.Height && block.Body != nil && block.Body.Arms {
			armed = block.Height
		}
	}
	for block, message := range a.Main.Messages() {
		if beat, ok := message.Body.(*history.Heartbeat); ok && beat.Height >= armed && block.Height < leg.Handoff.Height {
			present[beat.Validator] = !beat.Leaving
		}
	}
	return present
}

// inLongRuns reports whether each of those passed over had a turn among too many absent proposers, at once or when others had been left out.
// An absent member of the old set may have any priority, so beside one nothing can be told.
func inLongRuns(set *verify.Set, passed, present map[verify.Address]bool, old *verify.Set) bool {
	if set.PowerOf(func(a verify.Address) bool { return passed[a] }) == 0 || set.PowerOf(func(a verify.Address) bool { return old.Has(a) && !present[a] }) > 0 {
		return true
	}
	var validators []*cmttypes.Validator
	for _, member := range set.Members {
		validators = append(validators, cmttypes.NewValidator(ed25519.PubKey(member.PubKey), member.Power))
	}
	var out, inRun []record.Validator
	order, run := cmttypes.NewValidatorSet(validators), 0
	for range len(validators) + maxAbsentProposers {
		key := order.GetProposer().PubKey.Bytes()
		if run++; present[verify.AddressOf(key)] {
			run, inRun = 0, nil
		} else if passed[verify.AddressOf(key)] {
			inRun = append(inRun, record.Validator{PubKey: key})
		}
		if run > maxAbsentProposers {
			out, inRun = append(out, inRun...), nil
		}
		order.IncrementProposerPriority(1)
	}
	rest, err := set.With(out)
	return err == nil && len(out) > 0 && inLongRuns(rest, passed, present, old)
}

// earlySeatsWereHeard requires a heartbeat from each, by the block that seated it.
func (a *auditor) earlySeatsWereHeard() {
	for _, leg := range a.Legs {
		for _, block := range a.Main.Changes() {
			if block.Offered() == block.NextSet || block.Height <= leg.ApprovedHeight {
				continue
			}
			for _, address := range a.unheardAmong(block.NextSet, block.Offered(), leg.ApprovedHeight, block.Height) {
				a.failf("%v has an early seat at height %d, and has sent no heartbeat", a.Main.NodesOf(address), block.Height+1)
			}
		}
	}
}

// unheardAmong lists the seated that were not offered, and sent no heartbeat between two heights.
func (a *auditor) unheardAmong(seated, offered *verify.Set, after, before int64) (unheard []verify.Address) {
	for _, member := range seated.Members {
		if address := verify.AddressOf(member.PubKey); !offered.Has(address) && !a.heard(address, after, before) {
			unheard = append(unheard, address)
		}
	}
	return unheard
}

// findPassedOver finds a version, from start on, that is a set but for validators who were passed over. 6.3 judges their return.
func (a *auditor) findPassedOver(leg *history.Leg, set *verify.Set, start int, height int64) int {
	passed := a.passedOver(leg)
	for i := start; i < len(leg.Versions) && len(passed) > 0; i++ {
		whole := leg.Versions[i]
		accounted := func(address verify.Address) bool { return set.Has(address) || passed[address] }
		if whole.Arrived <= height && set.Within(whole.Set) && whole.Set.PowerOf(accounted) == whole.Set.Total {
			return i
		}
	}
	return -1
}
