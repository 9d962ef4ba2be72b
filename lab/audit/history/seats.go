package history

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

const (
	// Rounding is how far a share may be from what it should be, since powers are whole numbers.
	Rounding   = 1e-6
	stepsInDay = 24
)

// traceFollowedSets works out no set beforehand, since that depends on who was running. It takes each set that the chain
// seated, and keeps it as one of the source's only if the hub's own record accounts for it.
func (r *Run) traceFollowedSets(leg *Leg) error {
	var everyone []record.Validator // stands for the new set until there is one
	for _, listing := range leg.Follow.Listings {
		everyone = append(everyone, record.Validator{PubKey: listing.PubKey, Power: r.Hub.Genesis.Power[verify.AddressOf(listing.HubKey)]})
	}
	if last := len(r.Legs) - 1; last >= 0 && r.Legs[last].Follow != nil { // a plan on the same terms takes the seats as they are
		leg.Versions = r.Legs[last].Versions
		return r.Legs[last].SourceErr
	}
	if err := leg.offer(everyone, math.MaxInt64); err != nil {
		return err
	}
	r.traceEdits()
	s := &seats{Run: r, Following: leg.Follow, shown: r.showings(leg)}
	swaps := len(r.Legs)
	for _, block := range r.possibleHandoffs() {
		if block.Height > leg.ApprovedHeight && r.announced(block) {
			if swaps++; swaps > len(r.Manifest.Route) || r.Manifest.Route[swaps-1].Follow == nil {
				break
			}
		}
		var err error
		switch {
		case swaps == len(r.Legs):
			continue
		case s.first == nil:
			leg.BasedOn, err = s.begin(block)
		default:
			err = s.change(block)
		}
		if whole := s.remember(block); err == nil {
			err = leg.offer(whole, block.Height)
		}
		if err != nil {
			leg.Misseated = append(leg.Misseated, fmt.Errorf("the set of height %d: %w", block.Height+1, err))
		}
	}
	return nil
}

// seats are those of a chain that follows the hub, as of its last change.
type seats struct {
	*Run
	*record.Following
	shown []showing

	first, last, stepped *Block // that named the first set, the last, and the last that was a step
	members              []record.Validator
	// withheld are those who were shed or passed over, and since when. They are still offered seats, whose powers move unseen.
	withheld map[verify.Address]*Block
	unseated []verify.Address // by the change in hand
}

// seated is what a block names, in shares of the first set's total, without the next source's early seats.
func (s *seats) seated(block *Block) verify.Shares {
	shares := block.NextSet.SharesOf(s.first.NextSet.Total)
	maps.DeleteFunc(shares, func(a verify.Address, _ float64) bool { return block.NextSet.Power[a] == 1 && !block.Set.Has(a) })
	return shares
}

func (s *seats) offered() verify.Shares {
	shares := verify.Shares{}
	for _, member := range s.members {
		shares[verify.AddressOf(member.PubKey)] = float64(member.Power) / float64(s.first.NextSet.Total)
	}
	return shares
}

// remember returns the set with those who are withheld from it, who share what it lacks of the whole. Whether they may be is for 5.2 to say.
func (s *seats) remember(block *Block) []record.Validator {
	seated, was, withheld := s.seated(block), s.offered(), map[verify.Address]*Block{}
	maps.DeleteFunc(was, func(a verify.Address, _ float64) bool {
		return seated[a] > 0 || isWhole(seated) || slices.Contains(s.unseated, a)
	})
	members := slices.DeleteFunc(slices.Clone(block.NextSet.Members), func(m record.Validator) bool { return seated[verify.AddressOf(m.PubKey)] == 0 })
	for _, member := range s.members {
		if address := verify.AddressOf(member.PubKey); was[address] > 0 {
			member.Power = max(1, int64(float64(member.Power)*(1-seated.Sum())/was.Sum()))
			members, withheld[address] = append(members, member), cmp.Or(s.withheld[address], s.last)
		}
	}
	s.last, s.members, s.withheld, s.unseated = block, members, withheld, nil
	return members
}

func isWhole(shares verify.Shares) bool { return shares.Sum() > 1-Rounding }

