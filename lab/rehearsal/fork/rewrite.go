package fork

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"cosmossdk.io/collections"
	"cosmossdk.io/log"
	"cosmossdk.io/store/rootmulti"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/codec/address"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/runtime"
	"github.com/cosmos/cosmos-sdk/std"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"
	distrkeeper "github.com/cosmos/cosmos-sdk/x/distribution/keeper"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	gov "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/fast/multistore"
	"example.org/changeover/lab/rehearsal/genesis"
	"example.org/changeover/x/changeover/provider/ccv"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

// An Order is for one rewriting.
type Order struct {
	Dir            string // a copy, and never a node's home
	Founding       genesis.Founding
	VoteExtensions bool   // turn them on, if the real chain has not
	Upgrade        string // if set, the software upgrade that is due in the fork's first block
}

// Rewrite commits the founding to a copied state, as one more height. The same order on the same state gives the same
// app hash on any machine. It sets the SDK's globals to the chain's, so its process is good for nothing else afterwards.
func Rewrite(_ context.Context, order Order) error {
	if isDir(order.Dir+"/config") || isDir(order.Dir+"/data/blockstore.db") {
		return fmt.Errorf("%s is a node's home, and only a copy of a state may be rewritten", order.Dir)
	}
	f, config := order.Founding, sdk.GetConfig()
	sdk.SetAddrCacheEnabled(false)
	config.SetBech32PrefixForAccount(f.Prefixes.Account, f.Prefixes.Account+sdk.PrefixPublic)
	config.SetBech32PrefixForValidator(f.Prefixes.Validator, f.Prefixes.Validator+sdk.PrefixPublic)
	config.SetBech32PrefixForConsensusNode(f.Prefixes.Consensus, f.Prefixes.Consensus+sdk.PrefixPublic)
	sdk.DefaultPowerReduction = f.PowerReduction

	s, err := open(order.Dir)
	if err != nil {
		return err
	}
	// A node that was killed in its commit has the next height in some of its stock stores.
	if stock, isStock := s.CommitMultiStore.(*rootmulti.Store); isStock {
		if err := stock.RollbackToVersion(stock.LastCommitID().Version); err != nil {
			return errors.Join(err, s.Close())
		}
	}
	r := newRewriting(s, order)
	for _, step := range []func() error{r.setRules, r.scheduleUpgrade, r.fund, r.jailValidators, r.addValidators, r.forgetChangeovers} {
		if err := step(); err != nil {
			return errors.Join(err, s.Close())
		}
	}
	r.branch.Write()
	s.Commit()
	// New nodes fetch the newest checkpoint, and no header of the fork vouches for one of the real chain's.
	if chunked, isChunked := s.CommitMultiStore.(*multistore.Store); isChunked {
		err = chunked.DB().Checkpoint()
	}
	return errors.Join(err, s.Close())
}

// A rewriting has the stock keepers of the modules that every chain with changeovers has. Another module's staking hooks are not called.
type rewriting struct {
	Order
	*stores
	branch   interface{ Write() }
	ctx      sdk.Context
	accounts authkeeper.AccountKeeper
	bank     bankkeeper.BaseKeeper
	staking  *stakingkeeper.Keeper
	slashing slashingkeeper.Keeper
}

func newRewriting(s *stores, order Order) *rewriting {
	registry := codectypes.NewInterfaceRegistry()
	std.RegisterInterfaces(registry)
	authtypes.RegisterInterfaces(registry)
	cdc, prefixes := codec.NewProtoCodec(registry), order.Founding.Prefixes
	authority, staker := authtypes.NewModuleAddress(govtypes.ModuleName).String(), []string{authtypes.Burner, authtypes.Staking}
	permissions := map[string][]string{distrtypes.ModuleName: nil, stakingtypes.BondedPoolName: staker, stakingtypes.NotBondedPoolName: staker}

	// The time is fixed, and long past: the real validators finish unbonding in the fork's first block.
	branch := s.CacheMultiStore()
	ctx := sdk.NewContext(branch, cmtproto.Header{Height: s.LastCommitID().Version + 1, Time: time.Unix(0, 0)}, false, log.NewNopLogger())
	r := &rewriting{Order: order, stores: s, branch: branch, ctx: ctx}
	r.accounts = authkeeper.NewAccountKeeper(cdc, runtime.NewKVStoreService(s.keys[authtypes.StoreKey]), authtypes.ProtoBaseAccount,
		permissions, address.NewBech32Codec(prefixes.Account), prefixes.Account, authority)
	r.bank = bankkeeper.NewBaseKeeper(cdc, runtime.NewKVStoreService(s.keys[banktypes.StoreKey]), r.accounts, nil, authority, ctx.Logger())
	r.staking = stakingkeeper.NewKeeper(cdc, runtime.NewKVStoreService(s.keys[stakingtypes.StoreKey]), r.accounts, r.bank, authority,
		address.NewBech32Codec(prefixes.Validator), address.NewBech32Codec(prefixes.Consensus))
	r.slashing = slashingkeeper.NewKeeper(cdc, nil, runtime.NewKVStoreService(s.keys[slashingtypes.StoreKey]), r.staking, authority)
	distribution := distrkeeper.NewKeeper(cdc, runtime.NewKVStoreService(s.keys[distrtypes.StoreKey]), r.accounts, r.bank, r.staking, authtypes.FeeCollectorName, authority)
	r.staking.SetHooks(stakingtypes.NewMultiStakingHooks(distribution.Hooks(), r.slashing.Hooks()))
	return r
}

