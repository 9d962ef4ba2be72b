package keeper

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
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
	errNoLiveQuorum     = errors.New("no more than two-thirds of its voting power is known to be online")
	errHeldTooLong      = errors.New("an update has been held for longer than max_hold, since it would stall the chain")
	errHeldOnAndOn      = errors.New("updates have been held for three times max_hold, each time for other keys, since they would stall the chain")
	errOtherSet         = types.ErrUnusableSet.Wrap("CometBFT has another set than x/changeover gave it, so any update could halt the chain: " +
		"the application must return staking's recorded powers, or its incumbent's Current, before it adopts the module, and only the module's updates after")
)

// decision is which set CometBFT should have after this block.
type decision struct {
	source types.Source
	set    handoff.Set
	shed   handoff.AddressSet
	swap   bool
	// swapping is set while the gate is armed, and at the swap. An overlap makes way, so that its seats are not ahead of the new set's proposers.
	swapping bool
	// whole is the set as it would be if nobody were shed.
	whole handoff.Set
	// early have seats for one block, beside set.
	early handoff.Set
	// held says why the set is not the one that the source offers, and absentees for whom it waits.
	held      error
	absentees handoff.Absentees
}

// follow decides on a block without a swap: apply what the incumbent source
// offers, less those who are shed, unless that must be held.
func (s situation) follow(view handoff.View, signed handoff.AddressSet) decision {
	stay := decision{source: s.incumbent, set: s.active, whole: s.lastApplied(), shed: types.AddressSetOf(s.activeSet.Shed), held: s.current.lack}
	if stay.held != nil {
		return stay
	}
	shedding := handoff.Shedding{Offered: s.current.set, Shed: stay.shed, Allowance: s.latest.ShedAllowance}
	phase := handoff.Phase(s.latest.Phase)
	seat := func(shed handoff.AddressSet) decision {
		held := stay
		wanted, shed := shedding.Update(s.latest.Rules(), phase, view, s.active, shed)
		if held.absentees, held.held = s.reasonToHold(wanted, view, signed); held.held != nil {
			return held
		}
		return decision{source: s.incumbent, set: wanted, whole: s.current.set, shed: shed}
	}
	shed := shedding.Next(s.latest.Rules(), s.latest.Progress(), view)
	d := seat(shed)
	// Nothing jails dead stakers while others sign, or during their grace. Another source's set must be seated as it is.
	if errors.Is(d.held, errHeldTooLong) && s.history.StakedAt(view.Now.Height+updateDelay, s.startedOn) {
		rules, _ := s.holdRules(view.Now.Height)
		if instead := seat(handoff.Shedding{Offered: s.current.set, Shed: shed}.InsteadOfStalling(rules, view, s.live(view, signed))); instead.held == nil {
			return instead
		}
	}
	// Without a record of what the held set has lost, the cap may be used up, and no seat can be given back as it was.
	if len(d.absentees) > 0 && !s.activeSet.UnseatedUnknown {
		// A key that the source no longer offers may have been convicted, so no heartbeat gives it a seat back.
		view.Heartbeats = maps.Clone(view.Heartbeats)
		for _, m := range d.whole.Only(d.shed).Without(s.current.set.Addresses()) {
			delete(view.Heartbeats, m.Address)
		}
		shedding.Offered = d.whole
		d.set, d.shed = shedding.Held(s.latest.Rules(), phase, view, s.active)
	}
	return d
}

// lastApplied is the last offer that was not held.
func (s situation) lastApplied() handoff.Set {
	unseated := types.SetOf(s.activeSet.Unseated)
	if len(unseated) == 0 && s.activeSet.ShedPower > 0 { // version 2 kept only the sum
		unseated = s.current.set.Only(types.AddressSetOf(s.activeSet.Shed)).Minus(s.active)
	}
	if len(unseated) == 0 {
		return s.active
	}
	return s.active.Plus(unseated)
}

// live lists those whom an update can count on. One who has given notice may still sign, but not for long.
func (s situation) live(view handoff.View, signed handoff.AddressSet) handoff.AddressSet {
	live := view.Live(signed)
	maps.DeleteFunc(live, func(address handoff.Address, _ bool) bool { return s.notices[address] })
	return live
}

// given is the set that CometBFT was last given.
func (s situation) given() handoff.Set {
	if s.activeSet.Unsent {
		return types.SetOf(s.activeSet.Outgoing)
	}
	return types.SetOf(s.activeSet.Validators)
}

