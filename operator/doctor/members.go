package doctor

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/x/changeover/types"
)

// Newest is the list that changes would be made to now, as its members have left it. It is nil if the newest plan names none.
func (l Lists) Newest() *types.ListTerms {
	list, _ := types.ListOf(l.History.Newest().Plan)
	l.renew(list.GetValidators())
	return list
}

// heirs gives each key's newest, as the chain does.
func (l Lists) heirs() func(handoff.Address) handoff.Address {
	newest := l.newestKeys()
	return func(address handoff.Address) handoff.Address {
		if key, rotated := newest[address]; rotated {
			return types.MemberOf(key, 0).Address
		}
		return address
	}
}

// After is the plan that the chain would make, if these passed now, in this order.
func (l Lists) After(all ...*types.ListChanges) (_ types.Plan, err error) {
	newest, heir := l.History.Newest(), l.heirs()
	for _, changes := range all {
		if newest.Plan, err = changes.Apply(newest, heir); err != nil {
			break
		}
	}
	return newest.Plan, err
}

// Describe says what changes do. It gives keys too, since a member can take another name during the vote.
func (l Lists) Describe(changes *types.ListChanges) (words []string) {
	members, heir := map[handoff.Address]types.ListedValidator{}, l.heirs()
	for _, v := range l.Newest().GetValidators() {
		members[v.Member().Address] = v
	}
	member := func(key types.PublicKey) string {
		address := heir(types.MemberOf(key, 0).Address)
		return fmt.Sprintf("%q, with the key %X,", members[address].Name, address)
	}
	added := slices.Clone(changes.Add)
	l.renew(added)
	for _, v := range added {
		words = append(words, joins(v))
	}
	for _, change := range changes.Powers {
		words = append(words, fmt.Sprintf("the power of %s goes from %d to %d", member(change.PubKey), change.From, change.To))
	}
	for _, key := range changes.Drop {
		words = append(words, member(key)+" leaves")
	}
	for i := range words {
		words[i] = overview.Plain(words[i])
	}
	return words
}

func joins(v types.ListedValidator) string {
	return fmt.Sprintf("%s joins, with power %d, the key %X and the payee %s", label(v), v.Power, v.Member().Address, cmp.Or(v.Payee, "none"))
}

// ChangesOf gives a plan's terms if they are changes to a list. The plan need not have been unpacked.
func ChangesOf(plan types.Plan) *types.ListChanges {
	changes := &types.ListChanges{}
	if plan.Source.GetTypeUrl() != sdk.MsgTypeURL(changes) || changes.Unmarshal(plan.Source.Value) != nil {
		changes = nil
	}
	return changes
}

// changes are the draft's, if it has such terms.
func (f *Facts) changes() *types.ListChanges {
	if f.Draft == nil {
		return nil
	}
	return f.Draft.Changes
}

// readChanges has the rules judge the list that the draft's changes would leave. It gives a test of whether another message could pass beside them.
func (f *Facts) readChanges(ctx context.Context, chain *ibcclient.Chain) (agrees func(*codectypes.Any) bool, _ error) {
	lists, err := ReadLists(ctx, chain)
	if err != nil {
		return nil, err
	}
	var plan types.Plan
	if plan, f.Refusal = lists.After(f.changes()); f.Refusal == nil {
		f.Subject = gather.PlanOf(plan)
	}
	return func(other *codectypes.Any) bool { return lists.agree(f.changes(), other) }, nil
}

// agree reports whether changes and another MsgPlan would both pass, in either order.
func (l Lists) agree(changes *types.ListChanges, other *codectypes.Any) bool {
	var msg types.MsgPlan
	if msg.Unmarshal(other.GetValue()) != nil || ChangesOf(msg.Plan) == nil {
		return false
	}
	_, ifFirst := l.After(changes, ChangesOf(msg.Plan))
	_, ifLast := l.After(ChangesOf(msg.Plan), changes)
	return ifFirst == nil && ifLast == nil
}

// proposed are the members for which a draft answers: its newcomers, if it only changes a list, and otherwise all.
func (f *Facts) proposed() []types.ListedValidator {
	validators := f.Subject.List.GetValidators()
	if changes := f.changes(); changes != nil {
		return validators[max(0, len(validators)-len(changes.Add)):] // the chain adds them last
	}
	return validators
}
