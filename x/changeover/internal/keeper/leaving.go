package keeper

import (
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// A need is what the chain has of a validator's votes.
type need struct {
	// now is set if those who sign, and have given no notice, have no quorum without it.
	now bool
	// briefly is set if the chain could stall if it stopped now, but not once it had signed a few more blocks.
	briefly bool
}

// describeLeaving fills in whether a key may go. The command leave, a node's stop and the guides' loops all go by this.
func (k *Keeper) describeLeaving(ctx sdk.Context, s situation, address handoff.Address, status *types.QueryValidatorStatusResponse) error {
	own, err := k.needOf(ctx, s, address)
	if err != nil {
		return err
	}
	wanted := s.wants(address)
	if !wanted && !status.Awaited {
		seatedOnce, err := k.hadSeat(ctx, address)
		if err != nil {
			return err
		}
		status.Unknown = !seatedOnce
	}
	_, changedHands := s.history.InPowerAt(ctx.BlockHeight())
	status.Needed, status.MustStay = own.now, own.briefly
	// While a plan's set is unknown, anyone may turn out to be in it.
	status.MayLeave = changedHands && s.planned.lack == nil && !wanted && !status.Unknown && !status.Needed
	if status.MayLeave {
		convicted, err := k.payroll.Convicted(ctx)
		if err != nil {
			return err
		}
		status.Barred = convicted[address]
	}
	status.LeaversStay, err = k.leaversStay(ctx, s)
	return err
}

// wants reports whether a key has a seat, is about to lose one, or is offered one.
func (s situation) wants(address handoff.Address) bool {
	for _, departure := range s.activeSet.Departing {
		if types.AddressOf(departure.Address) == address {
			return true
		}
	}
	return s.overlapping(address) || s.active.Has(address) || s.current.wants(address) || s.planned.wants(address)
}

// hadSeat asks x/slashing of those whom staking removed before a handoff, since the module keeps no record of them.
func (k *Keeper) hadSeat(ctx sdk.Context, address handoff.Address) (bool, error) {
	if k.slashing != nil && k.slashing.HasValidatorSigningInfo(ctx, address[:]) {
		return true, nil
	}
	return k.former.Has(ctx, address[:])
}

func (s situation) nextOwnSigners() handoff.Set {
	return types.SetOf(nextSigners(s.activeSet)).WithoutOverlap(nextScale(s.activeSet))
}

// awaitsLastBlock is true after H. No notice is taken then, so nothing shows who else is stopping before L.
func (s situation) awaitsLastBlock(height int64) bool {
	return s.latest.Phase == types.PhaseCommitted && height < s.latest.HandoffHeight
}

func (k *Keeper) needOf(ctx sdk.Context, s situation, address handoff.Address) (n need, _ error) {
	next, shed := s.nextOwnSigners(), types.AddressSetOf(s.activeSet.Shed)
	if !next.Has(address) && !s.active.Has(address) {
		return n, nil
	}
	view, err := k.view(ctx, s)
	if err != nil {
		return n, err
	}
	view.Leaving[address] = true
	delete(view.Heartbeats, address)
	stayers := func(outlook handoff.View) (handoff.AddressSet, bool) {
		staying := outlook.Staying(next.Apply(s.active))
		return staying, next.HasQuorum(staying) && s.active.HasQuorum(staying)
	}
	_, enough := stayers(view)
	switch n.now = !enough; {
	case !next.Has(address):
		return n, nil
	case !s.latest.Phase.Pending():
		n.briefly = s.awaitsLastBlock(ctx.BlockHeight())
		return n, nil
	}
	s.undated = false // a query has no votes
	for _, outlook := range view.Outlooks(shed) {
		staying, enough := stayers(outlook)
		if enough {
			// Leavers keep their seats only because the chain can shed them when the next one goes. So it must first hear of that.
			n.briefly = !s.notices[address] && len(next.Only(s.notices).Without(shed)) > 0
			return n, nil
		}
		// An armed gate is about to free it by the swap, even if no shedding could.
		if n.briefly = s.latest.Phase == types.PhaseArmed || s.follow(outlook, staying).set.HasQuorum(staying); n.briefly {
			return n, nil
		}
	}
	return n, nil
}

// leaversStay asks of one who has given notice and still signs. The answer is the same for each, since it counts on none of them.
func (k *Keeper) leaversStay(ctx sdk.Context, s situation) (bool, error) {
	if !s.latest.Phase.Pending() || len(s.notices) == 0 {
		return s.awaitsLastBlock(ctx.BlockHeight()), nil
	}
	for _, leaver := range s.nextOwnSigners().Only(s.notices) {
		switch silent, err := k.silences.Has(ctx, leaver.Address[:]); {
		case err != nil:
			return false, err
		case !silent:
			n, err := k.needOf(ctx, s, leaver.Address)
			return n.briefly, err
		}
	}
	return false, nil
}
