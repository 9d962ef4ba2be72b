package doctor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/x/changeover/types"
)

// Lists is what a chain knows of its plans and its listed validators.
type Lists struct {
	History types.History
	Basis   *types.Basis // nil on 0.3.0
	// InPower has each member's newest key, name and payee. It is nil if another source is in power.
	InPower   *types.ListTerms
	Rotations []types.KeyRotation
	Own       *types.QueryProfilesResponse // nil on 0.3.0
}

// ReadLists asks a chain. From then on, payees are read with that chain's prefix.
func ReadLists(ctx context.Context, chain *ibcclient.Chain) (Lists, error) {
	authority, err := gather.Network{Chain: chain}.Governance(ctx)
	if err != nil {
		return Lists{}, err
	}
	gather.UsePrefixOf(authority)
	client := types.NewQueryClient(chain)
	rotated, err := client.KeyRotations(ctx, &types.QueryKeyRotationsRequest{})
	if err != nil && !errors.Is(err, sdkerrors.ErrUnknownRequest) { // an earlier release has none
		return Lists{}, err
	}
	own, err := client.Profiles(ctx, &types.QueryProfilesRequest{})
	if err != nil && !errors.Is(err, sdkerrors.ErrUnknownRequest) {
		return Lists{}, err
	}
	history, err := client.History(ctx, &types.QueryHistoryRequest{})
	lists := Lists{History: history.GetChangeovers(), Basis: history.GetBasis(), Rotations: rotated.GetRotations(), Own: own}
	for _, changeover := range lists.History {
		if changeover.Phase.Swapped() {
			lists.InPower, _ = types.ListOf(changeover.Plan)
		}
	}
	lists.renew(lists.InPower.GetValidators())
	return lists, err
}

// newestKeys gives, for each key that has been rotated, the one that the chain would seat. A server's loop ends with the number of rotations.
func (l Lists) newestKeys() map[handoff.Address]types.PublicKey {
	next := make(map[handoff.Address]types.PublicKey, len(l.Rotations))
	for _, rotation := range l.Rotations {
		next[rotation.Old()] = rotation.NewKey
	}
	for old := range next {
		for range l.Rotations {
			later, rotated := next[types.MemberOf(next[old], 0).Address]
			if !rotated {
				break
			}
			next[old] = later
		}
	}
	return next
}

// renew gives validators the keys, names and payees that the chain would go by, and names those whose keys it has changed.
func (l Lists) renew(validators []types.ListedValidator) (renewed []string) {
	newest, profiles := l.newestKeys(), map[string]types.Profile{}
	for _, profile := range l.Own.GetProfiles() {
		profiles[string(profile.Address)] = profile
	}
	for i, v := range validators {
		if key, rotated := newest[v.Member().Address]; rotated {
			validators[i].PubKey, renewed = key, append(renewed, v.Name)
		}
		address := validators[i].Member().Address
		own := profiles[string(address[:])].Over(types.Identity{Name: v.Name, Payee: v.Payee})
		validators[i].Name, validators[i].Payee = own.Name, own.Payee
	}
	return renewed
}

// Changes says how a list differs from the one in power, if there is one. Members are matched by key, and then by name.
func (l Lists) Changes(next *types.ListTerms) (changes []string) {
	if l.InPower == nil || next == nil {
		return nil
	}
	say := func(format string, args ...any) {
		changes = append(changes, overview.Plain(fmt.Sprintf(format, args...)))
	}
	if was, now := shareOf(l.InPower.Pay), shareOf(next.Pay); was != now {
		say("the pay goes from %s to %s", was, now)
	}
	present, incoming := slices.Clone(l.InPower.Validators), slices.Clone(next.Validators)
	l.renew(incoming)
	for _, identify := range []func(types.ListedValidator) string{
		func(v types.ListedValidator) string { return fmt.Sprint(v.Member().Address) },
		func(v types.ListedValidator) string { return v.Name },
	} {
		present, incoming = matchBy(identify, present, incoming, func(was, now types.ListedValidator) { compare(was, now, say) })
	}
	for _, v := range incoming {
		say("%s", joins(v))
	}
	for _, v := range present {
		say("%s leaves", label(v))
	}
	if len(changes) == 0 {
		say("nothing in the list or its pay")
	}
	return changes
}

