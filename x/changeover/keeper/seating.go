package keeper

import (
	"bytes"
	"errors"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// Why an update is held, besides its source having no usable set.
var (
	errNewSetNotRunning = errors.New("the new set has not been seen to sign yet")
	errNoLiveQuorum     = errors.New("no more than two-thirds of its power is known to be live")
)

// decision is which set CometBFT should have after this block.
type decision struct {
	source types.Source
	set    handoff.Set
	shed   handoff.Roll
	swap   bool
	// held says why the set is not the one that the source offers, and absentees for whom it waits.
	held      error
	absentees handoff.Absentees
}

// follow decides on a block without a swap: seat what the incumbent source
// offers, less those who are shed, unless that must be held.
func (s situation) follow(view handoff.View, signed handoff.Roll) decision {
	stay := decision{source: s.incumbent, set: s.seated, shed: types.RollOf(s.seating.Shed), held: s.current.lack}
	if stay.held != nil {
		return stay
	}
	shedding := handoff.Shedding{Offered: s.current.set, Shed: stay.shed, Allowance: s.latest.ShedAllowance}
	shed := shedding.Next(s.latest.Rules(), handoff.Phase(s.latest.Phase), view)
	wanted := s.current.set.Without(shed)
	if stay.absentees, stay.held = s.reasonToHold(wanted, view, signed); stay.held != nil {
		return stay
	}
	return decision{source: s.incumbent, set: wanted, shed: shed}
}

func (s situation) reasonToHold(wanted handoff.Set, view handoff.View, signed handoff.Roll) (handoff.Absentees, error) {
	if err := wanted.Validate(); err != nil {
		return nil, err
	}
	rules, holds := s.holdRules(view.Now.Height)
	if !holds || slices.Equal(wanted, s.seated) {
		return nil, nil
	}
	// The votes on L+1 reach the application in block L+2.
	if inPower, changedHands := s.history.InPowerAt(view.Now.Height + updateDelay); changedHands && view.Now.Height < inPower.HandoffHeight+2 {
		return nil, errNewSetNotRunning
	}
	absentees := rules.Hold(wanted, view.Live(signed), types.AbsenteesOf(s.seating.Absentees), view.Now.Time)
	if len(absentees) > 0 {
		return absentees, errNoLiveQuorum
	}
	return nil, nil
}

// holdRules says by which rules updates are held, if they are. A chain that has never changed
// hands follows its staking module as any other does, unless a plan is pending or someone
// is shed: then validators are leaving, and a small delegation to a dead one could stall it.
func (s situation) holdRules(height int64) (_ handoff.Rules, holds bool) {
	if inPower, changedHands := s.history.InPowerAt(height + updateDelay); changedHands {
		return inPower.Rules(), true
	}
	return s.latest.Rules(), s.latest.Phase.Pending() || s.seating.ShedPower > 0
}

// seat carries a decision out.
func (k *Keeper) seat(ctx sdk.Context, s situation, d decision) ([]abci.ValidatorUpdate, error) {
	given := s.seated
	if s.seating.Unsent {
		given = types.SetOf(s.seating.Outgoing)
	}
	changes := given.ChangesTo(d.set)
	seating := s.seatingAfter(given, d, now(ctx))
	// A swap may change nothing for CometBFT, and its source must hear of it all the same.
	if len(changes) > 0 || d.swap {
		if err := d.source.Seated(ctx, d.set); err != nil {
			return nil, err
		}
	}
	if err := announce(ctx, s, d); err != nil {
		return nil, err
	}
	if err := k.listAwaited(ctx, s.awaited(d)); err != nil {
		return nil, err
	}
	var err error
	if seating.Alarm, err = soundAlarm(ctx, d.source, s.seating.Alarm); err != nil {
		return nil, err
	}
	// Most blocks change nothing, and need not store the whole set again.
	if !bytes.Equal(k.codec.MustMarshal(&seating), k.codec.MustMarshal(&s.seating)) {
		if err := k.seating.Set(ctx, seating); err != nil {
			return nil, err
		}
	}
	return types.UpdatesOf(changes), nil
}

func (s situation) seatingAfter(given handoff.Set, d decision, now handoff.Moment) types.Seating {
	seating := types.Seating{
		Validators: types.ValidatorsOf(d.set),
		Shed:       types.AddressesOf(d.shed),
		ShedPower:  s.current.set.Only(d.shed).Total(),
		Absentees:  types.StoredAbsentees(d.absentees),
	}
	if !slices.Equal(given, d.set) {
		seating.Outgoing = types.ValidatorsOf(given)
	}
	if d.held != nil {
		if seating.HeldSince = s.seating.HeldSince; seating.HeldSince == nil {
			seating.HeldSince = &now.Time
		}
	}
	for _, departure := range s.seating.Departures {
		if departure.LastHeight >= now.Height {
			seating.Departures = append(seating.Departures, departure)
		}
	}
	for _, m := range given.Without(d.set.Roll()) {
		seating.Departures = append(seating.Departures, types.Departure{Address: m.Address[:], LastHeight: now.Height + updateDelay - 1})
	}
	return seating
}

func announce(ctx sdk.Context, s situation, d decision) error {
	var events []proto.Message
	wasShed := types.RollOf(s.seating.Shed)
	for _, m := range s.current.set.Only(d.shed).Without(wasShed) {
		events = append(events, &types.EventShed{Address: consAddress(m.Address)})
	}
	for _, m := range d.set.Only(wasShed).Without(d.shed) {
		events = append(events, &types.EventReinstated{Address: consAddress(m.Address)})
	}
	if d.held != nil && s.seating.HeldSince == nil {
		logger(ctx).Info("holding a change of validators", "reason", d.held)
		events = append(events, &types.EventUpdateHeld{Reason: d.held.Error()})
	}
	return ctx.EventManager().EmitTypedEvents(events...)
}
