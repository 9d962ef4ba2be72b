package doctor

import (
	"testing"

	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/codec/address"
	"github.com/cosmos/cosmos-sdk/runtime"
	"github.com/cosmos/cosmos-sdk/testutil"
	sdk "github.com/cosmos/cosmos-sdk/types"
	moduletest "github.com/cosmos/cosmos-sdk/types/module/testutil"
	"github.com/cosmos/cosmos-sdk/x/auth"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	distrkeeper "github.com/cosmos/cosmos-sdk/x/distribution/keeper"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	poolkeeper "github.com/cosmos/cosmos-sdk/x/protocolpool/keeper"
	pooltypes "github.com/cosmos/cosmos-sdk/x/protocolpool/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/overview"
	providertypes "example.org/changeover/x/changeover/provider/types"
)

func TestTheCommunityPoolIsFoundInProtocolPool(t *testing.T) {
	keys := storetypes.NewKVStoreKeys("acc", "bank", "distribution", "protocolpool")
	ctx := testutil.DefaultContextWithKeys(keys, nil, nil)
	encoding, authority := moduletest.MakeTestEncodingConfig(auth.AppModuleBasic{}), authtypes.NewModuleAddress("gov").String()
	accounts := authkeeper.NewAccountKeeper(encoding.Codec, runtime.NewKVStoreService(keys["acc"]), authtypes.ProtoBaseAccount,
		map[string][]string{distrtypes.ModuleName: nil, pooltypes.ModuleName: {authtypes.Minter}, pooltypes.ProtocolPoolEscrowAccount: nil},
		address.NewBech32Codec(sdk.Bech32PrefixAccAddr), sdk.Bech32PrefixAccAddr, authority)
	bank := bankkeeper.NewBaseKeeper(encoding.Codec, runtime.NewKVStoreService(keys["bank"]), accounts, nil, authority, log.NewNopLogger())
	pool := poolkeeper.NewKeeper(encoding.Codec, runtime.NewKVStoreService(keys["protocolpool"]), accounts, bank, authority)
	distribution := distrkeeper.NewKeeper(encoding.Codec, runtime.NewKVStoreService(keys["distribution"]), accounts, bank, nil,
		authtypes.FeeCollectorName, authority, distrkeeper.WithExternalCommunityPool(pool))
	chain := baseapp.NewQueryServerTestHelper(ctx, encoding.InterfaceRegistry)
	distrtypes.RegisterQueryServer(chain, distrkeeper.NewQuerier(distribution))
	pooltypes.RegisterQueryServer(chain, poolkeeper.NewQuerier(pool))
	funds := sdk.NewCoins(sdk.NewInt64Coin("coin", 7))
	require.NoError(t, bank.MintCoins(ctx, pooltypes.ModuleName, funds))

	found, err := communityPool(t.Context(), chain)
	require.NoError(t, err)
	require.Equal(t, funds, found)
}

func TestAConsumerIsSpentOnceTheChainHasGivenItUpOrLeftIt(t *testing.T) {
	terms := func(id string) providertypes.Terms {
		return providertypes.Terms{ConnectionId: "connection-0", ConsumerId: id}
	}
	known := &providertypes.QueryConsumerRecordResponse{
		Spent:   []providertypes.Terms{terms("1")},
		Earlier: []providertypes.ConsumerRecord{{Terms: terms("2"), Stage: providertypes.StageLeaving}},
		Record:  providertypes.ConsumerRecord{Terms: terms("3"), Stage: providertypes.StageServing},
	}
	for id, spent := range map[string]bool{"1": true, "2": true, "3": false, "4": false} {
		require.Equal(t, spent, isSpent(known, &overview.ProviderTerms{Connection: "connection-0", Consumer: id}), id)
		require.False(t, isSpent(known, &overview.ProviderTerms{Connection: "connection-1", Consumer: id}), "on another provider")
	}
}
