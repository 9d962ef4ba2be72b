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
	"example.org/changeover/x/changeover/types"
)

// Lists is what a chain knows of its listed validators.
type Lists struct {
	// InPower has each member's newest key. It is nil if another source is in power.
	InPower   *types.ListTerms
	Rotations []types.KeyRotation
}

// ReadLists asks a chain.
func ReadLists(ctx context.Context, chain *ibcclient.Chain) (Lists, error) {
	client := types.NewQueryClient(chain)
	rotated, err := client.KeyRotations(ctx, &types.QueryKeyRotationsRequest{})
	if err != nil && !errors.Is(err, sdkerrors.ErrUnknownRequest) { // an earlier release has none
		return Lists{}, err
	}
	lists := Lists{Rotations: rotated.GetRotations()}
	history, err := client.History(ctx, &types.QueryHistoryRequest{})
	for _, changeover := range history.GetChangeovers() {
		if changeover.Phase.Swapped() {
			lists.InPower, _ = types.ListOf(changeover.Plan)
		}
	}
	lists.renew(lists.InPower.GetValidators())
	return lists, err
}

// newest follows a key's rotations, as the chain does. A server's loop ends with their number.
func (l Lists) newest(address handoff.Address) (key types.PublicKey, rotated bool) {
	for range l.Rotations {
		i := slices.IndexFunc(l.Rotations, func(r types.KeyRotation) bool { return r.Old() == address })
		if i < 0 {
			break
		}
		key, address, rotated = l.Rotations[i].NewKey, l.Rotations[i].New(), true
	}
	return key, rotated
}

// renew gives validators the keys that the chain would seat, and names those that it has changed.
func (l Lists) renew(validators []types.ListedValidator) (renewed []string) {
	for i, v := range validators {
		if key, rotated := l.newest(v.Member().Address); rotated {
			validators[i].PubKey, renewed = key, append(renewed, v.Name)
		}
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
	for _, same := range []func(a, b types.ListedValidator) bool{
		func(a, b types.ListedValidator) bool { return a.Member().Address == b.Member().Address },
		func(a, b types.ListedValidator) bool { return a.Name != "" && a.Name == b.Name },
	} {
		incoming = slices.DeleteFunc(incoming, func(now types.ListedValidator) bool {
			i := slices.IndexFunc(present, func(was types.ListedValidator) bool { return same(was, now) })
			if i >= 0 {
				compare(present[i], now, say)
				present = slices.Delete(present, i, i+1)
			}
			return i >= 0
		})
	}
	for _, v := range incoming {
		say("%s joins, with power %d, the key %X and the payee %s", label(v), v.Power, v.Member().Address, cmp.Or(v.Payee, "none"))
	}
	for _, v := range present {
		say("%s leaves", label(v))
	}
	if len(changes) == 0 {
		say("nothing in the list or its pay")
	}
	return changes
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
	if f.Own.Outdated = lists.renew(f.Published); f.ahead() {
		f.Own.Changes = lists.Changes(f.Subject.List)
	}
	if lists.renew(f.Subject.List.GetValidators()); f.Plan != nil {
		lists.renew(f.Plan.List.GetValidators())
	}
	for _, rotation := range lists.Rotations {
		if heir, _ := lists.newest(rotation.Old()); f.Own.DoubleSigners[f.addressed(rotation.Old())] {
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
