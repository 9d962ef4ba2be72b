package keeper

import (
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// updateDelay is how many blocks after it is returned a set first signs.
const updateDelay = sdk.ValidatorUpdateDelay + 1

// situation is the module's state and its sources' offers, read once for a decision.
type situation struct {
	history   types.History // since whoever signs this block took over
	latest    types.Changeover
	inPower   types.Changeover // whose set CometBFT was last given, if any
	startedOn string
	activeSet types.ActiveSet
	active    handoff.Set        // without early seats, or an overlap
	notices   handoff.AddressSet // whose notice stands
	unseated  handoff.AddressSet // whom a running overlap no longer seats

	// undated marks a chain's first block. Its time is the genesis file's, which an export leaves as it was when the
	// chain first began. A wait that was counted from there would be over at the next block.
	undated bool

	// incumbent is the source of the active set, and current is what it offers now.
	incumbent types.Source
	current   offer
	// sourceKind is the source of a pending plan, and planned is what it offers.
	sourceKind types.Source
	planned    offer
}

func (k *Keeper) situation(ctx sdk.Context) (s situation, err error) {
	if s.history, err = k.historySince(ctx, ctx.BlockHeight()); err != nil {
		return s, err
	}
	if s.activeSet, err = k.activeSet.Get(ctx); err != nil {
		return s, err
	}
	if s.startedOn, err = k.startedOn(ctx); err != nil {
		return s, err
	}
	notices, err := readBlockInfos(ctx, k.notices)
	if err != nil {
		return s, err
	}
	s.notices = handoff.Heartbeats(notices).Ready()
	s.undated = len(ctx.VoteInfos()) == 0
	s.latest, s.active = s.history.Latest(), withoutEarly(s.activeSet.Own(), s.activeSet, s.history.Latest())
	s.inPower, _ = s.history.InPowerAt(ctx.BlockHeight() + updateDelay)
	if s.unseated, err = k.unseatedFrom(ctx, s.inPower.Overlap); err != nil {
		return s, err
	}

	if s.incumbent, err = k.sourceAt(ctx, s.history, ctx.BlockHeight()+updateDelay); err != nil {
		return s, err
	}
	if s.current, err = offerOf(ctx, s.incumbent); err != nil || !s.latest.Phase.Pending() {
		return s, err
	}
	if s.sourceKind, err = k.sourceOf(s.latest.Plan); err != nil {
		return s, err
	}
	s.planned, err = plannedOfferOf(ctx, s.sourceKind)
	return s, err
}

// view adds what the chain has heard from validators, for the rules to decide on.
func (k *Keeper) view(ctx sdk.Context, s situation) (view handoff.View, err error) {
	view = handoff.View{Now: now(ctx), Old: s.activeSet.Own(), New: s.planned.set}
	if view.Heartbeats, err = readBlockInfos(ctx, k.heartbeats); err != nil {
		return view, err
	}
	if view.Backlogged, err = k.readBacklogged(ctx); err != nil {
		return view, err
	}
	if view.Silences, err = readBlockInfos(ctx, k.silences); err != nil {
		return view, err
	}
	if view.Leaving, err = k.earlierNotices(ctx, s); err != nil {
		return view, err
	}
	if s.latest.Phase.Pending() {
		if view.Unheard, err = readBlockInfos(ctx, k.unheard); err != nil {
			return view, err
		}
		if view.Upgrade, err = k.nextUpgrade(ctx); err != nil {
			return view, err
		}
	}
	if s.latest.Phase == types.PhaseArmed {
		if view.BlockTime, err = k.usualBlockTime(ctx); err != nil {
			return view, err
		}
	}
	view.RecentBlocks, err = k.countAppHashesSince(ctx, view.Now.Time.Add(-handoff.ConfirmationTime))
	return view, err
}

// overlapping reports whether only an overlap has a seat for a validator.
func (s situation) overlapping(address handoff.Address) bool {
	if !s.inPower.Overlap.Running() || s.active.Has(address) || s.unseated[address] {
		return false
	}
	_, seated := s.inPower.Overlap.Find(address)
	return seated && s.hasRoom()
}

func now(ctx sdk.Context) handoff.BlockInfo {
	return handoff.BlockInfo{Height: ctx.BlockHeight(), Time: ctx.BlockTime()}
}
