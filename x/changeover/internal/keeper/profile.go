package keeper

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/profiles"
	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/types"
)

// consentLead is how far a validator's clock may be ahead of the chain's. It can make no other edit until that time.
const consentLead = 10 * time.Minute

// Why a resignation waits, besides its source's terms.
const (
	waitsForABlock  = "it has only just been sent"
	waitsForASwap   = "the sets are being swapped"
	waitsForAQuorum = "the chain would stall: no more than two-thirds of the others' power is signing"
)

// A requester is a validator that has consented to a message.
type requester struct {
	source  types.Source
	listed  types.Identity
	profile types.Profile
}

// authorise asks for both of a validator's keys. With the consensus key alone a thief could name its own payee,
// and then rotate the seat away. With the payee's alone, a custodian or a shared treasury could.
func (k *Keeper) authorise(ctx sdk.Context, sender string, msg types.Consented) (r requester, _ error) {
	if err := msg.ValidateBasic(); err != nil {
		return r, err
	}
	consent := msg.Consenting()
	address, _ := parseAddress(consent.Validator) // it is valid
	history, err := k.historySince(ctx, ctx.BlockHeight())
	if err != nil {
		return r, err
	}
	if r.source, err = k.sourceAt(ctx, history, ctx.BlockHeight()+updateDelay); err != nil {
		return r, err
	}
	own, allows := r.source.(profiles.Source)
	if !allows {
		return r, types.ErrOwnChange.Wrap("the active set comes neither from a list nor from a followed chain: use their own module's commands")
	}
	offered, offerErr := offerOf(ctx, r.source)
	listed, known, err := own.Listed(ctx, address)
	if err = errors.Join(err, offerErr); err != nil {
		return r, err
	}
	member, wanted := offered.candidates.Apply(offered.set).Find(address)
	if !wanted || !known {
		return r, types.ErrOwnChange.Wrapf("%s is not the present key of a validator, or has resigned or been removed", consent.Validator)
	}
	if r.profile, err = stored.OrZero(k.lists.Profiles.Profiles.Get(ctx, address[:])); err != nil {
		return r, err
	}
	r.listed, r.profile.Address = listed, address[:]

	ctx.GasMeter().ConsumeGas(2*authtypes.DefaultSigVerifyCostSecp256k1, "consent")
	key, err := types.KeyOf(member).Parse()
	attested, age := types.Attestation{Signature: consent.Signature, Grant: consent.Grant}, ctx.BlockTime().Sub(consent.Time)
	switch payee := r.profile.Over(listed).Payee; {
	case payee != "" && !strings.EqualFold(payee, sender):
		return r, types.ErrOwnChange.Wrapf("only the validator's payee may send it: give --from the key of %s", payee)
	case err != nil || attested.Verify(ctx.ChainID(), key, msg.Text(ctx.ChainID())) != nil:
		return r, types.ErrOwnChange.Wrapf("%s has not signed it for %s: name the --home of its node", consent.Validator, ctx.ChainID())
	case age > types.ConsentLife || age < -consentLead || attested.Lapsed(ctx.BlockTime()):
		return r, types.ErrOwnChange.Wrap("its consent or its warrant is over a day old, or dated ahead: check the clock, and run the command again on the node that signs")
	case !consent.Time.After(r.profile.Edited):
		return r, types.ErrOwnChange.Wrap("its consent is no later than the validator's last edit: run the command again")
	}
	return r, nil
}

