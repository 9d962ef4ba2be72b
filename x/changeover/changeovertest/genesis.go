package changeovertest

import (
	"encoding/json"
	"fmt"
	"time"

	"cosmossdk.io/math"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	cryptocodec "github.com/cosmos/cosmos-sdk/crypto/codec"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
)

const (
	blockGas         = 100_000_000
	longestLiability = 10 * 365 * 24 * time.Hour
)

// begin starts the chain, with vote extensions and a limit on gas.
func (c *chain) begin(staked []validator) error {
	state := c.parts.Basics.DefaultGenesis(c.parts.Codec)
	if c.editGenesis != nil {
		c.editGenesis(c.parts.Codec, state)
	}
	staking := stakingtypes.GetGenesisStateFromAppState(c.parts.Codec, state)
	if !c.parts.Staked {
		staking, staked = stakingtypes.DefaultGenesisState(), nil
	}
	if c.seatIncumbent != nil {
		c.seatIncumbent(c.parts.Codec, state, updatesOf(c.newValidators("incumbent")))
	}
	c.hireUser(staking.Params.BondDenom)
	if err := c.addStake(state, staking, staked); err != nil {
		return err
	}
	if c.editStakers != nil {
		c.editStakers(c.parts.Codec, state, keysOf(staked))
	}
	encoded, err := json.Marshal(state)
	if err != nil {
		return err
	}
	c.params = cmttypes.DefaultConsensusParams().ToProto()
	c.params.Block.MaxGas, c.params.Evidence.MaxAgeDuration, c.params.Abci.VoteExtensionsEnableHeight = blockGas, staking.Params.UnbondingTime, 1
	if len(c.parts.Currents) > 0 {
		c.params.Evidence.MaxAgeDuration = longestLiability
	}
	started, err := c.app.InitChain(&abci.RequestInitChain{ChainId: c.chainID, Time: timeOf(0), InitialHeight: 1, ConsensusParams: &c.params, AppStateBytes: encoded})
	if err != nil {
		return fmt.Errorf("the genesis was refused: %w: the options Genesis and Stakers can fix it", err)
	}
	first, err := cmttypes.PB2TM.ValidatorUpdates(started.Validators)
	if err != nil {
		return err
	}
	c.sets, c.appHashes = map[int64]*cmttypes.ValidatorSet{1: cmttypes.NewValidatorSet(first), 2: cmttypes.NewValidatorSet(first)}, map[int64][]byte{}
	return nil
}

// addStake has the user delegate to validators that are not bonded yet, so that staking bonds them, and runs its hooks.
func (c *chain) addStake(state map[string]json.RawMessage, staking *stakingtypes.GenesisState, staked []validator) error {
	cdc, stake := c.parts.Codec, sdk.NewCoin(staking.Params.BondDenom, sdk.DefaultPowerReduction.MulRaw(100))
	for _, v := range staked {
		key, err := cryptocodec.FromCmtPubKeyInterface(v.PubKey())
		if err != nil {
			return err
		}
		entry, err := stakingtypes.NewValidator(sdk.ValAddress(v.address()).String(), key, stakingtypes.Description{Moniker: v.address().String()})
		if err != nil {
			return err
		}
		entry, shares := entry.AddTokensFromDel(stake.Amount)
		staking.Validators = append(staking.Validators, entry)
		staking.Delegations = append(staking.Delegations, stakingtypes.NewDelegation(c.user.address().String(), entry.OperatorAddress, shares))
	}
	if c.parts.Staked {
		state[stakingtypes.ModuleName] = cdc.MustMarshalJSON(staking)
	}

	bank := banktypes.GetGenesisStateFromAppState(cdc, state)
	bank.Supply, bank.Balances = nil, append(bank.Balances,
		banktypes.Balance{Address: c.user.address().String(), Coins: c.fee.Add(stake).MulInt(math.NewInt(1000))},
		banktypes.Balance{
			Address: authtypes.NewModuleAddress(stakingtypes.NotBondedPoolName).String(),
			Coins:   sdk.NewCoins(sdk.NewCoin(stake.Denom, stake.Amount.MulRaw(int64(len(staked))))),
		})
	state[banktypes.ModuleName] = cdc.MustMarshalJSON(bank)

	auth := authtypes.GetGenesisStateFromAppState(cdc, state)
	account, err := authtypes.PackAccounts(authtypes.GenesisAccounts{authtypes.NewBaseAccount(c.user.address(), nil, uint64(len(auth.Accounts)), 0)})
	auth.Accounts = append(auth.Accounts, account...)
	state[authtypes.ModuleName] = cdc.MustMarshalJSON(&auth)
	return err
}

func (c *chain) hireUser(denom string) {
	c.user = user{secp256k1.GenPrivKeyFromSecret([]byte("user"))}
	if c.fee == nil {
		c.fee = sdk.NewCoins(sdk.NewCoin(denom, sdk.DefaultPowerReduction.MulRaw(1000)))
	}
	if c.messages == nil {
		c.messages = func(from sdk.AccAddress) []sdk.Msg {
			return []sdk.Msg{banktypes.NewMsgSend(from, authtypes.NewModuleAddress("a payee"), sdk.NewCoins(sdk.NewInt64Coin(denom, 1)))}
		}
	}
}

// checkVersions requires genesis to have stored the modules' true versions, or the chain's next upgrade would fail.
func (c *chain) checkVersions() error {
	if c.parts.Modules.Modules[upgradetypes.ModuleName] == nil {
		return nil
	}
	var stored upgradetypes.QueryModuleVersionsResponse
	if err := c.query("/cosmos.upgrade.v1beta1.Query/ModuleVersions", &upgradetypes.QueryModuleVersionsRequest{}, &stored); err != nil {
		return err
	}
	versions := c.parts.Modules.GetVersionMap()
	for _, m := range stored.ModuleVersions {
		if version, found := versions[m.Name]; found && version != m.Version {
			return fmt.Errorf("genesis stored version %d for the module %s, which is at %d", m.Version, m.Name, version)
		}
	}
	return nil
}
