package doctor

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/overview"
	"example.org/changeover/x/changeover/types"
)

var listRules = []rule{
	{"published", "The plan's list is the roster's, as its validators published it", func(f *Facts) bool {
		return f.Published != nil || f.toList() && f.Draft != nil && len(f.proposed()) > 0
	}, published},
	{"listed-keys", "Every listed key can sign", (*Facts).toList, listedKeys},
	{"list-spread", "No listed validator can stall the chain alone", (*Facts).toList, listSpread},
	{"list-pay", "The listed validators are paid", (*Facts).toList, listPay},
}

func (f *Facts) toList() bool     { return f.hasOwn() && f.Subject.List != nil }
func (f *Facts) listIsPaid() bool { return f.Subject.List.Pay.Numerator > 0 }

func (f *Facts) nameOf(v types.ListedValidator) string { return cmp.Or(v.Name, f.addressOf(v.PubKey)) }

// payeeOf is written as the chain writes addresses. Bech32 allows capitals too, for the same account.
func payeeOf(v types.ListedValidator) string { return strings.ToLower(v.Payee) }

// offered leaves out those who are struck off, or have resigned.
func (f *Facts) offered(listed []types.ListedValidator) overview.Set {
	var validators []overview.Validator
	for _, v := range listed {
		if address := f.addressOf(v.PubKey); !f.Own.DoubleSigners[address] && !f.Own.Resigned[address] {
			validators = append(validators, overview.Validator{Name: f.nameOf(v), Power: v.Power})
		}
	}
	return overview.NewSet(validators)
}

func (f *Facts) listed() overview.Set { return f.offered(f.Subject.List.Validators) }

func published(f *Facts, found *findings) {
	remedy := "Ask the team why. A listing may have changed since the plan was drafted."
	if f.Draft != nil {
		remedy = "Do not vote for it until the team has said why. A listing may have changed since the plan was drafted."
	}
	switch {
	case f.Published == nil:
		found.add(Skipped, "No roster was given, so nothing shows that these keys are their validators'.").mend("Add --list, with the roster that the team has published.")
		return
	case !f.toList() && f.Draft == nil:
		found.add(Problem, "A roster was given, but the chain's latest plan, if it has one, names no list.").mend("To check a proposal against it, run `changeover propose check ID --list ROSTER`.")
		return
	case !f.toList():
		found.add(Problem, "A roster was given, but there is no plan that names a list.").mend("See that this is the proposal that you meant.")
		return
	}
	if len(f.Own.Outdated) > 0 {
		found.add(Warning, "These have rotated their keys since they published their listings, and the chain uses the new ones: %s.", overview.Some(f.Own.Outdated, listed)).
			mend("Ask them to publish their new keys' listings in place of the old.")
	}
	unplanned := map[handoff.Address]types.ListedValidator{}
	power, equal := commonPower(f.Subject.List.Validators)
	for _, v := range f.Published {
		if f.PublishedAsEqual && equal { // releases differ in what they give a folder's listings
			v.Power = power
		}
		unplanned[v.Member().Address] = v
	}
	for _, planned := range f.proposed() {
		if theirs, known := unplanned[planned.Member().Address]; !known {
			found.add(Problem, "The plan gives %q a key that is in no listing of the roster.", f.nameOf(planned)).mend("%s", remedy)
		} else if ours := particulars(planned); ours != particulars(theirs) {
			found.add(Problem, "The plan has %s, where the roster has %s.", ours, particulars(theirs)).mend("%s", remedy)
		}
		delete(unplanned, planned.Member().Address)
	}
	if f.changes() != nil { // the roster may have other votes' changes too
		return
	}
	for _, address := range slices.SortedFunc(maps.Keys(unplanned), handoff.Address.Compare) {
		found.add(Problem, "The plan leaves out the key that %q has published.", unplanned[address].Name).mend("%s", remedy)
	}
}

// commonPower is the power that each of them has, if that is the same.
func commonPower(validators []types.ListedValidator) (power int64, equal bool) {
	if len(validators) == 0 {
		return 0, false
	}
	power = validators[0].Power
	return power, !slices.ContainsFunc(validators, func(v types.ListedValidator) bool { return v.Power != power })
}

