package keeper

import (
	"context"

	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// StakersShare is a query of its own because x/mint's and x/distribution's answers must stay true:
// proposals are drafted from them, so a community tax that included the pay would become the real one.
func (q queries) StakersShare(goCtx context.Context, _ *types.QueryStakersShareRequest) (*types.QueryStakersShareResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	seats, terms, err := q.Seats(ctx)
	if err != nil {
		return nil, err
	}
	share := math.LegacyOneDec()
	if pay := types.PayOf(terms); pay.Numerator > 0 && handoff.Fraction(pay).IsShare() {
		who, err := q.Identities(ctx, terms)
		if err != nil {
			return nil, err
		}
		var paid, total int64
		for _, seat := range seats {
			if total += seat.Power; who[seat.Address].Payee != "" && seat.SilentSince == 0 {
				paid += seat.Power
			}
		}
		share = share.Sub(math.LegacyNewDec(pay.Numerator).MulInt64(paid).QuoInt64(pay.Denominator).QuoInt64(total))
	}
	return &types.QueryStakersShareResponse{Share: share.String()}, nil
}
