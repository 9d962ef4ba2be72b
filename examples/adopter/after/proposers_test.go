package main

import (
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"adopter/app"

	"example.org/changeover/x/changeover/wiring"
	"example.org/changeover/x/changeover/wiring/withprovider"
)

// An EVM asks at an old height for each old block that it shows, and for each call on that block's state.
func TestProposersAreKnownAtHeightsFromBeforeTheUpgrade(t *testing.T) {
	env := environment(t)
	runUntilTheUpgrade(t, env)
	resume(t, env)
	a := app.New(env, withprovider.Accounts(app.ModuleAccounts))
	changeover, err := wiring.Install(parts(a))
	require.NoError(t, err)
	proposers := &wiring.Proposers{Keeper: a.Staking}
	proposers.Follow(changeover)
	require.NoError(t, changeover.Load())
	commit(t, a, a.LastBlockHeight()+1)

	for height := range a.LastBlockHeight() {
		ctx, err := a.CreateQueryContext(height+1, false)
		require.NoError(t, err)
		proposer, err := proposers.GetValidatorByConsAddr(ctx, sdk.ConsAddress(validator.Address))
		require.NoError(t, err)
		require.Equal(t, sdk.ValAddress(validator.Address).String(), proposer.OperatorAddress)
	}
}