// matchBy visits the pairs that have the same identity, unless that is empty, and returns the rest of both lists.
func matchBy(
	identify func(types.ListedValidator) string, present, incoming []types.ListedValidator, visit func(was, now types.ListedValidator),
) (unmatchedPresent, unmatchedIncoming []types.ListedValidator) {
	waiting, matched := map[string][]int{}, make([]bool, len(present))
	for i, was := range present {
		identity := identify(was)
		waiting[identity] = append(waiting[identity], i)
	}
	for _, now := range incoming {
		identity := identify(now)
		if same := waiting[identity]; identity != "" && len(same) > 0 {
			visit(present[same[0]], now)
			matched[same[0]], waiting[identity] = true, same[1:]
		} else {
			unmatchedIncoming = append(unmatchedIncoming, now)
		}
	}
	for i, was := range present {
		if !matched[i] {
			unmatchedPresent = append(unmatchedPresent, was)
		}
	}
	return unmatchedPresent, unmatchedIncoming
}

func compare(was, now types.ListedValidator, say func(string, ...any)) {
	if key := now.Member().Address; key != was.Member().Address {
		say("%s gets another key, %X", label(was), key)
	}
	if was.Name != now.Name {
		say("%s is renamed %s", label(was), label(now))
	}
	if was.Power != now.Power {
		say("the power of %s goes from %d to %d", label(was), was.Power, now.Power)
	}
	if payeeOf(was) != payeeOf(now) {
		say("the payee of %s goes from %s to %s", label(was), cmp.Or(was.Payee, "none"), cmp.Or(now.Payee, "none"))
	}
}

// label quotes a name, which could otherwise be written to read as a change of its own.
func label(v types.ListedValidator) string {
	return fmt.Sprintf("%q", cmp.Or(v.Name, fmt.Sprintf("%X", v.Member().Address)))
}

func shareOf(pay types.Fraction) string {
	if pay.Numerator == 0 {
		return "nothing"
	}
	return handoff.Fraction(pay).String()
}

// readLists has the rules judge every list by the keys that the chain would seat.
func (f *Facts) readLists(ctx context.Context, chain *ibcclient.Chain) error {
	lists, err := ReadLists(ctx, chain)
	f.applyLists(lists)
	return err
}

func (f *Facts) applyLists(lists Lists) {
	if f.Own.Outdated = lists.renew(f.Published); f.changes() != nil {
		f.Own.Changes = lists.Describe(f.changes())
	} else if f.ahead() {
		f.Own.Changes = lists.Changes(f.Subject.List)
	}
	f.Own.Resigned = map[string]bool{}
	for _, resignation := range lists.Own.GetResignations() {
		f.Own.Resigned[f.addressed(types.AddressOf(resignation.Address))] = resignation.Time != nil
	}
	if lists.renew(f.Subject.List.GetValidators()); f.Plan != nil {
		lists.renew(f.Plan.List.GetValidators())
	}
	for old, heir := range lists.newestKeys() {
		if f.Own.DoubleSigners[f.addressed(old)] {
			f.Own.DoubleSigners[f.addressOf(heir)] = true
		}
	}
}

// PrintChanges shows what an amendment would do, whatever its own summary says.
func (f *Facts) PrintChanges(w io.Writer) {
	if !f.hasOwn() || len(f.Own.Changes) == 0 {
		return
	}
	fmt.Fprintln(w, "It amends the list in power. What changes:")
	for _, change := range f.Own.Changes {
		fmt.Fprintln(w, "  "+change)
	}
	fmt.Fprintln(w)
}