// givenOwn is that set without any overlap.
func (s situation) givenOwn() handoff.Set { return s.given().WithoutOverlap(s.givenScale()) }

func (s situation) givenScale() int64 {
	if s.activeSet.Unsent {
		return s.activeSet.OutgoingScale
	}
	return s.activeSet.Scale
}

// checkGiven holds a set against the header of the block after the one that gave it. CometBFT halts
// on an update that removes a validator which it lacks, and never removes one that the module lacks.
func checkGiven(ctx sdk.Context, given handoff.Set) error {
	// Only tests and tools make blocks without that hash.
	if named := ctx.BlockHeader().NextValidatorsHash; len(named) > 0 && !bytes.Equal(named, types.HashOf(given)) {
		return errOtherSet
	}
	return nil
}

func (s situation) reasonToHold(wanted handoff.Set, view handoff.View, signed handoff.AddressSet) (handoff.Absentees, error) {
	if err := wanted.Validate(); err != nil {
		return nil, types.ErrUnusableSet.Wrapf("without the validators that were removed (shed), %s", err)
	}
	rules, holds := s.holdRules(view.Now.Height)
	if !holds || slices.Equal(wanted, s.active) {
		return nil, nil
	}
	if newSetUnseen(s.history, view.Now.Height) {
		return nil, errNewSetNotRunning
	}
	if s.undated { // nobody has signed yet
		return types.AbsenteesOf(s.activeSet.Absent), errNoLiveQuorum
	}
	absentees := handoff.Hold(wanted, s.live(view, signed), types.AbsenteesOf(s.activeSet.Absent), view.Now.Time)
	switch {
	case len(absentees) == 0:
		return nil, nil
	case rules.HeldUntil(wanted, absentees).After(view.Now.Time):
		if since := s.activeSet.HeldSince; since != nil && rules.HeldOnAndOn(view.Now.Time.Sub(*since)) {
			return absentees, errHeldOnAndOn
		}
		return absentees, errNoLiveQuorum
	}
	largest := slices.MaxFunc(wanted.Without(s.live(view, signed)), func(a, b handoff.Member) int { return cmp.Compare(a.Power, b.Power) })
	return absentees, fmt.Errorf("%w: the largest validator that is not known to be online is %s", errHeldTooLong, consAddress(largest.Address))
}

// newSetUnseen reports whether a swap's set has yet to be seen signing. The votes on L+1 reach the application in block L+2.
func newSetUnseen(history types.History, height int64) bool {
	inPower, changedHands := history.InPowerAt(height + updateDelay)
	return changedHands && height < inPower.HandoffHeight+2
}

// holdRules says by which rules updates are held, if they are. A chain that has never changed
// hands follows its staking module as any other does, unless a plan is pending or someone
// is shed: then validators are leaving, and a small delegation to a dead one could stall it.
// A hold outlasts its plan, or a cancellation would stall the chain.
func (s situation) holdRules(height int64) (_ handoff.Rules, holds bool) {
	if inPower, changedHands := s.history.InPowerAt(height + updateDelay); changedHands {
		return inPower.Rules(), true
	}
	return s.latest.Rules(), s.latest.Phase.Pending() || s.activeSet.ShedPower > 0 || len(s.activeSet.Absent) > 0
}

