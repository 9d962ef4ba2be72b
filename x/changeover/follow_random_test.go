package changeover_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestWhateverAProviderDoesNoBlockFailsAndOnlyTheEntitledAreSeated(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			require.Equal(t, followAtRandom(t, seed), followAtRandom(t, seed), "two nodes must get the same app hash")
		})
	}
}

// followAtRandom always denies g. Each operator has the keys NAME, NAME1, and NAME2, which never runs.
func followAtRandom(t *testing.T, seed uint64) (appHash []byte) {
	random, names := rand.New(rand.NewPCG(seed, 39)), slices.Sorted(maps.Keys(hubSet))
	f := newChain(t, powers{"old1": 1}).connectFollowed("meridian-1", nil)
	for _, name := range names {
		f.bonded["hub/"+name] = hubSet[name]
	}
	terms := f.terms()
	terms.Deny, terms.MinOptedIn = []string{hubOperator("g")}, types.Fraction{Numerator: 1, Denominator: 1000}
	f.plan(terms)
	f.optIn(names...)
	entitled := map[string]string{}
	for _, name := range names {
		f.run(name, name+"1")
		f.stop(name + "2")
		entitled[consAddress(name).String()], entitled[consAddress(name+"1").String()] = name, name
	}
	f.until(types.PhaseSwitched)
	shutOut := map[string]bool{"g": true, "": true}
	for range 300 {
		name := names[random.IntN(len(names))]
		switch draw := random.IntN(100); {
		case draw < 15:
			_ = f.try(f.tagged(name, f.listing(name, name+[]string{"", "1", "2"}[random.IntN(3)])))
		case draw < 18:
			f.edit(name, "hub/"+name, "")
			_ = f.try(f.recordProof(name, nil))
		case draw < 30:
			f.bonded["hub/"+name] = 1 << random.IntN(56)
		case draw < 33 && len(f.bonded) > 1:
			delete(f.bonded, "hub/"+name)
		case draw < 55:
			_ = f.try(f.setProof())
		case draw < 56:
			f.changeClient(func(client *ibctm.ClientState) { client.FrozenHeight = ibctm.FrozenHeight })
		case draw < 70:
			f.changeClient(func(client *ibctm.ClientState) { client.FrozenHeight = clienttypes.ZeroHeight() })
		case draw < 71 && f.seat(name) > 0:
			f.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, name, 1, f.height, f.now)
			shutOut[name] = true
		case draw < 74:
			terms.PowerCap.Denominator = 2 + random.Int64N(3)
			_ = f.try(plan(t, terms, types.Rules{Patience: time.Second}))
		case draw < 75:
			_ = f.try(&types.MsgCancel{Authority: governance})
		case draw < 76:
			next := f.reborn(f.height + 1)
			next.down, next.beating, f.chain = f.down, f.beating, next
		case draw < 90:
			f.now = f.now.Add(followStep * time.Second)
		}
		f.block()
		for _, validator := range f.sets[f.height+2].Validators {
			operator := entitled[sdk.ConsAddress(validator.Address).String()]
			require.False(t, shutOut[operator] && !f.sets[f.height+1].HasAddress(validator.Address), "%q is seated at %d", operator, f.height)
		}
	}
	return f.hashes[f.height]
}