// EditValidator takes effect at once. What the validator is owed goes to its new payee.
func (k *Keeper) EditValidator(goCtx context.Context, msg *types.MsgEditValidator) (*types.MsgEditValidatorResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	r, err := k.authorise(ctx, msg.Sender, msg)
	if err != nil {
		return nil, err
	}
	was := r.profile.Over(r.listed)
	if msg.Payee != "" && was.Payee == "" {
		return nil, types.ErrOwnChange.Wrap("it has no payee to agree, so only a vote or a new opt-in can give it one")
	}
	if err := k.payroll.CheckPayee(msg.Payee); err != nil {
		return nil, err
	}
	if msg.Name != "" && msg.Name != was.Name {
		who, err := identitiesOf(ctx.WithVoteInfos(nil), r.source) // as in a simulation, so that it takes the same gas
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(slices.Collect(maps.Values(who)), func(other types.Identity) bool { return other.Name == msg.Name }) {
			return nil, types.ErrOwnChange.Wrapf("another validator has the name %q", msg.Name)
		}
	}
	r.profile.Name.Set(msg.Name, r.listed.Name)
	r.profile.Payee.Set(strings.ToLower(msg.Payee), strings.ToLower(r.listed.Payee))
	r.profile.Details = r.profile.Details.Update(msg.Details)
	r.profile.Edited, r.profile.Applied = msg.Consent.Time, ctx.BlockTime()
	return &types.MsgEditValidatorResponse{}, k.lists.Profiles.Profiles.Set(ctx, r.profile.Address, r.profile)
}

// Resign cannot be taken back.
func (k *Keeper) Resign(goCtx context.Context, msg *types.MsgResign) (*types.MsgResignResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	r, err := k.authorise(ctx, msg.Sender, msg)
	if err != nil {
		return nil, err
	}
	address := types.AddressOf(r.profile.Address)
	earlier, err := k.lists.Profiles.ResignationsOf(ctx, handoff.AddressSet{address: true})
	if err != nil {
		return nil, err
	} else if asked, found := earlier[address]; found {
		return nil, types.ErrOwnChange.Wrapf("it has resigned already (%s)", asked.State())
	}
	return &types.MsgResignResponse{}, k.lists.Profiles.Resign(ctx, types.Resignation{Address: r.profile.Address, Waits: waitsForABlock})
}

// weighResignations accepts one at most, so that the next is weighed against an offer without it.
func (k *Keeper) weighResignations(ctx sdk.Context, s situation, d decision, view handoff.View, signed handoff.AddressSet) error {
	waiting, err := k.lists.Profiles.Waiting(ctx)
	if err != nil || len(waiting) == 0 || s.undated {
		return err
	}
	needed := s.current.set.Without(d.shed).Needed(s.live(view, signed))
	for _, resignation := range waiting {
		address := types.AddressOf(resignation.Address)
		waits, err := s.reasonToStay(ctx, d, address, needed[address])
		if err != nil {
			return err
		} else if waits != "" && waits == resignation.Waits {
			continue
		}
		if resignation.Waits = waits; waits == "" {
			resignation.Time = new(ctx.BlockTime())
		}
		err = errors.Join(k.lists.Profiles.Resign(ctx, resignation),
			ctx.EventManager().EmitTypedEvent(&types.EventResignation{Address: consAddress(address), Waits: waits}))
		if err != nil || waits == "" {
			return err
		}
	}
	return nil
}

// reasonToStay is empty if the chain can do without a validator.
func (s situation) reasonToStay(ctx sdk.Context, d decision, address handoff.Address, needed bool) (string, error) {
	own, allows := s.incumbent.(profiles.Source)
	switch {
	case !allows:
		return "", nil
	case d.swapping || newSetUnseen(s.history, ctx.BlockHeight()):
		return waitsForASwap, nil
	case needed || len(s.current.set) == 0:
		return waitsForAQuorum, nil
	}
	return own.Needs(ctx, address)
}

// resignationsUnder is empty for a source that knows nothing of them.
func (k *Keeper) resignationsUnder(ctx sdk.Context, source types.Source, seats []Seat) (all map[handoff.Address]types.Resignation, _ error) {
	if _, allows := source.(profiles.Source); !allows {
		return all, nil
	}
	keys := handoff.AddressSet{}
	for _, seat := range seats {
		keys[seat.Address] = true
	}
	return k.lists.Profiles.ResignationsOf(ctx, keys)
}

func (q queries) Profiles(ctx context.Context, _ *types.QueryProfilesRequest) (*types.QueryProfilesResponse, error) {
	edited, resignations, err := q.lists.Profiles.Export(sdk.UnwrapSDKContext(ctx))
	return &types.QueryProfilesResponse{Profiles: edited, Resignations: resignations}, err
}
