package follow

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"cosmossdk.io/collections"
	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/internal/stored"
	changeover "example.org/changeover/x/changeover/types"
)

var _ types.MsgServer = (*Keeper)(nil)

// ProveSet has a set begin its wait. Only one waits at a time, so a stream of proofs cannot put the end off.
func (k *Keeper) ProveSet(goCtx context.Context, msg *types.MsgProveSet) (*types.MsgProveSetResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	h, err := k.header(ctx, msg.ClientId, msg.Height)
	switch last := h.provider.Newest().GetHeight(); {
	case err != nil:
		return nil, err
	case h.provider.Waiting != nil:
		return nil, types.ErrSetWaiting.Wrapf("it is of height %d", last)
	case msg.Height <= last:
		return nil, types.ErrStaleProof.Wrapf("the set of height %d is proven already", last)
	}
	members, hash, err := msg.Members()
	if err != nil {
		return nil, types.ErrFalseProof.Wrap(err.Error())
	}
	if !bytes.Equal(hash, h.NextValidatorsHash) {
		return nil, types.ErrFalseProof.Wrapf("these are not the validators that header %d names as the next", msg.Height)
	}
	h.provider.Waiting = &types.ProvenSet{Height: msg.Height, Time: h.Timestamp, Hash: hash, Members: members, Proven: h.proven}
	staked, err := k.verifyStakedPower(ctx, h, msg)
	if err != nil {
		return nil, types.ErrFalseProof.Wrapf("the power of its staking: %s", err)
	}
	// Staking gives a key to whoever names it first, with no proof. That is its holder only while staking chooses who signs.
	// Some chains bond a few more than sign.
	signing := math.NewInt(h.provider.Waiting.Total())
	h.provider.Waiting.Unstaked = signing.GT(staked) || signing.LT(staked.Sub(staked.QuoRaw(10)))
	return &types.MsgProveSetResponse{}, errors.Join(k.providers.Set(ctx, h.id, h.provider),
		ctx.EventManager().EmitTypedEvent(&types.EventSetProven{ChainId: h.provider.ChainId, Height: msg.Height}))
}

func (k *Keeper) verifyStakedPower(ctx sdk.Context, h header, msg *types.MsgProveSet) (math.Int, error) {
	if err := k.verifyStored(ctx, h, []byte(types.StakedPowerKey), msg.StakedPower, msg.Proof); err != nil {
		return math.Int{}, err
	}
	staked := sdk.IntProto{Int: math.ZeroInt()}
	err := staked.Unmarshal(msg.StakedPower)
	return staked.Int, err
}

// ProveOptIn has an entry begin its wait, in place of any of that operator's that waits. It must differ
// from the last and be of a later header, so only the operator itself can put the end of the wait off.
func (k *Keeper) ProveOptIn(goCtx context.Context, msg *types.MsgProveOptIn) (*types.MsgProveOptInResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	h, err := k.header(ctx, msg.ClientId, msg.Height)
	if err != nil {
		return nil, err
	}
	record, err := k.verifyRecord(ctx, h, msg)
	if err != nil {
		return nil, types.ErrFalseProof.Wrap(err.Error())
	}
	key := collections.Join(h.id, record.OperatorAddress)
	waiting, waitingErr := stored.OrNil(k.waiting.Get(ctx, key))
	current, err := stored.OrNil(k.entries.Get(ctx, key))
	if err = errors.Join(err, waitingErr); err != nil {
		return nil, err
	}
	entry := types.Entry{Operator: record.OperatorAddress, KeyHash: record.KeyHash(), Height: msg.Height, Time: h.Timestamp, Proven: h.proven}
	if msg.Listing != nil {
		entry.Tag, entry.PubKey = msg.Listing.Tag(), msg.Listing.PubKey
	}
	owned := ownership{k.trustingPeriod(ctx, msg.ClientId), h.provider.Set, *cmp.Or(current, &types.Entry{})}
	if err := checkEntry(h.provider, owned, *cmp.Or(waiting, &owned.current), entry, changeover.TagsIn(record.Description.Details)); err != nil {
		return nil, err
	}
	if msg.Listing != nil {
		if stakingtypes.BondStatus(record.Status) != stakingtypes.Bonded {
			return nil, types.ErrNotMember.Wrapf("%s is not bonded", entry.Operator)
		}
		if entry.Stake, err = k.verifyStake(ctx, h, entry.Operator, msg); err != nil {
			return nil, types.ErrFalseProof.Wrapf("the stake of %s: %s", entry.Operator, err)
		}
		if !h.provider.Admits(entry.KeyHash, entry.Stake) {
			return nil, types.ErrNotMember.Wrapf("%s has a stake of %d, and each proven set gives its key more power than that", entry.Operator, entry.Stake)
		}
		if err := k.checkListing(ctx, h.provider, entry.Operator, msg.Listing); err != nil {
			return nil, types.ErrInvalidListing.Wrap(err.Error())
		}
		if err := k.bind(ctx, h.provider, *msg.Listing); err != nil {
			return nil, err
		}
	}
	return &types.MsgProveOptInResponse{}, errors.Join(k.waiting.Set(ctx, key, entry), ctx.EventManager().EmitTypedEvent(
		&types.EventOptInProven{ChainId: h.provider.ChainId, Operator: entry.Operator, Tag: entry.Tag, Height: msg.Height}))
}