func (r *rewriting) write(store string, key []byte, value proto.Message) error {
	encoded, err := proto.Marshal(value)
	if err == nil {
		r.ctx.KVStore(r.keys[store]).Set(key, encoded)
	}
	return err
}

// overlay is write for a value with no lists, and keeps any field that only a later SDK knows: of two values for a field, the last counts.
func (r *rewriting) overlay(store string, key []byte, value proto.Message) error {
	encoded, err := proto.Marshal(value)
	if kv := r.ctx.KVStore(r.keys[store]); err == nil {
		kv.Set(key, slices.Concat(kv.Get(key), encoded))
	}
	return err
}

func (r *rewriting) setRules() error {
	rules := r.Founding.Rules
	var staking stakingtypes.Params
	var slashing slashingtypes.Params
	var voting gov.Params
	var stored cmtproto.ConsensusParams
	if err := errors.Join(
		r.read(stakingtypes.StoreKey, stakingtypes.ParamsKey, &staking), r.read(slashingtypes.StoreKey, slashingtypes.ParamsKey, &slashing),
		r.read(govtypes.StoreKey, govtypes.ParamsKey, &voting), r.read(consensustypes.StoreKey, consensusKey, &stored),
	); err != nil {
		return err
	}
	staking.UnbondingTime, staking.MaxValidators = rules.UnbondingTime, max(staking.MaxValidators, rules.MaxValidators)
	slashing.SignedBlocksWindow, slashing.MinSignedPerWindow = rules.SignedBlocksWindow, rules.MinSignedPerWindow
	voting.VotingPeriod, voting.ExpeditedVotingPeriod = new(rules.VotingPeriod), new(rules.VotingPeriod/2)
	voting.MinDeposit, voting.ExpeditedMinDeposit = sdk.NewCoins(rules.Deposit), sdk.NewCoins(rules.Deposit.Add(rules.Deposit))
	consensus := rules.Apply(consensusParams(stored))
	// The fork's first block has no commit before it, so there can be no extensions in its proposal.
	if consensus.ABCI.VoteExtensionsEnableHeight > 0 || r.VoteExtensions {
		consensus.ABCI.VoteExtensionsEnableHeight = r.Founding.FirstHeight
	}
	return errors.Join(
		r.overlay(stakingtypes.StoreKey, stakingtypes.ParamsKey, &staking), r.write(slashingtypes.StoreKey, slashingtypes.ParamsKey, &slashing),
		r.write(govtypes.StoreKey, govtypes.ParamsKey, &voting), r.write(consensustypes.StoreKey, consensusKey, new(consensus.ToProto())),
	)
}

// scheduleUpgrade calls off the real chain's. For the order's, it leaves the state and the home as the earlier binary would when it stops.
func (r *rewriting) scheduleUpgrade() error {
	if r.Upgrade == "" {
		if key := r.keys[upgradetypes.StoreKey]; key != nil {
			r.ctx.KVStore(key).Delete(upgradetypes.PlanKey())
		}
		return nil
	}
	plan := upgradetypes.Plan{Name: r.Upgrade, Height: r.Founding.FirstHeight}
	text, err := json.Marshal(plan)
	return errors.Join(err, r.write(upgradetypes.StoreKey, upgradetypes.PlanKey(), &plan),
		os.WriteFile(filepath.Join(r.Dir, "data", upgradetypes.UpgradeInfoFilename), text, 0o600))
}

