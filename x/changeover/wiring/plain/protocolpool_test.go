package plain_test

import (
	"testing"

	storetypes "cosmossdk.io/store/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cosmos/cosmos-sdk/runtime"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	distrkeeper "github.com/cosmos/cosmos-sdk/x/distribution/keeper"
	poolkeeper "github.com/cosmos/cosmos-sdk/x/protocolpool/keeper"
	pooltypes "github.com/cosmos/cosmos-sdk/x/protocolpool/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/modules"
	"example.org/changeover/x/changeover/types"
)

var protocolPool = externalPool{
	accounts: map[string][]string{pooltypes.ModuleName: {authtypes.Minter}, pooltypes.ProtocolPoolEscrowAccount: nil},
	rewards: func(stock modules.Base, keys map[string]*storetypes.KVStoreKey) distrkeeper.Keeper {
		pool := poolkeeper.NewKeeper(stock.Codec, runtime.NewKVStoreService(keys["protocolpool"]), stock.Accounts, stock.Balances, authority)
		return distrkeeper.NewKeeper(stock.Codec, runtime.NewKVStoreService(keys["distribution"]), stock.Accounts, stock.Balances, stock.Stake,
			authtypes.FeeCollectorName, authority, distrkeeper.WithExternalCommunityPool(pool))
	},
}

func TestTheBonusIsPaidOutOfProtocolPool(t *testing.T) {
	staker, listed := ed25519.GenPrivKey(), ed25519.GenPrivKey()
	c := start(t, staker, protocolPool)
	held := func(module string) int64 {
		return c.pool.Bank.GetBalance(c.state(), authtypes.NewModuleAddress(module), "coin").Amount.Int64()
	}
	require.NoError(t, c.pool.Bank.MintCoins(c.state(), pooltypes.ModuleName, sdk.NewCoins(sdk.NewInt64Coin("coin", 1000))))
	c.bonus = sdk.NewCoins(sdk.NewInt64Coin("coin", 600))
	c.handOver(&types.ListTerms{Validators: []types.ListedValidator{{PubKey: types.PublicKey{Ed25519: listed.PubKey().Bytes()}, Power: 1}}}, listed)
	require.EqualValues(t, 400, held(pooltypes.ModuleName))
	require.EqualValues(t, 600, held("distribution"), "as the signer's reward")

	drawn, err := c.pool.Draw(c.state(), c.bonus)
	require.NoError(t, err)
	require.Equal(t, "400coin", drawn.String(), "a pool that has run short pays what it has")
	require.NoError(t, c.pool.PassOn(c.state()))
	require.EqualValues(t, 400, held(pooltypes.ProtocolPoolEscrowAccount))
}