// activate carries a decision out.
func (k *Keeper) activate(ctx sdk.Context, s situation, d decision) ([]abci.ValidatorUpdate, error) {
	given := s.given()
	overlapped, scale := withOverlap(ctx, s, d)
	seated, scaled := overlapped.WithEarly(d.early)
	changes := given.ChangesTo(seated)
	activeSet := s.activeSetAfter(given, seated, d, now(ctx))
	activeSet.LastSigners, activeSet.ScaledTotals = s.lastSigners(ctx), s.activeSet.ScaledTotals
	if scale > 1 {
		activeSet.Scale = scale
	}
	if scaled && !slices.Contains(activeSet.ScaledTotals, seated.Total()) {
		activeSet.ScaledTotals = append(activeSet.ScaledTotals, seated.Total())
	}
	// A swap may change nothing for CometBFT, and its source must hear of it all the same. Early seats are none of its business,
	// and nor is shedding during a hold: it would take its update to have been applied. It hears of that when the hold ends.
	if d.swap || d.held == nil && (s.activeSet.HeldSince != nil || !slices.Equal(withoutEarly(s.givenOwn(), s.activeSet, s.latest), d.set)) {
		if err := d.source.Activated(ctx, d.set); err != nil {
			return nil, err
		}
	}
	// The next block has the commit of this one's signers, and the room of those who sign it. This set follows them.
	if err := k.keepRoom(ctx, max(len(s.activeSet.Outgoing), len(s.activeSet.Validators), len(seated))); err != nil {
		return nil, err
	}
	// Where any update could halt CometBFT, none is sent for the priorities' sake.
	watched := scale > 1 && !errors.Is(s.current.lack, errOtherSet) && types.CheckSet(ctx, seated) == nil
	repeated, err := k.followPriorities(ctx, given, seated, changes, watched)
	if err := errors.Join(err, k.recordChange(ctx, given, seated), k.recordBridge(ctx, given, seated),
		k.noteScale(ctx, ctx.BlockHeight()+updateDelay, scale, s.givenScale())); err != nil {
		return nil, err
	}
	if err := errors.Join(k.noteSeats(ctx, s.givenOwn(), changes, d), k.seatInfos(ctx, s, d), k.rememberLeavers(ctx, s, d)); err != nil {
		return nil, err
	}
	if err := announce(ctx, s, d); err != nil {
		return nil, err
	}
	if err := errors.Join(listKeys(ctx, k.awaited, s.awaited(d)), listKeys(ctx, k.leavers, s.leavers(d))); err != nil {
		return nil, err
	}
	if s.activeSet.HeldFrom != unrecorded && d.held == nil && s.history.StakedAt(ctx.BlockHeight()+1, s.startedOn) {
		if err := k.rememberHold(ctx, s.activeSet.HeldFrom); err != nil {
			return nil, err
		}
	}
	if activeSet.Alarm, err = soundAlarm(ctx, d, s.activeSet.Alarm); err != nil {
		return nil, err
	}
	// Most blocks change nothing, and need not store the whole set again.
	if !bytes.Equal(k.codec.MustMarshal(&activeSet), k.codec.MustMarshal(&s.activeSet)) {
		if err := k.activeSet.Set(ctx, activeSet); err != nil {
			return nil, err
		}
	}
	return types.UpdatesOf(append(changes, repeated...)), nil
}

func (s situation) activeSetAfter(given, seated handoff.Set, d decision, now handoff.BlockInfo) types.ActiveSet {
	unseated := d.whole.Only(d.shed).Minus(d.set)
	activeSet := types.ActiveSet{
		Validators: types.ValidatorsOf(seated),
		Early:      types.AddressesOf(s.earlyAfter(d, now.Height)),
		Shed:       types.AddressesOf(d.shed),
		ShedPower:  unseated.Total(),
		Unseated:   types.ValidatorsOf(unseated),
		Absent:     types.StoredAbsentees(d.absentees),
	}
	if !slices.Equal(given, seated) {
		activeSet.Outgoing, activeSet.OutgoingScale = types.ValidatorsOf(given), s.givenScale()
	}
	if d.held != nil {
		activeSet.HeldSince, activeSet.HeldFrom = cmp.Or(s.activeSet.HeldSince, &now.Time), cmp.Or(s.activeSet.HeldFrom, now.Height)
		activeSet.UnseatedUnknown = s.activeSet.UnseatedUnknown
	}
	if d.held != nil || len(d.shed) > 0 || len(d.early) > 0 { // an export could not tell from the seats what was offered
		activeSet.HeldHash = types.HashOf(s.current.set)
	}
	for _, departure := range s.activeSet.Departing {
		if departure.LastHeight >= now.Height {
			activeSet.Departing = append(activeSet.Departing, departure)
		}
	}
	for _, m := range given.Without(seated.Addresses()) {
		activeSet.Departing = append(activeSet.Departing, types.DepartingValidator{
			Address: m.Address[:], PubKey: types.KeyOf(m), LastHeight: now.Height + updateDelay - 1,
		})
	}
	return activeSet
}

func announce(ctx sdk.Context, s situation, d decision) error {
	var events []proto.Message
	wasShed := types.AddressSetOf(s.activeSet.Shed)
	for _, m := range d.whole.Only(d.shed).Without(wasShed) {
		events = append(events, &types.EventShed{Address: consAddress(m.Address)})
	}
	for _, m := range d.set.Only(wasShed).Without(d.shed) {
		events = append(events, &types.EventReinstated{Address: consAddress(m.Address)})
	}
	if d.held != nil && s.activeSet.HeldSince == nil {
		logger(ctx).Info("holding a change of validators", "reason", d.held)
		events = append(events, &types.EventUpdateHeld{Reason: d.held.Error()})
	}
	return ctx.EventManager().EmitTypedEvents(events...)
}
