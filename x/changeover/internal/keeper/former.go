package keeper

import (
	"context"
	"errors"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// rememberLeavers keeps the keys and names that a decision removes, so that an old block's proposer has a name on a pruned node too.
// x/staking keeps its own, until a handoff gives them cause to unbond.
func (k *Keeper) rememberLeavers(ctx sdk.Context, s situation, d decision) (err error) {
	leavers := s.active.Without(d.set.Addresses())
	if len(leavers) == 0 || !d.swap && s.history.StakedAt(ctx.BlockHeight()+updateDelay, s.startedOn) {
		return nil
	}
	who, _ := identitiesOf(ctx, s.incumbent) // a source that cannot name them must not fail the block
	for _, m := range leavers {
		former := types.FormerSigner{PubKey: types.KeyOf(m), Name: who[m.Address].Name, Operator: who[m.Address].Operator, Removed: types.BlockInfo(now(ctx))}
		err = errors.Join(err, k.rememberFormer(ctx, former))
	}
	return err
}

func (k *Keeper) rememberFormer(ctx sdk.Context, signers ...types.FormerSigner) (err error) {
	for _, signer := range signers {
		address := types.MemberOf(signer.PubKey, 0).Address
		err = errors.Join(err, k.former.Set(ctx, address[:], signer))
	}
	return err
}

// rememberListed is the step to version 4. Only the lists' keys and names can still be told.
func (k *Keeper) rememberListed(ctx sdk.Context) error {
	history, historyErr := k.History(ctx)
	rotations, err := k.lists.Export(ctx)
	err = errors.Join(historyErr, err)
	names := map[handoff.Address]string{}
	for _, changeover := range history {
		if terms, isList := changeover.Plan.Source.GetCachedValue().(*types.ListTerms); isList && changeover.Phase.Swapped() {
			for _, listed := range terms.Validators {
				names[listed.Member().Address] = listed.Name
				err = errors.Join(err, k.rememberFormer(ctx, types.FormerSigner{PubKey: listed.PubKey, Name: listed.Name}))
			}
		}
	}
	for _, rotation := range rotations {
		first, unread := k.lists.FirstKey(ctx, rotation.Old())
		if err = errors.Join(err, unread); rotation.Time != nil && names[first] != "" {
			err = errors.Join(err, k.rememberFormer(ctx, types.FormerSigner{PubKey: rotation.NewKey, Name: names[first]}))
		}
	}
	return err
}

func (k *Keeper) formerSigners(ctx context.Context) ([]types.FormerSigner, error) {
	all, err := k.former.Iterate(ctx, nil)
	if err != nil {
		return nil, err
	}
	return all.Values()
}

func (q queries) FormerSigners(ctx context.Context, _ *types.QueryFormerSignersRequest) (*types.QueryFormerSignersResponse, error) {
	signers, signersErr := q.formerSigners(ctx)
	convicted, convictedErr := q.payroll.Convicted(sdk.UnwrapSDKContext(ctx))
	activeSet, err := q.activeSet.Get(ctx)
	voting := types.SetOf(activeSet.Validators).Addresses()
	for _, departure := range activeSet.Departing {
		voting[types.AddressOf(departure.Address)] = true
	}
	earnings, earningsErr := q.earningsOf(sdk.UnwrapSDKContext(ctx), signers)
	answer := &types.QueryFormerSignersResponse{
		Signers: signers, Voting: types.AddressesOf(voting), Shed: activeSet.Shed, Convicted: types.AddressesOf(convicted), Earnings: earnings,
	}
	return answer, errors.Join(signersErr, convictedErr, earningsErr, err)
}

func (q queries) earningsOf(ctx sdk.Context, signers []types.FormerSigner) (earnings []types.KeyEarnings, _ error) {
	owed, err := q.payroll.Owed(ctx)
	for _, signer := range signers {
		address := types.MemberOf(signer.PubKey, 0).Address
		paid, unread := q.payroll.Paid(ctx, address)
		if err = errors.Join(err, unread); len(paid)+len(owed[address]) > 0 {
			earnings = append(earnings, types.KeyEarnings{Address: address[:], Paid: paid, Owed: owed[address]})
		}
	}
	return earnings, err
}
