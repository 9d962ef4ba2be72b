package keeper

import (
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// takeAttendance tells the kinds of source that ask who is running.
func (k *Keeper) takeAttendance(ctx sdk.Context) error {
	if len(ctx.VoteInfos()) == 0 { // a chain's first block knows of nobody, and has no true time
		return nil
	}
	for _, kind := range k.sourceKinds {
		attentive, asks := kind.(types.Attentive)
		if !asks {
			continue
		}
		attendance, err := k.attendance(ctx, kind)
		if err != nil {
			return err
		}
		if err := attentive.Attend(ctx, attendance); err != nil {
			return err
		}
	}
	return nil
}

func (k *Keeper) attendance(ctx sdk.Context, kind types.SourceKind) (a types.Attendance, err error) {
	history, err := k.historySince(ctx, ctx.BlockHeight())
	if err != nil {
		return a, err
	}
	if a.Incumbent, err = k.termsAt(ctx, history, ctx.BlockHeight()+updateDelay); err != nil {
		return a, err
	}
	latest := history.Latest()
	if a.Rules = latest.Rules(); latest.Phase.Pending() {
		if a.Planned, err = latest.Plan.Terms(); err != nil {
			return a, err
		}
	}
	if own := sdk.MsgTypeURL(kind.Terms()); sdk.MsgTypeURL(a.Incumbent) != own && latest.Plan.Source.GetTypeUrl() != own {
		return a, nil
	}
	var view handoff.View
	if view.Heartbeats, err = readBlockInfos(ctx, k.heartbeats); err != nil {
		return a, err
	}
	if view.Silences, err = readBlockInfos(ctx, k.silences); err != nil {
		return a, err
	}
	err = k.appHashes.Walk(ctx, nil, func(_ int64, oldest types.RecentAppHash) (stop bool, _ error) {
		a.Earliest = oldest.Block.Time
		return true, nil
	})
	if err != nil {
		return a, err
	}
	a.Heartbeats, a.Ready, a.Live = view.Heartbeats, view.Heartbeats.Ready(), view.Live(votersWhere(ctx, present).Addresses())
	activeSet, err := k.activeSet.Get(ctx)
	a.Shed = types.AddressSetOf(activeSet.Shed)
	a.Held = activeSet.HeldSince != nil || newSetUnseen(history, ctx.BlockHeight())
	return a, err
}