// fund makes the rehearsal's accounts, with new coins. No real account is touched.
func (r *rewriting) fund() error {
	if err := r.accounts.AccountNumber.Set(r.ctx, r.nextAccount()); err != nil {
		return err
	}
	var minted sdk.Coins
	for _, account := range r.Founding.Accounts {
		owner := sdk.MustAccAddressFromBech32(account.Address)
		if r.accounts.HasAccount(r.ctx, owner) {
			return fmt.Errorf("the real chain has the account %s already: use another seed", owner)
		}
		r.accounts.SetAccount(r.ctx, r.accounts.NewAccountWithAddress(r.ctx, owner))
		for _, coin := range account.Coins {
			if err := r.bank.Balances.Set(r.ctx, collections.Join(owner, coin.Denom), coin.Amount); err != nil {
				return err
			}
		}
		minted = minted.Add(account.Coins...)
	}
	for _, coin := range minted {
		if err := r.bank.Supply.Set(r.ctx, coin.Denom, r.bank.GetSupply(r.ctx, coin.Denom).Amount.Add(coin.Amount)); err != nil {
			return err
		}
	}
	return nil
}

// jailValidators takes away the real validators' power, and their delegators' votes. Their stake stays as it is.
func (r *rewriting) jailValidators() error {
	validators, err := r.staking.GetAllValidators(r.ctx)
	for _, validator := range validators {
		if err == nil && !validator.Jailed {
			var key []byte
			if key, err = validator.GetConsAddr(); err == nil {
				err = r.staking.Jail(r.ctx, key)
			}
		}
	}
	return err
}

func (r *rewriting) addValidators() error {
	for _, v := range r.Founding.Validators {
		if err := r.addValidator(v); err != nil {
			return fmt.Errorf("%s: %w", v.Name, err)
		}
	}
	_, err := r.staking.ApplyAndReturnValidatorSetUpdates(r.ctx)
	return err
}

func (r *rewriting) addValidator(v genesis.Validator) error {
	validator, err := v.Unstaked()
	if err != nil {
		return err
	}
	owner := sdk.MustAccAddressFromBech32(v.Owner)
	// The holder has spare coins for any stake, and lends the owner its own.
	if err := errors.Join(
		r.bank.SendCoins(r.ctx, sdk.MustAccAddressFromBech32(r.Founding.Holder), owner, sdk.NewCoins(sdk.NewCoin(r.Founding.Denom, v.OwnStake()))),
		r.staking.SetValidator(r.ctx, validator), r.staking.SetValidatorByConsAddr(r.ctx, validator),
		r.staking.SetNewValidatorByPowerIndex(r.ctx, validator), r.staking.Hooks().AfterValidatorCreated(r.ctx, sdk.ValAddress(owner)),
	); err != nil {
		return err
	}
	if _, err := r.staking.Delegate(r.ctx, owner, v.OwnStake(), stakingtypes.Unbonded, validator, true); err != nil {
		return err
	}
	if validator, err = r.staking.GetValidator(r.ctx, sdk.ValAddress(owner)); err != nil {
		return err
	}
	_, err = r.staking.Delegate(r.ctx, sdk.MustAccAddressFromBech32(r.Founding.Holder), v.Tokens.Sub(v.OwnStake()), stakingtypes.Unbonded, validator, true)
	return err
}

// forgetChangeovers leaves the module as it is just after a chain has adopted it. Whoever
// the real chain has been handed to, or is about to be, is not here to sign.
func (r *rewriting) forgetChangeovers() error {
	if r.keys[types.StoreKey] == nil { // the upgrade will add it
		return nil
	}
	for _, store := range []string{types.StoreKey, providertypes.StoreKey, ccv.ModuleName} {
		for _, key := range slices.Sorted(maps.Keys(r.entries(store, nil))) {
			r.ctx.KVStore(r.keys[store]).Delete([]byte(key))
		}
	}
	if r.keys[ccv.ModuleName] != nil {
		if err := r.write(ccv.ModuleName, []byte{ccv.ParamsKey}, new(ccv.DefaultParams())); err != nil {
			return err
		}
	}
	var members []handoff.Member
	for _, v := range r.Founding.Validators {
		members = append(members, types.MemberOf(types.PublicKey{Ed25519: v.Key}, sdk.TokensToConsensusPower(v.Tokens, r.Founding.PowerReduction)))
	}
	return r.write(types.StoreKey, activeSetKey, &types.ActiveSet{Validators: types.ValidatorsOf(handoff.NewSet(members...))})
}
