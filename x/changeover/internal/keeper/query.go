package keeper

import (
	"context"
	"encoding/hex"
	"errors"
	"time"

	"cosmossdk.io/collections"
	errorsmod "cosmossdk.io/errors"
	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/module/family"
	"example.org/changeover/x/changeover/types"
)

// The chain learns a height's app hash one block later. One more block of lag
// lets a peer that is a block behind accept the heartbeat too.
const heartbeatLag = 2

// Queries answers the module's queries.
func (k *Keeper) Queries() types.QueryServer { return queries{k} }

type queries struct{ *Keeper }

func (q queries) Status(goCtx context.Context, _ *types.QueryStatusRequest) (*types.QueryStatusResponse, error) {
	ctx, s, err := q.read(goCtx)
	if err != nil {
		return nil, err
	}
	view, err := q.view(ctx, s)
	if err != nil {
		return nil, err
	}
	answer := &types.QueryStatusResponse{
		Height:     ctx.BlockHeight(),
		Changeover: s.latest,
		Active:     describe(s.active, view),
		HeldSince:  s.activeSet.HeldSince,
		Alarm:      s.activeSet.Alarm,
		ShedPower:  s.activeSet.ShedPower,
	}
	answer.Incumbent, answer.Authority = s.startedOn, family.Authority(ctx, q.authority)
	if answer.UnbondingTime, err = q.unbondingTime(ctx); err != nil {
		return nil, err
	}
	history, err := q.Keeper.History(ctx)
	if err != nil {
		return nil, err
	}
	for _, changeover := range history {
		if changeover.Phase.Swapped() {
			answer.Handoffs++
		}
		settles := changeover.SwitchTime.Add(settlesAfter(changeover, answer.UnbondingTime))
		if changeover.Phase == types.PhaseSwitched && (answer.Settles == nil || settles.After(*answer.Settles)) {
			answer.Settles = &settles
		}
	}
	shed := types.AddressSetOf(s.activeSet.Shed)
	for _, m := range s.lastApplied().Only(shed).Apply(s.current.set.Only(shed)) {
		answer.Shed = append(answer.Shed, consAddress(m.Address))
	}
	if len(s.activeSet.Absent) > 0 && s.current.lack == nil {
		rules, _ := s.holdRules(view.Now.Height)
		answer.HeldUntil = new(rules.HeldUntil(s.current.set.Without(shed), types.AbsenteesOf(s.activeSet.Absent)))
	}
	if answer.Overlap, err = q.describeOverlap(ctx, s, view); err != nil {
		return nil, err
	}
	if s.inPower.Overlap.Running() {
		if answer.OverlapPlanId = s.inPower.Id; s.inPower.Phase == types.PhaseSwitched {
			answer.OverlapUntil = new(s.inPower.SwitchTime.Add(s.inPower.Rules().Overlap))
		}
	}
	switch {
	case s.latest.Phase.Pending():
		answer.Gate, answer.Next = gate(s, view), describe(view.New, view)
	case s.activeSet.HeldSince != nil:
		answer.Next = describe(s.current.set, view)
	}
	return answer, errors.Join(q.introduce(ctx, s, answer), q.describeVotes(ctx, answer))
}

