package keeper

import (
	"context"
	"encoding/hex"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/types"
)

// Answered leaves out a report that is still waiting, since it may expire before the next block.
func (q queries) Answered(goCtx context.Context, request *types.QueryAnsweredRequest) (*types.QueryAnsweredResponse, error) {
	ctx, wanted := sdk.UnwrapSDKContext(goCtx), &types.QueryAnsweredResponse{}
	address, err := hex.DecodeString(request.GetAddress())
	if err != nil || len(address) != len(handoff.Address{}) || request.GetHeight() < 1 {
		return nil, status.Error(codes.InvalidArgument, "give a consensus address in hex, and a height")
	}
	history, err := q.historySince(ctx, request.Height)
	if err != nil {
		return nil, err
	}
	inPower, _ := history.InPowerAt(request.Height)
	c := collections.Join(address, inPower.Id)
	last, err := stored.OrZero(q.answered.Get(ctx, c))
	if err != nil || last < request.Height {
		return wanted, err
	}
	// Another chain punishes only what it is shown, and couriers are not given a reported header.
	shown, err := q.doubleVotes.Has(ctx, c)
	if err != nil || !shown && !q.punishesHere(ctx, history, types.AddressOf(address), request.Height) {
		return wanted, err
	}
	for _, later := range history {
		if later.Id > inPower.Id && later.Phase.Swapped() {
			last = min(last, later.HandoffHeight)
		}
	}
	return &types.QueryAnsweredResponse{FirstHeight: max(inPower.HandoffHeight+1, 1), LastHeight: last}, nil
}

// punishesHere is false if another chain may hold the offender's stake.
func (k *Keeper) punishesHere(ctx sdk.Context, history types.History, offender handoff.Address, height int64) bool {
	inPower, _ := history.InPowerAt(height)
	if seat, seated := inPower.Overlap.Find(offender); seated {
		source, _ := k.sourceNamed(ctx, seat.Source, seat.HandoffHeight) // this release may lack it
		if _, staked := source.(types.Staked); !staked {
			return false
		}
	}
	switch terms, _ := k.termsAt(ctx, history, height); terms.(type) {
	case *types.StakingTerms, *types.ListTerms:
		return true
	}
	return false
}
