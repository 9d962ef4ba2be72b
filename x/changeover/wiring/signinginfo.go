package wiring

import (
	"bytes"
	"cmp"
	"errors"
	"runtime"
	"slices"
	"time"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/query"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/x/changeover/internal/keeper"
	"example.org/changeover/x/changeover/types"
)

// answerForSigners has x/slashing's queries tell of those who sign, while they are not staking's. Its state is left
// alone: a key can be in both sets, and must find its own count there when the chain returns to staking.
func (c *Changeover) answerForSigners() error {
	if c.cfg.Slashing == nil {
		return nil
	}
	const service = "/cosmos.slashing.v1beta1.Query/"
	router := c.cfg.App.GRPCQueryRouter()
	return errors.Join(cosmos.AnswerFirst(router, service+"SigningInfo", c.signingInfo), cosmos.AnswerFirst(router, service+"SigningInfos", c.signingInfos))
}

// unstakedSeats is empty while x/slashing knows the signers itself.
func (c *Changeover) unstakedSeats(ctx sdk.Context) (_ []keeper.Seat, err error) {
	defer ifBeforeModule(ctx, func() {})
	seats, terms, err := c.keeper.Seats(ctx)
	if _, staked := terms.(*types.StakingTerms); staked || errors.Is(err, collections.ErrNotFound) {
		return nil, nil
	}
	return seats, err
}

// ifBeforeModule is deferred. A query may be of a height from before the module, and SDK 0.53
// then gives it a store with nil inside, which shows only when it is read.
func ifBeforeModule(ctx sdk.Context, then func()) {
	thrown := recover()
	if _, isNil := thrown.(runtime.Error); isNil && ctx.IsCheckTx() {
		then()
	} else if thrown != nil {
		panic(thrown)
	}
}

func (c *Changeover) signingInfo(ctx sdk.Context, request *slashingtypes.QuerySigningInfoRequest) (*slashingtypes.QuerySigningInfoResponse, bool, error) {
	address, _ := sdk.ConsAddressFromBech32(request.ConsAddress) // x/slashing says what is wrong with it
	seats, err := c.unstakedSeats(ctx)
	i := slices.IndexFunc(seats, func(seat keeper.Seat) bool { return bytes.Equal(seat.Address[:], address) })
	if err != nil || i < 0 {
		return nil, false, err
	}
	infos, err := c.infosOf(ctx, seats[i:i+1])
	return &slashingtypes.QuerySigningInfoResponse{ValSigningInfo: infos[0]}, true, err
}

func (c *Changeover) signingInfos(ctx sdk.Context, request *slashingtypes.QuerySigningInfosRequest) (*slashingtypes.QuerySigningInfosResponse, bool, error) {
	seats, err := c.unstakedSeats(ctx)
	if err != nil || len(seats) == 0 {
		return nil, false, err
	}
	seats, page, err := paginate(seats, *cmp.Or(request.Pagination, &query.PageRequest{}))
	if err != nil {
		return nil, false, err
	}
	infos, err := c.infosOf(ctx, seats)
	return &slashingtypes.QuerySigningInfosResponse{Info: infos, Pagination: page}, true, err
}

// infosOf counts misses within x/slashing's window, by which explorers divide them.
func (c *Changeover) infosOf(ctx sdk.Context, seats []keeper.Seat) ([]slashingtypes.ValidatorSigningInfo, error) {
	infos := make([]slashingtypes.ValidatorSigningInfo, len(seats))
	window, err := c.cfg.Slashing.SignedBlocksWindow(ctx)
	for i, seat := range seats {
		missed, uncounted := c.keeper.MissedOfLast(ctx, seat, window)
		infos[i] = slashingtypes.NewValidatorSigningInfo(seat.Address[:], seat.Since, max(0, ctx.BlockHeight()-seat.Since), time.Unix(0, 0).UTC(), false, missed)
		err = errors.Join(err, uncounted)
	}
	return infos, err
}

// paginate reads a request as the SDK does for a store. The seats are in order of address, which is their key.
func paginate(seats []keeper.Seat, request query.PageRequest) ([]keeper.Seat, *query.PageResponse, error) {
	page, byKey := &query.PageResponse{}, len(request.Key) > 0
	if byKey && request.Offset > 0 {
		return nil, nil, status.Error(codes.InvalidArgument, "a page is named by its offset or by its key, and not by both")
	}
	if !byKey && (request.CountTotal || request.Limit == 0) {
		page.Total = uint64(len(seats))
	}
	earlier := -1
	if request.Reverse {
		slices.Reverse(seats)
		earlier = 1
	}
	seats = slices.DeleteFunc(seats, func(seat keeper.Seat) bool { return byKey && bytes.Compare(seat.Address[:], request.Key) == earlier })
	seats = seats[min(request.Offset, uint64(len(seats))):]
	if limit := cmp.Or(request.Limit, query.DefaultLimit); limit < uint64(len(seats)) {
		page.NextKey, seats = seats[limit].Address[:], seats[:limit]
	}
	return seats, page, nil
}
