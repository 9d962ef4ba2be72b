package follow

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/handoff/following"
	"example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/internal/stored"
	changeover "example.org/changeover/x/changeover/types"
)

var _ changeover.Attentive = (*Keeper)(nil)

// Attend applies the proofs that have waited, and decides what to offer.
func (k *Keeper) Attend(ctx sdk.Context, attendance changeover.Attendance) error {
	seatings, err := k.keepOnly(ctx, attendance.Incumbent, attendance.Planned)
	if err != nil {
		return err
	}
	together := 1
	if len(seatings) == 2 && providerOf(seatings[0].Terms) == providerOf(seatings[1].Terms) {
		together = 2
	}
	for sharing := range slices.Chunk(seatings, together) {
		p, err := k.proofsOf(ctx, sharing[0].Terms)
		if err != nil {
			return err
		}
		if err := errors.Join(k.noteTrustingPeriod(ctx, p), k.endWaits(ctx, p, sharing)); err != nil {
			return err
		}
		for _, seating := range sharing {
			if err := k.seat(ctx, seating, p, attendance); err != nil {
				return err
			}
		}
	}
	return nil
}

func (k *Keeper) seat(ctx sdk.Context, s types.Seating, p *proofs, attendance changeover.Attendance) error {
	was := k.codec.MustMarshal(&s)
	if p.entries != nil {
		p.nominate(&s)
	}
	seats, candidates := changeover.SetOf(s.Seats), changeover.SetOf(s.Candidates)
	barred, err := k.barredAmong(ctx, slices.Concat(seats, candidates).Addresses())
	if err != nil {
		return err
	}
	resigned, resignedErr := k.profiles.Resigned(ctx, candidates.Addresses())
	unproven, err := k.awaitsStakes(ctx, p, s.Terms)
	if err = errors.Join(err, resignedErr); err != nil {
		return err
	}
	if candidates = candidates.Without(barred).Without(resigned); s.InPower {
		roll := rollOf(ctx, attendance, candidates, barred)
		// A set from before the client was cut off may be the forgery that did it, so no step is taken towards one.
		roll.Held = roll.Held || p.CutOff || p.Set != nil && !p.Set.Proven.Time.After(p.ProveAfter)
		roll.Superseded = p.setIsRipe(ctx, types.RulesOf(s.Terms))
		if seats, err = k.move(ctx, s.Terms, seats, roll, unproven); err != nil {
			return err
		}
	} else {
		// A swap goes straight to the target: linked chains are brought its header.
		if seats = following.Capped(candidates.Only(attendance.Ready), types.RulesOf(s.Terms).Cap); int64(len(seats)) > s.PeakReady {
			s.PeakReady, s.PeakTime = int64(len(seats)), ctx.BlockTime()
		}
	}
	s.Seats = changeover.ValidatorsOf(seats)
	stands := standing{&s, p, seats, candidates, barred, attendance.Rules, ctx.BlockTime(), unproven}
	if s.InPower || stands.shortage() != "" {
		s.EnoughSince = nil
	} else if s.EnoughSince == nil {
		s.EnoughSince = &stands.now
	}
	s.Trouble = stands.trouble()
	if bytes.Equal(was, k.codec.MustMarshal(&s)) {
		return nil
	}
	return k.seatings.Set(ctx, s.InPower, s)
}

// nominate lists the candidates that a seating's terms allow.
func (p *proofs) nominate(s *types.Seating) {
	admits, powers := s.Terms.Admission(), p.Set.Powers()
	var counting, listed []handoff.Member
	for _, entry := range p.waiting {
		if entry.Tag != "" && admits(entry.Operator) {
			listed = append(listed, changeover.MemberOf(entry.PubKey, 1))
		}
	}
	for _, operator := range slices.Sorted(maps.Keys(p.entries)) {
		if entry := p.entries[operator]; admits(operator) {
			listed = append(listed, changeover.MemberOf(entry.PubKey, 1))
			counting = append(counting, changeover.MemberOf(entry.PubKey, entry.Weight(powers[string(entry.KeyHash)])))
			delete(powers, string(entry.KeyHash)) // no power counts twice, whatever a header has claimed
		}
	}
	candidates := handoff.Set(nil).Apply(counting)
	s.Candidates = changeover.ValidatorsOf(candidates)
	s.Expected = changeover.ValidatorsOf(handoff.Set(nil).Apply(listed).Without(candidates.Addresses()))
}

func rollOf(ctx sdk.Context, attendance changeover.Attendance, candidates handoff.Set, barred handoff.AddressSet) following.Roll {
	absent := handoff.AddressSet{}
	for _, vote := range ctx.VoteInfos() {
		if vote.BlockIdFlag == cmtproto.BlockIDFlagAbsent {
			absent[changeover.AddressOf(vote.Validator.Address)] = true
		}
	}
	// While a plan is pending the shed stay offered, since that is how they count against its cap.
	if attendance.Planned == nil {
		maps.Copy(absent, attendance.Shed)
	}
	return following.Roll{
		Now: now(ctx), Candidates: candidates, Absent: absent, Barred: barred, Shed: attendance.Shed, Held: attendance.Held,
		Ready: attendance.Ready, Heartbeats: attendance.Heartbeats, Earliest: attendance.Earliest, Live: attendance.Live,
	}
}

// move gives the seats in power after this block.
func (k *Keeper) move(ctx sdk.Context, terms types.Terms, seats handoff.Set, roll following.Roll, awaitsStakes bool) (handoff.Set, error) {
	was, err := k.pace.Get(ctx)
	if err != nil {
		return nil, err
	}
	roll.OperatorOf = func(seat handoff.Address) string {
		binding, unread := stored.OrNil(k.bindings.Get(ctx, seat[:]))
		err = errors.Join(err, unread)
		return string(accountOf(binding.GetOperator()))
	}
	// Each set may await stakes anew, so the step's own wait is bounded too.
	roll.Superseded = roll.Superseded || awaitsStakes && ctx.BlockTime().Sub(was.Stepped)-terms.Step < terms.MaxHeaderAge()
	next := was.Seats(seats).Next(types.RulesOf(terms), roll)
	for _, m := range seats {
		if _, absent := next.Suspended[m.Address]; absent && !next.Set.Has(m.Address) {
			err = errors.Join(err, ctx.EventManager().EmitTypedEvent(&types.EventUnseated{Address: sdk.ConsAddress(m.Address[:]).String()}))
		}
	}
	if pace := types.PaceOf(next); !bytes.Equal(k.codec.MustMarshal(&pace), k.codec.MustMarshal(&was)) {
		err = errors.Join(err, k.pace.Set(ctx, pace))
	}
	return next.Set, err
}