// begin holds the set at L to be exactly what some of a mandate's members are due. It returns the hub's header that names their powers.
func (s *seats) begin(block *Block) (*Block, error) {
	s.first, s.stepped = block, block
	seated, err := s.seated(block), errors.New("no set of the hub had been proven, and waited for the delay")
	for _, m := range s.mandates(s.Following, s.shown, block.Height-1) {
		var power int64
		powers := map[verify.Address]int64{}
		for address := range seated {
			powers[address], power = m.Power[address], power+m.Power[address]
		}
		switch err = s.mayTakeSeats(block, m, seated); {
		case err != nil:
		case len(seated) < s.MinValidators || float64(power) < (s.MinOptedIn-Rounding)*float64(m.Header.NextSet.Total):
			err = fmt.Errorf("its %d validators, with %d of the hub's %d, are too few for the plan", len(seated), power, m.Header.NextSet.Total)
		default:
			if err = s.differences(seated, verify.Capped(powers, s.PowerCap), nil, 0); err == nil {
				return m.Header, nil
			}
		}
	}
	return nil, err
}

// mayTakeSeats asks of each newcomer an opt-in, and a heartbeat since it last lost a seat.
func (s *seats) mayTakeSeats(block *Block, m Mandate, seated verify.Shares) error {
	for address := range seated {
		switch {
		case s.offered()[address] > 0:
		case m.Power[address] == 0:
			return fmt.Errorf("%v has a seat, and by the hub's record no opt-in that counts", s.Main.NodesOf(address))
		case !s.wasHeard(address, block):
			return fmt.Errorf("%v has a seat, and had given no sign of running", s.Main.NodesOf(address))
		}
	}
	return nil
}

func (s *seats) wasHeard(address verify.Address, by *Block) (heard bool) {
	var lastSeated int64
	for _, block := range s.Main.Between(0, by.Height) {
		if block.Set.Has(address) {
			lastSeated = block.Height
		}
	}
	for block, message := range s.Main.Messages() {
		if beat, ok := message.Body.(*Heartbeat); ok && beat.Validator == address && !beat.Leaving && block.Height < by.Height {
			heard = heard || block.Height >= lastSeated-1
		}
	}
	return heard || lastSeated == by.Height
}

// change accounts for a later set: as the last without some who were absent or signed twice, or as one step from it towards what is due.
func (s *seats) change(block *Block) error {
	seated, offered := s.seated(block), s.offered()
	if seated.Sum() > 1+Rounding {
		return errors.New("it has more power in all than the first")
	}
	missing := slices.DeleteFunc(slices.Collect(maps.Keys(offered)), func(a verify.Address) bool { return seated[a] > 0 })
	unseen := slices.Collect(maps.Keys(s.withheld))
	if !isWhole(seated) {
		unseen = append(unseen, missing...)
	}
	forfeited := slices.DeleteFunc(missing, func(a verify.Address) bool { return !s.forfeited(a, block) })
	if s.findUnseated(seated, forfeited, unseen, 0) {
		return nil
	}
	err := s.step(block, offered, seated, unseen)
	if err != nil && len(s.withheld) > 1 && s.findUnseated(seated, forfeited, unseen, s.drift(block)) {
		return nil
	}
	s.stepped = block
	return err
}

// findUnseated reports whether the seats are the last ones without some of those who have forfeited theirs.
func (s *seats) findUnseated(seated verify.Shares, forfeited, unseen []verify.Address, slack float64) bool {
	operators := map[verify.Address]string{}
	for _, listing := range s.Listings {
		operators[verify.AddressOf(listing.PubKey)] = listing.Operator
	}
	for unseated := range subsets(forfeited) {
		rest := s.offered()
		maps.DeleteFunc(rest, func(a verify.Address, _ float64) bool { return slices.Contains(unseated, a) })
		allowed := 0.0
		if len(unseated) > 0 {
			rest, allowed = rest.Refilled(s.PowerCap, operators), slack
		}
		if s.differences(seated, rest, unseen, allowed) == nil {
			s.unseated = unseated
			return true
		}
	}
	return false
}

// drift is how wrong a guess may be of how several who are withheld share their power.
func (s *seats) drift(now *Block) (most float64) {
	for _, since := range s.withheld {
		most = max(most, s.DailyTurnover/stepsInDay*math.Ceil(float64(now.Time.Sub(since.Time))/float64(s.Step)))
	}
	return most
}

