package doctor

import (
	"errors"
	"fmt"
	"slices"

	"cosmossdk.io/math"
	"github.com/cometbft/cometbft/crypto/ed25519"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/x/changeover/types"
)

func listedValidator(name string) types.ListedValidator {
	return types.ListedValidator{Name: name, Power: 10, Payee: name + "-payee", PubKey: types.PublicKey{Ed25519: ed25519.GenPrivKeyFromSecret([]byte(name)).PubKey().Bytes()}}
}

// own changes a sound draft for a source that is not a provider. A list is in power, and the same validators are bonded.
func own(plan func() *overview.Plan, change func(*Facts)) func(*Facts) {
	return func(f *Facts) {
		drafted(f)
		f.Subject, f.Provider, f.InPower = plan(), nil, overview.List
		f.Draft.Plan, f.Published = f.Subject, slices.Clone(f.Subject.List.GetValidators())
		f.Old.Validators[0].Address = "cosmosvalcons155kext0djl5uuuhr9jnffpzeg8rq236etyhftn" // for its prefix
		f.Own = &Own{
			Stakers: overview.NewSet(f.Old.Validators), Bonded: sdk.NewInt64Coin("ulark", 100), Supply: math.NewInt(1000), Mints: true,
			KeyTypes: []string{"ed25519"}, DoubleSigners: map[string]bool{}, Modules: map[string]string{"pool": "distribution"}, Anchor: gather.Anchor{Witnesses: 2},
		}
		change(f)
	}
}

func toStaking(change func(*Facts)) func(*Facts) {
	return own(func() *overview.Plan { return &overview.Plan{Source: overview.Staking} }, change)
}

func toList(change func(*Facts, []types.ListedValidator)) func(*Facts) {
	return own(func() *overview.Plan {
		list := &types.ListTerms{Pay: types.Fraction{Numerator: 1, Denominator: 10}}
		for i := range 5 {
			list.Validators = append(list.Validators, listedValidator(fmt.Sprint("new", i)))
		}
		return &overview.Plan{Source: overview.List, List: list}
	}, func(f *Facts) { change(f, f.Subject.List.Validators) })
}

// asPublished changes the list, in the plan and the roster alike.
func asPublished(change func([]types.ListedValidator)) func(*Facts) {
	return toList(func(f *Facts, list []types.ListedValidator) { change(list); f.Published = list })
}

// fromAFolder gives the plan these powers, and the roster a folder's.
func fromAFolder(powers ...int64) func(*Facts) {
	return toList(func(f *Facts, list []types.ListedValidator) {
		f.PublishedAsEqual = true
		for i, power := range powers {
			list[i].Power, f.Published[i].Power = power, 1000
		}
	})
}

func fromListBondedBy(operator string) func(*Facts) {
	return toStaking(func(f *Facts) {
		signer := listedValidator("new0")
		f.Phase, f.New, f.Plan = handoff.Switched, f.Old, &overview.Plan{List: &types.ListTerms{Validators: list{signer}}}
		f.Own.Operators = map[string]string{f.addressOf(signer.PubKey): operator}
	})
}

// commissioned has the SDK's usual rates.
func commissioned(change func(*Facts)) func(*Facts) {
	return toList(func(f *Facts, _ list) {
		f.Own.CommunityTax, f.Own.Commissions, f.Own.Operators = 0.02, map[string]float64{}, map[string]string{}
		for _, v := range f.Own.Stakers.Validators {
			f.Own.Commissions[v.Address] = 0.1
		}
		change(f)
	})
}

func afterRotation(change func(*Facts)) func(*Facts) {
	return toList(func(f *Facts, _ list) { change(f); f.applyLists(Lists{Rotations: rotated("new1", "fresh")}) })
}

type list = []types.ListedValidator

