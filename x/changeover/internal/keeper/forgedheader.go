package keeper

import (
	"bytes"
	"context"
	"maps"

	"cosmossdk.io/core/comet"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// ForgedHeader reports a header that could have fooled a light client.
func (k *Keeper) ForgedHeader(goCtx context.Context, msg *types.MsgForgedHeader) (*types.MsgForgedHeaderResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	forged, own, err := msg.Headers(ctx.ChainID())
	if err != nil {
		return nil, err
	}
	at, err := k.dateOffence(ctx, msg.CommonHeight, forged.Time)
	if err != nil {
		return nil, err
	}
	trusted, err := k.setAt(ctx, at.Height)
	if err != nil {
		return nil, err
	}
	ctx.GasMeter().ConsumeGas(2*gasPerSignature*uint64(len(forged.Commit.Signatures)), "a forged commit's signatures")
	if err := forged.ValidatorSet.VerifyCommitLight(forged.ChainID, forged.Commit.BlockID, forged.Height, forged.Commit); err != nil {
		return nil, types.ErrEvidence.Wrapf("the forged header's own set has not committed it: %s", err)
	}
	offenders := signersAmong(trusted, forged.SignedHeader)
	if trusted.Only(offenders).Total() <= trusted.Total()/3 {
		return nil, types.ErrEvidence.Wrapf("no more than a third of the set of height %d signed the forged header", at.Height)
	}
	if err := k.keepGuilty(ctx, offenders, forged, own); err != nil {
		return nil, err
	}
	return &types.MsgForgedHeaderResponse{}, k.report(ctx, comet.LightClientAttack, at, trusted, offenders)
}

// keepGuilty leaves those signers of the forged header whose fault is certain.
//
// The module knows no old block's hash, and a quorum of old keys could forge the header that is given as true, to have the real one taken
// for the forgery. So a signer is guilty if the module's own records contradict the header, or else if it signed both.
func (k *Keeper) keepGuilty(ctx sdk.Context, signers handoff.AddressSet, forged *cmttypes.LightBlock, own *cmttypes.SignedHeader) error {
	if forged.Height > ctx.BlockHeight() && !forged.Time.After(ctx.BlockTime()) {
		return nil // a later block has a later time
	}
	if own == nil || own.Height > ctx.BlockHeight() {
		return types.ErrEvidence.Wrapf("only the chain's own header %d can show that one to be forged", forged.Height)
	}
	set, err := k.pastSet(ctx, own.Height, own.ValidatorsHash)
	if err != nil {
		return err
	}
	ctx.GasMeter().ConsumeGas(gasPerSignature*uint64(len(set)), "a commit's signatures")
	signedOwn := signersAmong(set, own)
	if !set.HasQuorum(signedOwn) || bytes.Equal(own.Hash(), forged.Hash()) {
		return types.ErrEvidence.Wrap("the true header must be another than the forged, and be signed by a quorum")
	}
	recorded, err := k.hasRecordBy(ctx, own.Height)
	if err != nil {
		return err
	}
	_, otherNext := k.pastSet(ctx, own.Height+1, own.NextValidatorsHash)
	namesOtherSets := !bytes.Equal(forged.ValidatorsHash, own.ValidatorsHash) || !bytes.Equal(forged.NextValidatorsHash, own.NextValidatorsHash)
	if recorded && otherNext == nil && namesOtherSets {
		return nil
	}
	// An honest validator may precommit two blocks in two rounds, but not two that disagree about what the earlier blocks came to.
	if forged.Commit.Round != own.Commit.Round && !(&cmttypes.LightClientAttackEvidence{ConflictingBlock: forged}).ConflictingHeaderIsInvalid(own.Header) {
		return types.ErrEvidence.Wrap("both blocks are valid, and of different rounds, so nobody's fault can be told")
	}
	if maps.DeleteFunc(signers, func(address handoff.Address, _ bool) bool { return !signedOwn[address] }); len(signers) == 0 {
		return types.ErrEvidence.Wrap("no validator signed both headers")
	}
	return nil
}

// signersAmong lists the members of a set whose precommit for a header is in its commit.
func signersAmong(set handoff.Set, signed *cmttypes.SignedHeader) handoff.AddressSet {
	places := map[handoff.Address]int32{}
	for i, signature := range signed.Commit.Signatures {
		if signature.BlockIDFlag == cmttypes.BlockIDFlagCommit {
			places[types.AddressOf(signature.ValidatorAddress)] = int32(i)
		}
	}
	signers := handoff.AddressSet{}
	for _, m := range set {
		if i, named := places[m.Address]; named {
			if key, err := types.KeyOf(m).Parse(); err == nil && key.VerifySignature(signed.Commit.VoteSignBytes(signed.ChainID, i), signed.Commit.Signatures[i].Signature) {
				signers[m.Address] = true
			}
		}
	}
	return signers
}
