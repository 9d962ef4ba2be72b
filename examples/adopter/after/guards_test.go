package main

import (
	"io"
	"testing"
	"time"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"adopter/app"

	"example.org/changeover/x/changeover/changeovertest"
	"example.org/changeover/x/changeover/types"
)

// This chain has the SDK's own configurator, as 0.3.0's guide had it, so the node's code reaches into the routers.
func TestMessagesAreGuardedAndQueriesAnsweredWithTheSDKsConfigurator(t *testing.T) {
	var (
		a      *app.App
		listed int
	)
	newApp := func(logger log.Logger, db dbm.DB, trace io.Writer, options servertypes.AppOptions) servertypes.Application {
		a = app.Release{Open: open}.NewApp(logger, db, trace, options).(*app.App)
		return a
	}
	whileAListSigns := changeovertest.Source(func(ctx sdk.Context, next []abci.ValidatorUpdate) (types.Terms, error) {
		update := &stakingtypes.MsgUpdateParams{Authority: a.Staking.GetAuthority(), Params: stakingtypes.DefaultParams()}
		update.Params.UnbondingTime = time.Second
		_, err := a.MsgServiceRouter().Handler(update)(ctx, update)
		require.ErrorContains(t, err, "the unbonding period must stay")

		answer, err := a.Query(t.Context(), &abci.RequestQuery{Path: "/cosmos.slashing.v1beta1.Query/SigningInfos"})
		require.NoError(t, err)
		var infos slashingtypes.QuerySigningInfosResponse
		require.NoError(t, infos.Unmarshal(answer.Value))
		for _, info := range infos.Info {
			address, err := sdk.ConsAddressFromBech32(info.Address)
			require.NoError(t, err)
			if !a.Slashing.HasValidatorSigningInfo(ctx, address) {
				listed++
			}
		}
		return &types.ListTerms{Validators: []types.ListedValidator{
			{PubKey: types.PublicKey{Ed25519: next[0].PubKey.GetEd25519()}, Power: 1}, {PubKey: types.PublicKey{Ed25519: next[1].PubKey.GetEd25519()}, Power: 1},
			{PubKey: types.PublicKey{Ed25519: next[2].PubKey.GetEd25519()}, Power: 1}, {PubKey: types.PublicKey{Ed25519: next[3].PubKey.GetEd25519()}, Power: 1},
		}}, nil
	})
	changeovertest.Run(t, newApp, whileAListSigns)
	require.Positive(t, listed)
}