var ownCases = []ruleCase{
	{"published", Sound, "", asPublished(func(list) {})},
	{"published", Skipped, "No roster", toList(func(f *Facts, _ list) { f.Published = nil })},
	{"published", Problem, `gives "new1" a key`, toList(func(_ *Facts, l list) { l[1].PubKey = listedValidator("thief").PubKey })},
	{"published", Problem, `payee "thief", where`, toList(func(_ *Facts, l list) { l[1].Payee = "thief" })},
	{"published", Problem, "power 11", toList(func(_ *Facts, l list) { l[1].Power = 11 })},
	{"published", Sound, "", fromAFolder(1, 1, 1, 1, 1)},
	{"published", Sound, "", fromAFolder(1000, 1000, 1000, 1000, 1000)},
	{"published", Problem, "power 11 and", fromAFolder(11, 10, 10, 10, 10)},
	{"published", Problem, "power 1 and", fromAFolder(1000, 1000, 1000, 1000, 1)},
	{"published", Problem, `payee "thief", where`, func(f *Facts) { fromAFolder(1, 1, 1, 1, 1)(f); f.Subject.List.Validators[1].Payee = "thief" }},
	{"published", Problem, "power 1 and", func(f *Facts) { fromAFolder(1, 1, 1, 1, 1)(f); f.PublishedAsEqual = false }},
	{"published", Problem, `has "other"`, toList(func(_ *Facts, l list) { l[1].Name = "other" })},
	{"published", Problem, `leaves out the key that "new4"`, toList(func(f *Facts, l list) { f.Subject.List.Validators = l[:4] })},
	{"published", Problem, "no plan that names a list", toStaking(func(f *Facts) { f.Published = list{listedValidator("new0")} })},
	{"listed-keys", Problem, "new2 is not of a type", asPublished(func(l list) { l[2].PubKey = types.PublicKey{Secp256K1: make([]byte, 33)} })},
	{"listed-keys", Problem, "new2 has double-signed", toList(func(f *Facts, l list) { f.Own.DoubleSigners[f.addressOf(l[2].PubKey)] = true })},
	{"listed-keys", Warning, "new2 (now old1)", toList(func(f *Facts, l list) { f.Old.Validators[1].Address = f.addressOf(l[2].PubKey) })},
	{"listed-keys", Sound, "", toList(func(f *Facts, l list) {
		f.Old.Validators[1].Name, f.Old.Validators[1].Address = "new2", f.addressOf(l[2].PubKey)
	})},
	{"list-spread", Sound, "", asPublished(func(l list) { l[0].Power = 19 })},
	{"list-spread", Warning, "new0 (33.3%) could stall", asPublished(func(l list) { l[0].Power = 20 })},
	{"list-spread", Warning, "could sign any block", asPublished(func(l list) { l[0].Power = 81 })},
	{"list-spread", Warning, "one payee", asPublished(func(l list) { l[0].Payee = l[3].Payee })},
	{"list-pay", Warning, "pays them nothing", toList(func(f *Facts, _ list) { f.Subject.List.Pay = types.Fraction{} })},
	{"list-pay", Warning, "The 4 that are only bonded keep 8.8% of the fees and inflation as commission, or 2.2% each. The 5 signers get 10%, or 2% each", commissioned(func(*Facts) {})},
	{"list-pay", Sound, "", commissioned(func(f *Facts) { f.Subject.List.Pay = types.Fraction{Numerator: 11, Denominator: 100} })},
	{"list-pay", Sound, "", commissioned(func(f *Facts) {
		for _, v := range f.Own.Stakers.Validators {
			f.Own.Operators[v.Address] = "new0-payee"
		}
	})},
	{"published", Sound, "", afterRotation(func(f *Facts) { f.Published[1].PubKey = listedValidator("fresh").PubKey })},
	{"published", Warning, "uses the new ones: new1", afterRotation(func(*Facts) {})},
	{"listed-keys", Problem, "new1 has double-signed", afterRotation(func(f *Facts) {
		f.Own.DoubleSigners[f.addressOf(f.Published[1].PubKey)] = true
		f.Published[1].PubKey = listedValidator("fresh").PubKey
	})},
	{"list-pay", Warning, "take all", toList(func(f *Facts, _ list) { f.Subject.List.Pay.Numerator = 10 })},
	{"list-pay", Warning, "stakers: new1 (20%), new2", asPublished(func(l list) { l[1].Payee, l[2].Payee = "", "" })},
	{"list-spread", Warning, "one payee", asPublished(func(l list) { l[0].Payee = "NEW3-PAYEE" })},
	{"list-pay", Problem, "distribution module", asPublished(func(l list) { l[1].Payee = "POOL" })},
	{"list-pay", Problem, "distribution module", asPublished(func(l list) { l[1].Payee = "pool" })},

	{"stakers", Sound, "", toStaking(func(f *Facts) { f.Own.Stakers.Validators[3].Address = "gone" })},
	{"stakers", Warning, "50% of the stake", toStaking(func(f *Facts) { f.Own.Stakers.Validators[2].Address, f.Own.Stakers.Validators[3].Address = "a", "b" })},
	{"stakers", Warning, "a drill", toStaking(func(f *Facts) { f.InPower = overview.Staking })},
	{"stake-spread", Warning, "old0 (33.3%) could stall", toStaking(func(f *Facts) { f.Own.Stakers = overview.NewSet(f.Old.Validators[:3]) })},
	{"staked-keys", Warning, "old1 (25%)", toStaking(func(f *Facts) { f.Own.DoubleSigners["old1-key"] = true })},
	{"claimed-keys", Warning, "new0 was bonded by thief", fromListBondedBy("thief")},
	{"claimed-keys", Sound, "", fromListBondedBy("new0-payee")},

	{"stake", Warning, "Only 9.9% of the supply", toStaking(func(f *Facts) { f.Own.Supply = math.NewInt(1001) })},
	{"stake", Problem, "No validator is bonded", toList(func(f *Facts, _ list) { f.Own.Stakers = overview.Set{} })},
	{"minted", Warning, "fees alone", toStaking(func(f *Facts) { f.Own.Mints = false })},
	{"anchor", Warning, "Only one server", toStaking(func(f *Facts) { f.Own.Anchor.Witnesses = 1 })},
	{"anchor", Warning, "is down", toStaking(func(f *Facts) { f.Own.AnchorErr = errors.New("one is down") })},
	{"anchor", Problem, "false chain", toStaking(func(f *Facts) { f.Own.AnchorErr = gather.ErrDisagree })},
	{"anchor", Warning, "unbonds in 3d", toStaking(func(f *Facts) { f.Unbonding, f.Links = 3*day, nil })},
	{"funds", Warning, "No courier is known", toStaking(func(f *Facts) { f.Couriers = nil })},
	{"key", Problem, "barred for good", func(f *Facts) {
		f.Node.Validator, f.Own = "cheat", &Own{Unstaked: true, DoubleSigners: map[string]bool{"cheat": true}}
	}},
	{"proposal", Warning, "MsgExec", func(f *Facts) { drafted(f); f.Draft.Others = []string{"MsgExec"} }},
	{"proposal", Problem, "MsgExec", toList(func(f *Facts, _ list) { f.Draft.Others = []string{"MsgExec"} })},
}
