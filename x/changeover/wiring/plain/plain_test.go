// Package plain_test shows that a chain which wants no provider needs nothing of
// Interchain Security, nor even of IBC. It has a directory of its own so that
// its binary holds only what it imports.
package plain_test

import (
	"maps"
	"os/exec"
	"testing"
	"time"

	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	"cosmossdk.io/x/evidence"
	evidencekeeper "cosmossdk.io/x/evidence/keeper"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/codec/address"
	"github.com/cosmos/cosmos-sdk/runtime"
	"github.com/cosmos/cosmos-sdk/testutil/sims"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/cosmos/cosmos-sdk/types/module/testutil"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	consensuskeeper "github.com/cosmos/cosmos-sdk/x/consensus/keeper"
	distrkeeper "github.com/cosmos/cosmos-sdk/x/distribution/keeper"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/modules"
	"example.org/changeover/x/changeover"
	"example.org/changeover/x/changeover/internal/community"
	"example.org/changeover/x/changeover/types"
	"example.org/changeover/x/changeover/wiring"
)

const chainID = "plain-1"

var authority = authtypes.NewModuleAddress("gov").String()

func TestNothingOfICSIsImported(t *testing.T) {
	for _, what := range [][]string{{"-test", "."}, {"example.org/changeover/node"}} {
		imports, err := exec.CommandContext(t.Context(), "go", append([]string{"list", "-deps"}, what...)...).Output()
		require.NoError(t, err)
		require.Contains(t, string(imports), "example.org/changeover/x/changeover/types")
		require.NotContains(t, string(imports), "interchain-security")
	}
}

func TestAChainWithNoProviderGoesToAListAndBack(t *testing.T) {
	staker, listed := ed25519.GenPrivKey(), ed25519.GenPrivKey()
	c := start(t, staker, externalPool{})
	c.handOver(&types.ListTerms{Validators: []types.ListedValidator{{PubKey: types.PublicKey{Ed25519: listed.PubKey().Bytes()}, Power: 1}}}, listed)
	c.handOver(&types.StakingTerms{}, staker)
}

type chain struct {
	*testing.T
	app    *baseapp.BaseApp
	module changeover.AppModule
	sets   map[int64]*cmttypes.ValidatorSet
	hashes map[int64][]byte
	pool   community.Pool
	bonus  sdk.Coins
}

// An externalPool holds the community pool in x/distribution's place, unless it is zero.
type externalPool struct {
	accounts map[string][]string
	rewards  func(modules.Base, map[string]*storetypes.KVStoreKey) distrkeeper.Keeper
}

