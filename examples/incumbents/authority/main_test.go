package main

import (
	"encoding/json"
	"testing"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/codec"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"incumbents/authority/poa"
	"incumbents/authority/rota"
	"incumbents/daemon"

	"example.org/changeover/x/changeover/changeovertest"
	"example.org/changeover/x/changeover/types"
)

var authority = sdk.AccAddress("the chain's own key.").String()

func found(_ codec.Codec, genesis map[string]json.RawMessage, validators []abci.ValidatorUpdate) {
	var founders []poa.Validator
	for _, v := range validators {
		founders = append(founders, poa.Validator{Key: v.PubKey.GetEd25519(), Power: uint32(v.Power)})
	}
	genesis[poa.ModuleName], _ = json.Marshal(founders) // which cannot fail on bytes and numbers
}

func TestChangeover(t *testing.T) {
	var chain daemon.Chain
	keep := daemon.Open(func(logger log.Logger, db dbm.DB, settings servertypes.AppOptions, options ...func(*baseapp.BaseApp)) (_ daemon.Chain, err error) {
		chain, err = open(logger, db, settings, options...)
		return chain, err
	})
	toARota := func(_ sdk.Context, validators []abci.ValidatorUpdate) (types.Terms, error) {
		terms := &rota.Terms{Shift: 3}
		for _, v := range validators {
			terms.Members.Validators = append(terms.Members.Validators, types.ListedValidator{PubKey: types.KeyFromComet(v.PubKey), Power: v.Power})
		}
		return terms, nil
	}
	andBack := func(ctx sdk.Context, validators []abci.ValidatorUpdate) (types.Terms, error) {
		own := chain.Modules.Modules[poa.ModuleName].(poa.Module)
		set := func(v abci.ValidatorUpdate, power int64) {
			_, err := own.SetPower(ctx, &poa.MsgSetPower{Authority: authority, Key: v.PubKey.GetEd25519(), Power: uint32(power)})
			require.NoError(t, err)
		}
		founders, err := own.Validators(ctx)
		require.Len(t, founders, 2, "one signed twice while it was in power, and another was found out afterwards")
		for _, v := range founders {
			set(v, 0)
		}
		for _, v := range validators {
			set(v, v.Power)
		}
		return &types.ModuleTerms{Module: poa.ModuleName}, err
	}
	changeovertest.Run(t, keep.NewApp, changeovertest.Setting(daemon.Authority, authority),
		changeovertest.Incumbent(found), changeovertest.Source(toARota), changeovertest.Source(andBack))
}
