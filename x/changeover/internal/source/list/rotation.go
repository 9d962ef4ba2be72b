package list

import (
	"errors"
	"slices"
	"strings"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/types"
)

const (
	// rotationPause is the least time between two rotations of a member. Each is kept for good.
	rotationPause = 24 * time.Hour
	// consentGas pays for two signatures, at x/auth's default price for the dearer kind.
	consentGas = 2000
)

// Seats is a list in power.
type Seats struct {
	Terms  *types.ListTerms
	Seated handoff.Set
	// Trusted is for how long a light client may trust a set.
	Trusted time.Duration
}

// Requests are the rotations that wait for their new keys to be running.
func (d SourceKind) Requests(ctx sdk.Context) ([]types.KeyRotation, error) {
	return stored.Values(ctx, d.requested)
}

// Request takes the place of any earlier one by the same member.
func (d SourceKind) Request(ctx sdk.Context, seats Seats, msg *types.MsgRotateKey) error {
	if msg.Listing.ChainId != ctx.ChainID() {
		return types.ErrRotation.Wrapf("the new key's listing is for the chain %q", msg.Listing.ChainId)
	}
	if (types.Attestation{Grant: msg.Grant}).Lapsed(ctx.BlockTime()) {
		return types.ErrRotation.Wrap("its warrant is not dated within a day of now: run `rotation` again, on the node that signs")
	}
	ctx.GasMeter().ConsumeGas(consentGas, "listing")
	if err := msg.Listing.Verify(); err != nil {
		return types.ErrRotation.Wrapf("the new key's listing: %s", err)
	}
	member, err := d.consenter(ctx, seats.Terms, msg)
	if err != nil {
		return err
	}
	// Or it could take a newcomer's name and payee, and then claim the listing that the newcomer has published.
	if profile, err := d.Profiles.Profiles.Get(ctx, member.Address[:]); err == nil && msg.Listing.Proof.Time.Before(profile.Applied.Truncate(time.Second)) {
		return types.ErrRotation.Wrap("the new key's listing is older than the validator's last edit: run `listing` again")
	}
	request := types.KeyRotation{OldAddress: member.Address[:], NewKey: msg.Listing.PubKey}
	if err := d.check(ctx, seats, request); err != nil {
		return err
	}
	return d.requested.Set(ctx, request.OldAddress, request)
}

// consenter finds the member that a message is from. A payee may have several.
func (d SourceKind) consenter(ctx sdk.Context, terms *types.ListTerms, msg *types.MsgRotateKey) (handoff.Member, error) {
	keys, err := d.keysOf(ctx, terms)
	who := keys.listed(terms)
	if err = errors.Join(err, d.Profiles.Overlay(ctx, who)); err != nil {
		return handoff.Member{}, err
	}
	refusal := types.ErrRotation.Wrapf("it is not signed by the present key of a validator whose payee is %s. A listing must name the present payee, which `edit-validator` changes", msg.Payee)
	for _, member := range keys.set(terms) {
		listed := who[member.Address]
		if !strings.EqualFold(listed.Payee, msg.Payee) {
			continue
		}
		ctx.GasMeter().ConsumeGas(consentGas, "consent")
		if key, err := types.KeyOf(member).Parse(); err != nil || !msg.ConsentedBy(key) {
			continue
		}
		if listed.Name == "" || listed.Name == msg.Listing.Name {
			return member, nil
		}
		// Any member may name this payee, and some Ed25519 keys verify what they never signed. So the search goes on.
		refusal = types.ErrRotation.Wrapf("the new key's listing has the name %q, and the list has %q", msg.Listing.Name, listed.Name)
	}
	return handoff.Member{}, refusal
}

// Rotate carries a request out, or drops it if that is no longer allowed.
func (d SourceKind) Rotate(ctx sdk.Context, seats Seats, request types.KeyRotation) error {
	if err := d.check(ctx, seats, request); err != nil {
		return d.Drop(ctx, request, err)
	}
	request.Time = new(ctx.BlockTime())
	return errors.Join(d.record(ctx, request), d.Profiles.Move(ctx, request.Old(), request.New()), d.close(ctx, request, ""))
}

// Drop ends a request for a reason that is a [types.ErrRotation]. It returns any other.
func (d SourceKind) Drop(ctx sdk.Context, request types.KeyRotation, reason error) error {
	if !errors.Is(reason, types.ErrRotation) {
		return reason
	}
	return d.close(ctx, request, reason.Error())
}

func (d SourceKind) close(ctx sdk.Context, request types.KeyRotation, refusal string) error {
	next := request.New()
	return errors.Join(d.requested.Remove(ctx, request.OldAddress), ctx.EventManager().EmitTypedEvent(&types.EventKeyRotation{
		OldAddress: sdk.ConsAddress(request.OldAddress).String(), NewAddress: sdk.ConsAddress(next[:]).String(), Refusal: refusal,
	}))
}

func (d SourceKind) check(ctx sdk.Context, seats Seats, request types.KeyRotation) error {
	old, next := request.Old(), request.New()
	others, othersErr := d.Requests(ctx)
	keys, err := d.keysOf(ctx, seats.Terms, next)
	if err = errors.Join(err, othersErr); err != nil {
		return err
	}
	concerned := keys.set(seats.Terms).Addresses()
	concerned[old], concerned[next] = true, true
	convicted, convictedErr := d.convictedAmong(ctx, keys, handoff.AddressSet{old: true, next: true})
	resignations, err := d.Profiles.ResignationsOf(ctx, concerned)
	if err = errors.Join(err, convictedErr); err != nil {
		return err
	}
	listed := slices.DeleteFunc(keys.set(seats.Terms), func(m handoff.Member) bool { // no client trusts a set that has it
		at := resignations[m.Address].Time
		return at != nil && ctx.BlockTime().Sub(*at) >= seats.Trusted
	})
	rotatedWithin := func(address handoff.Address, span time.Duration) bool {
		at := keys[address].Time
		return at != nil && ctx.BlockTime().Sub(*at) < span
	}
	wanted := slices.ContainsFunc(others, func(other types.KeyRotation) bool { return other.New() == next && other.Old() != old })
	switch {
	case resignations[old].Time != nil:
		return types.ErrRotation.Wrap("its validator has resigned")
	case convicted[old] || !listed.Has(old):
		return types.ErrRotation.Wrap("its validator has been removed from the list")
	case wanted || listed.Has(next) || convicted[next] || keys[next].Time != nil || resignations[next].Address != nil:
		return types.ErrRotation.Wrap("the new key is in use, or has been: make another")
	case rotatedWithin(old, rotationPause):
		return types.ErrRotation.Wrapf("it is less than a day old: try again after %s", keys[old].Time.Add(rotationPause).Format(time.RFC3339))
	}
	if err := types.CheckSet(ctx, handoff.Set{types.MemberOf(request.NewKey, 1)}); err != nil {
		return types.ErrRotation.Wrap(err.Error())
	}

	// A client skips to a header if a third of the set that it trusts has signed. A commit has two-thirds of the seated,
	// so that is certain while rotated + 2/3 unseated is at most a third of the list.
	var unknown int64
	for _, m := range listed {
		if m.Address == old || rotatedWithin(m.Address, seats.Trusted) {
			unknown += 3 * m.Power
		} else if !seats.Seated.Has(m.Address) {
			unknown += 2 * m.Power
		}
	}
	if unknown > listed.Total() {
		return types.ErrRotation.Wrapf("more than a third of the list's power would have changed within %s, and counterparties' light clients might not follow: wait, or amend the list", seats.Trusted)
	}
	return nil
}
