package doctor

import (
	"fmt"
	"testing"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func rotated(from, to string) []types.KeyRotation {
	old := listedValidator(from).Member().Address
	return []types.KeyRotation{{OldAddress: old[:], NewKey: listedValidator(to).PubKey}}
}

func TestEveryChangeToAListIsShown(t *testing.T) {
	terms := func() *types.ListTerms {
		return &types.ListTerms{Pay: types.Fraction{Numerator: 1, Denominator: 5}, Validators: list{listedValidator("a"), listedValidator("b"), listedValidator("c")}}
	}
	lists := Lists{InPower: terms(), Rotations: rotated("c", "c2")}
	lists.renew(lists.InPower.Validators)
	other := listedValidator("d")
	for want, change := range map[string]func(*types.ListTerms){
		`[nothing in the list or its pay]`:              func(*types.ListTerms) {},
		`[the pay goes from 1/5 to nothing]`:            func(l *types.ListTerms) { l.Pay = types.Fraction{} },
		`[the power of "c" goes from 10 to 11]`:         func(l *types.ListTerms) { l.Validators[2].Power++ },
		`[the payee of "a" goes from a-payee to thief]`: func(l *types.ListTerms) { l.Validators[0].Payee = "thief" },
		`["a" leaves]`: func(l *types.ListTerms) { l.Validators = l.Validators[1:] },
		`["a" is renamed "b" "b" is renamed "a"]`:                                                                      func(l *types.ListTerms) { l.Validators[0].Name, l.Validators[1].Name = "b", "a" },
		fmt.Sprintf(`["b" gets another key, %X]`, other.Member().Address):                                              func(l *types.ListTerms) { l.Validators[1].PubKey = other.PubKey },
		fmt.Sprintf(`["d" joins, with power 10, the key %X and the payee d-payee "b" leaves]`, other.Member().Address): func(l *types.ListTerms) { l.Validators[1] = other },
	} {
		next := terms()
		change(next)
		require.Equal(t, want, fmt.Sprint(lists.Changes(next)))
	}
	require.Empty(t, Lists{}.Changes(terms()), "no list is in power")
}

func TestChangesAreRivalsOnlyIfOneWouldMakeTheOtherStale(t *testing.T) {
	unpaid := func(name string) types.ListedValidator {
		return types.ListedValidator{PubKey: listedValidator(name).PubKey, Power: 10}
	}
	plan, err := types.NewPlan(&types.ListTerms{Validators: list{unpaid("a"), unpaid("b"), unpaid("c")}}, types.Rules{})
	require.NoError(t, err)
	lists := Lists{History: types.History{{Id: 1, Plan: plan, Phase: types.PhaseSwitched}}, Rotations: rotated("c", "c2")}
	dropping := func(name string) *types.ListChanges {
		return &types.ListChanges{ListId: 1, Drop: []types.PublicKey{listedValidator(name).PubKey}}
	}
	agrees := func(other types.Terms) bool {
		plan, err := types.NewPlan(other, types.Rules{})
		require.NoError(t, err)
		packed, err := codectypes.NewAnyWithValue(&types.MsgPlan{Plan: plan})
		require.NoError(t, err)
		return lists.agree(dropping("c"), packed)
	}
	require.True(t, agrees(dropping("a")))
	require.False(t, agrees(dropping("c2")))
	require.False(t, agrees(&types.ListChanges{ListId: 1, Powers: []types.PowerChange{{PubKey: listedValidator("c").PubKey, From: 10, To: 11}}}))
	require.False(t, agrees(&types.StakingTerms{}))
}