func (k *Keeper) verifyRecord(ctx sdk.Context, h header, msg *types.MsgProveOptIn) (record types.StakingRecord, _ error) {
	if err := record.Unmarshal(msg.Record); err != nil {
		return record, fmt.Errorf("the record is not a validator of x/staking: %w", err)
	}
	key, err := types.RecordKey(record.OperatorAddress)
	if err != nil {
		return record, err
	}
	// An address may be written in capitals, and is then stored so.
	record.OperatorAddress = strings.ToLower(record.OperatorAddress)
	return record, k.verifyStored(ctx, h, key, msg.Record, msg.Proof)
}

func (k *Keeper) verifyStake(ctx sdk.Context, h header, operator string, msg *types.MsgProveOptIn) (int64, error) {
	if len(msg.StakeProof) == 0 {
		return 0, errors.New("it has no proof, as from a courier or a command of 0.2.0: use a later one")
	}
	key, err := types.StakeKey(operator)
	if err != nil {
		return 0, err
	}
	if err := k.verifyStored(ctx, h, key, msg.Stake, msg.StakeProof); err != nil {
		return 0, err
	}
	return msg.Staked()
}

// checkEntry holds an entry against the operator's last, which is zero if there is none, and against the tags of its record.
func checkEntry(provider types.Provider, owned ownership, last, entry types.Entry, tags []string) error {
	optsOut := entry.Tag == ""
	switch least := max(provider.MinHeight, last.Height+1); {
	case entry.Tag == last.Tag && (optsOut || bytes.Equal(entry.KeyHash, last.KeyHash)) && !owned.renewable(last, provider.Newest()):
		return types.ErrNothingNew.Wrapf("the entry of %s would stay as it is", entry.Operator)
	case entry.Height < least:
		return types.ErrStaleProof.Wrapf("it must be of height %d or above", least)
	case entry.Tag != last.Tag && slices.Contains(tags, last.Tag): // or anyone could switch between two tags for ever
		return types.ErrInvalidListing.Wrapf("the details of %s still have the tag %s, which the operator must first take out", entry.Operator, last.Tag)
	case optsOut:
		return nil
	case !slices.Contains(tags, entry.Tag):
		return types.ErrInvalidListing.Wrapf("the details of %s lack its tag, %s", entry.Operator, entry.Tag)
	case !provider.Has(entry.KeyHash):
		return types.ErrNotMember.Wrap(entry.Operator)
	}
	return nil
}

func (k *Keeper) checkListing(ctx sdk.Context, provider types.Provider, operator string, listing *changeover.Listing) error {
	switch {
	case listing.Size() > types.MaxListingBytes:
		return fmt.Errorf("it has %d bytes, and may have %d", listing.Size(), types.MaxListingBytes)
	case listing.ChainId != ctx.ChainID() || listing.ProviderChainId != provider.ChainId || !strings.EqualFold(listing.Operator, operator):
		return fmt.Errorf("it is for %q of %q to sign %q, and not for %s of %s to sign %s",
			listing.Operator, listing.ProviderChainId, listing.ChainId, operator, provider.ChainId, ctx.ChainID())
	}
	ctx.GasMeter().ConsumeGas(authtypes.DefaultSigVerifyCostSecp256k1, "a listing's signature")
	if err := errors.Join(listing.Validate(), listing.Verify()); err != nil {
		return err
	}
	if err := k.payroll.CheckPayee(listing.Payee); err != nil {
		return fmt.Errorf("its payee: %w", err)
	}
	return changeover.CheckSet(ctx, handoff.Set{changeover.MemberOf(listing.PubKey, 1)})
}
