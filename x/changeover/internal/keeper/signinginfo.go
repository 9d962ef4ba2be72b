package keeper

import (
	"errors"
	"maps"
	"slices"

	"cosmossdk.io/collections"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// SigningInfo answers a client as x/slashing would if it counted the votes of every source's validators.
// It leaves the query to x/slashing on a chain that has never changed hands.
func (k *Keeper) SigningInfo(ctx sdk.Context, request *slashingtypes.QuerySigningInfoRequest) (_ *slashingtypes.QuerySigningInfoResponse, answered bool, _ error) {
	address, _ := sdk.ConsAddressFromBech32(request.ConsAddress)
	if len(address) != len(handoff.Address{}) { // x/slashing says what is wrong with it
		return nil, false, nil
	}
	ctx, shown, err := k.showInfos(ctx, address)
	if err != nil || !shown {
		return nil, false, err
	}
	answer, err := k.infos.Querier().SigningInfo(ctx, request)
	return answer, true, err
}

// SigningInfos is like [Keeper.SigningInfo].
func (k *Keeper) SigningInfos(ctx sdk.Context, request *slashingtypes.QuerySigningInfosRequest) (_ *slashingtypes.QuerySigningInfosResponse, answered bool, _ error) {
	ctx, shown, err := k.showInfos(ctx, nil)
	if err != nil || !shown {
		return nil, false, err
	}
	answer, err := k.infos.Querier().SigningInfos(ctx, request)
	return answer, true, err
}

func (k *Keeper) showInfos(ctx sdk.Context, only sdk.ConsAddress) (_ sdk.Context, shown bool, _ error) {
	if begun, err := k.activeSet.Has(ctx); err != nil || !begun || k.infos == nil {
		return ctx, false, err
	}
	history, err := k.historySince(ctx, ctx.BlockHeight())
	if err != nil {
		return ctx, false, err
	}
	source, err := k.sourceAt(ctx, history, ctx.BlockHeight()+updateDelay)
	if err != nil || len(history) == 0 && countedBySlashing(source) {
		return ctx, false, err
	}
	if ctx, err = k.withInfos(ctx); err != nil {
		return ctx, false, err
	}
	silences, err := readBlockInfos(ctx, k.silences)
	if err != nil {
		return ctx, false, err
	}
	terms, err := k.termsAt(ctx, history, ctx.BlockHeight()+updateDelay)
	if err != nil {
		return ctx, false, err
	}
	ctx, err = k.infos.Shown(ctx, only, silences, countedBySlashing(source))
	for _, kind := range k.sourceKinds {
		if own, keeps := kind.(types.SigningInfoKeeper); keeps {
			err = errors.Join(err, own.ShowSigningInfos(ctx, only, types.SameKind(kind.Terms(), terms)))
		}
	}
	return ctx, true, err
}

func countedBySlashing(source types.Source) bool {
	counted, maybe := source.(types.CountedBySlashing)
	return maybe && counted.CountedBySlashing()
}

// countVotes adds the last commit to the signing infos. It comes before that commit's silences are noted.
func (k *Keeper) countVotes(ctx sdk.Context, history types.History) error {
	source, err := k.sourceAt(ctx, history, ctx.BlockHeight()-1)
	if err != nil || k.infos == nil {
		return err
	}
	var voters handoff.Set
	if !countedBySlashing(source) {
		voters = votersWhere(ctx, func(abci.VoteInfo) bool { return true })
	}
	silences, err := readBlockInfos(ctx, k.silences)
	if err != nil {
		return err
	}
	return k.infos.Count(ctx, voters, votersWhere(ctx, absent), silences)
}

// tombstone marks an offender's signing info.
func (k *Keeper) tombstone(ctx sdk.Context, offender handoff.Address) error {
	silences, err := readBlockInfos(ctx, k.silences)
	if err != nil || k.infos == nil {
		return err
	}
	return k.infos.Tombstone(ctx, offender, silences)
}

// seatInfos starts the infos of a decision's newcomers. One that is shed and comes back is none: under staking it would have stayed bonded.
func (k *Keeper) seatInfos(ctx sdk.Context, s situation, d decision) (err error) {
	if k.infos == nil || countedBySlashing(d.source) || !d.swap && slices.Equal(d.set, s.active) {
		return nil
	}
	if countedBySlashing(s.incumbent) {
		err = k.infos.TakeOver(ctx)
	}
	before := s.active.Addresses()
	maps.Copy(before, types.AddressSetOf(s.activeSet.Shed))
	if _, apart := s.incumbent.(types.SigningInfoKeeper); apart { // there is nothing for those who stay to inherit
		clear(before)
	}
	for _, newcomer := range d.set.Without(before) {
		err = errors.Join(err, k.infos.Seat(ctx, newcomer.Address, before))
	}
	return err
}

// withInfos adds the signing infos, in memory, to a state that lacks them: a query or an export may be of a height before version 4.
func (k *Keeper) withInfos(ctx sdk.Context) (sdk.Context, error) {
	const firstWithInfos = 4
	version, err := k.version.Get(ctx)
	if err != nil && !errors.Is(err, collections.ErrNotFound) || version >= firstWithInfos {
		return ctx, err
	}
	ctx, _ = ctx.CacheContext()
	return ctx, errors.Join(k.lists.Index(ctx), k.rebuildInfos(ctx.WithBlockHeight(ctx.BlockHeight()+1)))
}

// rebuildInfos is the step to version 4. An earlier version kept nothing by which to tell a former signer's counters, so only the convicted among those get an info.
func (k *Keeper) rebuildInfos(ctx sdk.Context) error {
	if k.infos == nil {
		return k.uptime.DropPages(ctx)
	}
	seats, terms, err := k.Seats(ctx.WithBlockHeight(ctx.BlockHeight() - 1))
	if err != nil {
		return err
	}
	source, sourceErr := k.sourceOn(terms)
	silences, silencesErr := readBlockInfos(ctx, k.silences)
	struckOff, err := k.lists.StruckOff(ctx)
	if err := errors.Join(sourceErr, silencesErr, err); err != nil {
		return err
	}
	if !countedBySlashing(source) {
		for _, seat := range seats {
			err = errors.Join(err, k.infos.Rebuild(ctx, k.uptime, seat.Address, seat.Since, ctx.BlockHeight()-2, silences))
		}
	}
	for _, address := range struckOff.Sorted() {
		err = errors.Join(err, k.infos.RebuildConvicted(ctx, address))
	}
	return errors.Join(err, k.uptime.DropPages(ctx))
}