func start(t *testing.T, staker crypto.PrivKey, external externalPool) *chain {
	encoding := testutil.MakeTestEncodingConfig()
	cdc := encoding.Codec
	app := baseapp.NewBaseApp("plain", log.NewNopLogger(), dbm.NewMemDB(), encoding.TxConfig.TxDecoder(), baseapp.SetChainID(chainID))
	app.SetInterfaceRegistry(encoding.InterfaceRegistry)
	keys := storetypes.NewKVStoreKeys("acc", "bank", "staking", "distribution", "slashing", "evidence", "consensus", "protocolpool")
	app.MountKVStores(keys)

	addresses := address.NewBech32Codec(sdk.Bech32PrefixAccAddr)
	permissions := modules.WithStakingAccounts(map[string][]string{authtypes.FeeCollectorName: nil, "distribution": nil})
	maps.Copy(permissions, external.accounts)
	consensus := consensuskeeper.NewKeeper(cdc, runtime.NewKVStoreService(keys["consensus"]), authority, runtime.EventService{})
	accounts := authkeeper.NewAccountKeeper(cdc, runtime.NewKVStoreService(keys["acc"]), authtypes.ProtoBaseAccount, permissions,
		addresses, sdk.Bech32PrefixAccAddr, authority)
	banking := bankkeeper.NewBaseKeeper(cdc, runtime.NewKVStoreService(keys["bank"]), accounts, nil, authority, app.Logger())
	stake := stakingkeeper.NewKeeper(cdc, runtime.NewKVStoreService(keys["staking"]), accounts, banking, authority,
		address.NewBech32Codec(sdk.Bech32PrefixValAddr), address.NewBech32Codec(sdk.Bech32PrefixConsAddr))
	stock := modules.Base{Codec: cdc, Accounts: accounts, Balances: banking, Stake: stake}
	rewards := distrkeeper.NewKeeper(cdc, runtime.NewKVStoreService(keys["distribution"]), accounts, banking, stake, authtypes.FeeCollectorName, authority)
	if external.rewards != nil {
		rewards = external.rewards(stock, keys)
	}
	slashes := slashingkeeper.NewKeeper(cdc, encoding.Amino, runtime.NewKVStoreService(keys["slashing"]), stake, authority)
	offences := evidencekeeper.NewKeeper(cdc, runtime.NewKVStoreService(keys["evidence"]), stake, slashes, addresses, runtime.ProvideCometInfoService())
	stake.SetHooks(stakingtypes.NewMultiStakingHooks(rewards.Hooks(), slashes.Hooks()))

	manager := module.NewManager(stock.Auth(), stock.Bank(), stock.Distribution(rewards), stock.Staking(), stock.Slashing(slashes), evidence.NewAppModule(*offences))
	basics := module.NewBasicManagerFromManager(manager, nil)
	basics.RegisterInterfaces(encoding.InterfaceRegistry)
	app.SetParamStore(consensus.ParamsStore)
	app.SetBeginBlocker(manager.BeginBlock)
	app.SetEndBlocker(manager.EndBlock)
	app.SetAnteHandler(sdk.ChainAnteDecorators(sdk.Terminator{})) //nolint:staticcheck // nothing but heartbeats is sent
	app.SetInitChainer(func(ctx sdk.Context, _ *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
		set := cmttypes.NewValidatorSet([]*cmttypes.Validator{cmttypes.NewValidator(staker.PubKey(), 1)})
		owner := authtypes.NewBaseAccountWithAddress(sdk.AccAddress(staker.PubKey().Address()))
		genesis, err := sims.GenesisStateWithValSet(cdc, basics.DefaultGenesis(cdc), set, []authtypes.GenesisAccount{owner})
		require.NoError(t, err)
		require.NoError(t, slashes.Hooks().AfterValidatorBonded(ctx, staker.PubKey().Address().Bytes(), nil))
		return manager.InitGenesis(ctx, cdc, genesis)
	})

	installed, err := wiring.Install(wiring.Config{
		App: app, Codec: cdc, Amino: encoding.Amino, Keys: keys, Modules: manager, Basics: basics,
		Configurator: wiring.NewConfigurator(cdc, app.MsgServiceRouter(), app.GRPCQueryRouter()), Handlers: wiring.DefaultHandlers(app),
		Staking: stake, Distribution: &rewards, Slashing: &slashes, Evidence: offences, Consensus: &consensus, Accounts: &accounts, Bank: banking,
	})
	require.NoError(t, err)
	require.NoError(t, installed.Load())

	params := cmttypes.DefaultConsensusParams().ToProto()
	params.Evidence.MaxAgeDuration = stakingtypes.DefaultUnbondingTime
	started, err := app.InitChain(&abci.RequestInitChain{ChainId: chainID, ConsensusParams: &params})
	require.NoError(t, err)
	validators, err := cmttypes.PB2TM.ValidatorUpdates(started.Validators)
	require.NoError(t, err)
	first := cmttypes.NewValidatorSet(validators)
	added := manager.Modules[types.ModuleName].(changeover.AppModule)
	c := &chain{t, app, added, map[int64]*cmttypes.ValidatorSet{0: {}, 1: first, 2: first}, map[int64][]byte{}, community.Pool{Distribution: rewards, Bank: banking}, nil}
	c.block()
	return c
}

func (c *chain) block(txs ...[]byte) {
	height := c.app.LastBlockHeight() + 1
	var last abci.CommitInfo
	for _, validator := range c.sets[height-1].Validators {
		last.Votes = append(last.Votes, abci.VoteInfo{Validator: cmttypes.TM2PB.Validator(validator), BlockIdFlag: cmtproto.BlockIDFlagCommit})
	}
	result, err := c.app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: height, Time: time.Unix(height, 0), Txs: txs, DecidedLastCommit: last})
	require.NoError(c, err)
	_, err = c.app.Commit()
	require.NoError(c, err)
	changes, err := cmttypes.PB2TM.ValidatorUpdates(result.ValidatorUpdates)
	require.NoError(c, err)
	c.hashes[height], c.sets[height+2] = result.AppHash, c.sets[height+1].Copy()
	require.NoError(c, c.sets[height+2].UpdateWithChangeSet(changes))
}

func (c *chain) state() sdk.Context {
	height := c.app.LastBlockHeight()
	ctx := c.app.NewUncachedContext(false, cmtproto.Header{ChainID: chainID, Height: height, Time: time.Unix(height, 0)})
	return ctx.WithConsensusParams(c.app.GetConsensusParams(ctx))
}

func (c *chain) handOver(terms types.Terms, next crypto.PrivKey) {
	plan, err := types.NewPlan(terms, types.Rules{})
	require.NoError(c, err)
	plan.HandoffBonus = c.bonus
	_, err = c.module.Keeper.Plan(c.state(), &types.MsgPlan{Authority: authority, Plan: plan})
	require.NoError(c, err)
	for range 20 {
		validatorStatus, err := c.module.Keeper.Queries().ValidatorStatus(c.state(), &types.QueryValidatorStatusRequest{Address: next.PubKey().Address().String()})
		require.NoError(c, err)
		if validatorStatus.HeartbeatHeight == 0 {
			c.block()
			continue
		}
		heartbeat, err := types.NewHeartbeat(next, chainID, validatorStatus.PlanId, validatorStatus.HeartbeatHeight, c.hashes[validatorStatus.HeartbeatHeight])
		require.NoError(c, err)
		tx, err := types.HeartbeatTx(heartbeat)
		require.NoError(c, err)
		c.block(tx)
	}
	signers := c.sets[c.app.LastBlockHeight()]
	require.Equal(c, 1, signers.Size())
	require.True(c, signers.HasAddress(next.PubKey().Address()))
}