func (s *seats) step(block *Block, from, to verify.Shares, unseen []verify.Address) error {
	// A set is decided in the block before the one that names it.
	since := s.Main.Block(block.Height - 1).Time.Sub(s.Main.Block(s.stepped.Height - 1).Time)
	from = maps.Clone(from)
	for _, address := range unseen {
		from[address] = to[address]
	}
	if moved := max(from.Gain(to), to.Gain(from)); moved > s.DailyTurnover/stepsInDay+Rounding || since < s.Step {
		return fmt.Errorf("%.2f%% of the power moved, %s after the last step, where the plan allows %.2f%% in %s", 100*moved, since, 100*s.DailyTurnover/stepsInDay, s.Step)
	}
	err := errors.New("no set of the hub counted")
	for height := s.last.Height; height < block.Height; height++ { // it may have been held back since it was decided
		for _, m := range s.mandates(s.Following, s.shown, height) {
			if err = s.mayTakeSeats(block, m, to); err != nil {
				continue
			}
			for left := range subsets(m.Doubtful) {
				powers := maps.Clone(m.Power)
				maps.DeleteFunc(powers, func(a verify.Address, _ int64) bool {
					return slices.Contains(left, a) || to[a] == 0 && s.offered()[a] == 0
				})
				if err = s.differences(to, onTheWay(from, to, verify.Capped(powers, s.PowerCap), unseen), unseen, 0); err == nil {
					return nil
				}
			}
		}
	}
	return fmt.Errorf("it is no step towards the hub's set: %w", err)
}

// onTheWay is the point between some shares and a target that they must be at, if the one that has farthest to go is where it is.
func onTheWay(from, now, target verify.Shares, unseen []verify.Address) verify.Shares {
	point := maps.Clone(from)
	maps.Copy(point, target)
	var farthest, part float64
	for address := range point {
		if gap := target[address] - from[address]; math.Abs(gap) > farthest && !slices.Contains(unseen, address) {
			farthest, part = math.Abs(gap), min(max((now[address]-from[address])/gap, 0), 1)
		}
	}
	for address := range point {
		point[address] = from[address] + part*(target[address]-from[address])
	}
	return point
}

// differences names the greatest, if there is any beyond rounding and some slack.
func (s *seats) differences(seated, due verify.Shares, except []verify.Address, slack float64) (err error) {
	greatest := slack + Rounding
	for _, address := range slices.Concat(slices.Collect(maps.Keys(seated)), slices.Collect(maps.Keys(due))) {
		if gap := math.Abs(seated[address] - due[address]); gap > greatest && !slices.Contains(except, address) {
			greatest, err = gap, fmt.Errorf("%v has %.4f%% of the power, and is due %.4f%%", s.Main.NodesOf(address), 100*seated[address], 100*due[address])
		}
	}
	return err
}

// forfeited reports whether a key had signed twice, or had lately missed half of the commits in the time of a step.
func (s *seats) forfeited(address verify.Address, by *Block) bool {
	if s.Main.SignedTwice(address, by.Height) {
		return true
	}
	for _, end := range slices.Backward(s.Main.Between(s.first.Height, by.Height-1)) {
		var missed int64
		for _, block := range slices.Backward(s.Main.Between(s.first.Height-1, end.Height)) {
			if block.Body == nil || !slices.ContainsFunc(block.Body.Signers, func(signer Signer) bool { return signer.Address == address }) {
				missed++
			}
			blocks := end.Height - block.Height + 1
			if blocks >= FollowingBlocks && end.Time.Sub(s.Main.Block(block.Height-1).Time) >= s.Step && 2*missed >= blocks {
				return true
			}
		}
		if s.Main.Block(by.Height-1).Time.Sub(end.Time) > s.Step {
			break
		}
	}
	return false
}

// subsets yields all of them, the empty one first. Of a long list it yields only that and the whole.
func subsets(list []verify.Address) iter.Seq[[]verify.Address] {
	const long = 10
	return func(yield func([]verify.Address) bool) {
		if len(list) > long {
			_ = yield(nil) && yield(list)
			return
		}
		for mask := range 1 << len(list) {
			var subset []verify.Address
			for i, address := range list {
				if mask>>i&1 == 1 {
					subset = append(subset, address)
				}
			}
			if !yield(subset) {
				return
			}
		}
	}
}