func particulars(v types.ListedValidator) string {
	return fmt.Sprintf("%q with power %d and payee %q", v.Name, v.Power, v.Payee)
}

func listedKeys(f *Facts, found *findings) {
	var inUse []string
	signers := map[string]overview.Validator{}
	for _, signer := range f.Signing().Validators {
		signers[signer.Address] = signer
	}
	for _, v := range f.proposed() {
		address := f.addressOf(v.PubKey)
		signer, signs := signers[address]
		switch key, err := v.PubKey.Parse(); {
		case err != nil || !slices.Contains(f.Own.KeyTypes, key.Type()):
			found.add(Problem, "The key of %s is not of a type that this chain allows, which are %v. The plan would fail after its vote.", f.nameOf(v), f.Own.KeyTypes).
				mend("Have it publish a listing for a key of such a type.")
		case f.Own.DoubleSigners[address]:
			found.add(problemIf(f.Draft != nil), "The key of %s has double-signed, and is barred from every list for good.", f.nameOf(v)).
				mend("Draft a list without it, or with a new key in its place.")
		case f.Own.Resigned[address]:
			found.add(problemIf(f.changes() != nil), "%s has resigned, and its key is never seated again.", f.nameOf(v)).
				mend("Take it off the list, with `changeover propose plan --drop`, or list a new key.")
		case signs && f.Draft != nil && (f.InPower != overview.List || signer.Name != overview.Plain(f.nameOf(v))):
			inUse = append(inUse, fmt.Sprintf("%s (now %s)", f.nameOf(v), signer.Name))
		}
	}
	if len(inUse) > 0 {
		found.add(Warning, "These keys sign for the chain already: %s. A second node with the same key would sign twice.", overview.Some(inUse, listed)).
			mend("Tell them to keep the node that they have, and not to join with another.")
	}
}

func listSpread(f *Facts, found *findings) {
	const remedy = "List at least four validators that different people run, and give each under a third of the power."
	set := f.listed()
	spread(set, remedy, found)
	byPayee := map[string][]types.ListedValidator{}
	for _, v := range f.Subject.List.Validators {
		byPayee[payeeOf(v)] = append(byPayee[payeeOf(v)], v)
	}
	delete(byPayee, "")
	for _, payee := range slices.Sorted(maps.Keys(byPayee)) {
		together := f.offered(byPayee[payee])
		if len(together.Validators) > 1 && set.Total-together.Total < set.Quorum {
			found.add(Warning, "These have one payee, and so perhaps one operator, who could stall the chain: %s.", named(set, together.Validators)).mend("%s", remedy)
		}
	}
}

func listPay(f *Facts, found *findings) {
	for _, v := range f.Subject.List.Validators {
		if module, is := f.Own.Modules[payeeOf(v)]; is {
			found.add(problemIf(f.Draft != nil), "The payee of %s is the %s module's account. A plan that pays a blocked account fails after its vote.", f.nameOf(v), module).
				mend("Have it publish a listing with an account of its own.")
		}
	}
	pay := f.Subject.List.Pay
	unpaid := f.offered(slices.DeleteFunc(slices.Clone(f.Subject.List.Validators), func(v types.ListedValidator) bool { return v.Payee != "" }))
	switch {
	case !f.listIsPaid():
		found.add(Warning, "The plan pays them nothing. Lost pay is all that downtime costs on a list, so it would cost them nothing either.").
			mend("Draft it with --pay, their share of the fees and inflation, unless they are paid off the chain.")
	case len(unpaid.Validators) > 0:
		found.add(Warning, "These name no payee, so their pay goes to the stakers: %s.", named(f.listed(), unpaid.Validators)).
			mend("If they want it, have them publish a listing with --payee.")
	case pay.Numerator == pay.Denominator:
		found.add(Warning, "They take all the fees and inflation. Stakers would have no reason to stay bonded, and only stakers can amend the list.").
			mend("Leave the stakers a share, with a lower --pay.")
	}
	if f.listIsPaid() {
		outEarned(f, found, pay, f.Subject.List.Validators)
	}
}