func (q queries) ValidatorStatus(goCtx context.Context, request *types.QueryValidatorStatusRequest) (*types.QueryValidatorStatusResponse, error) {
	address, err := parseAddress(request.GetAddress())
	if err != nil {
		return nil, err
	}
	ctx, s, err := q.read(goCtx)
	if err != nil {
		return nil, err
	}
	validatorStatus := &types.QueryValidatorStatusResponse{PlanId: s.latest.Id, Switched: s.latest.Phase.Swapped() && s.latest.Phase != types.PhaseCommitted}
	validatorStatus.Overlapping = s.overlapping(address) && ctx.BlockHeight() > s.inPower.HandoffHeight
	if validatorStatus.Active = s.activeSet.Validators; s.activeSet.Scale > 1 {
		validatorStatus.Active = types.ValidatorsOf(s.active)
	}
	if s.latest.Phase == types.PhaseArmed {
		validatorStatus.Armed = types.ValidatorsOf(s.planned.set)
	}
	validatorStatus.Pending, validatorStatus.ChangingHands = s.latest.Phase.Pending(), changingHands(s.latest, ctx.BlockTime())
	if validatorStatus.Lease, err = q.leaseOf(ctx, address); err != nil {
		return nil, err
	}
	height := ctx.BlockHeight() - heartbeatLag
	if validatorStatus.GaveNotice, err = q.notices.Has(ctx, address[:]); err != nil {
		return nil, err
	}
	silent, err := q.silences.Has(ctx, address[:])
	if err != nil {
		return nil, err
	}
	validatorStatus.Signing = s.active.Has(address) && !silent
	if validatorStatus.Counted, err = q.heartbeats.Has(ctx, address[:]); err != nil {
		return nil, err
	}
	if _, err = q.awaitedKey(ctx, address); err == nil {
		validatorStatus.Awaited = true
		_, err = q.checkDue(ctx, s.latest, address, height)
	}
	if err := q.describeLeaving(ctx, s, address, validatorStatus); err != nil {
		return nil, err
	}
	seatedInAPlan, countedOn := s.latest.Phase.Pending() && s.active.Has(address), validatorStatus.Awaited && validatorStatus.Counted
	if (seatedInAPlan || countedOn) && !validatorStatus.GaveNotice {
		validatorStatus.NoticeHeight = max(height, 0)
	}
	validatorStatus.Returning = (validatorStatus.GaveNotice || types.AddressSetOf(s.activeSet.Shed)[address]) && !s.planned.wants(address)
	validatorStatus.Unplanned = !validatorStatus.Awaited && s.latest.Phase.Pending() && s.planned.lack == nil
	switch {
	case err == nil:
		validatorStatus.HeartbeatHeight = height
	case !errorsmod.IsOf(err, types.ErrForeignHeartbeat, types.ErrStaleHeartbeat, types.ErrEarlyHeartbeat):
		return nil, err
	}
	return validatorStatus, nil
}

// changingHands lasts for a minute after L+1, since that is when old validators switch their nodes off together.
func changingHands(c types.Changeover, now time.Time) bool {
	return c.Phase == types.PhaseArmed || c.Phase == types.PhaseCommitted || c.Phase == types.PhaseSwitched && now.Sub(c.SwitchTime) < time.Minute
}

// read sees the state as the end of the queried block saw it.
func (q queries) read(goCtx context.Context) (sdk.Context, situation, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	// The size of the sets bounds this work, as it does that of every block. A node's query-gas-limit must not keep its sender from asking.
	if len(ctx.TxBytes()) == 0 {
		ctx = ctx.WithGasMeter(storetypes.NewInfiniteGasMeter())
	}
	ctx, err := q.withConsensusParams(ctx)
	if err != nil {
		return ctx, situation{}, err
	}
	// The SDK does not always know that block's time; the entry for the app hash that it recorded does.
	switch recent, err := q.appHashes.Get(ctx, ctx.BlockHeight()-1); {
	case err == nil:
		ctx = ctx.WithBlockTime(recent.Block.Time)
	case !errors.Is(err, collections.ErrNotFound):
		return ctx, situation{}, err
	}
	s, err := q.situation(ctx)
	return ctx, s, err
}

func gate(s situation, view handoff.View) *types.Gate {
	if s.planned.lack != nil {
		return &types.Gate{Reason: s.planned.lack.Error()}
	}
	verdict := s.latest.Progress().Gate(s.latest.Rules(), view)
	return &types.Gate{
		Open:        verdict.Open(),
		Reason:      string(verdict),
		ReadyPower:  view.New.Only(view.Heartbeats.Ready()).Total(),
		QuorumPower: view.New.Quorum(),
		TotalPower:  view.New.Total(),
	}
}

func describe(set handoff.Set, view handoff.View) []types.Member {
	ready := view.Heartbeats.Ready()
	members := make([]types.Member, len(set))
	for i, m := range set {
		members[i] = types.Member{
			Address:     consAddress(m.Address),
			PubKey:      types.KeyOf(m),
			Power:       m.Power,
			Ready:       ready[m.Address],
			SilentSince: view.Silences[m.Address].Height,
		}
		if since, silent := view.Silences[m.Address]; silent {
			members[i].SilentFor = new(view.Now.Time.Sub(since.Time))
		}
	}
	return members
}

func parseAddress(text string) (handoff.Address, error) {
	raw, err := hex.DecodeString(text)
	if err != nil {
		raw, err = sdk.ConsAddressFromBech32(text)
	}
	if err != nil || len(raw) != len(handoff.Address{}) {
		return handoff.Address{}, status.Errorf(codes.InvalidArgument, "%q is not a consensus address in bech32 or hex: a running node's `status` prints its own, and `comet show-address` that of a key file", text)
	}
	return handoff.Address(raw), nil
}
