package wiring

import (
	"context"

	cmtcrypto "github.com/cometbft/cometbft/proto/tendermint/crypto"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/keeper"
	"example.org/changeover/x/changeover/types"
)

// ValidatorStore takes the place of the staking keeper in baseapp.ValidateVoteExtensions. Staking does not
// know the validators of a list or of a provider, so a chain that asked it would halt just after the switch.
func (c *Changeover) ValidatorStore() baseapp.ValidatorStore {
	c.voterKeys.Given.Store(true)
	return validatorStore{c}
}

// Signers is what package lookups needs. Its fields may change in any release.
type Signers struct {
	Keeper *keeper.Keeper
	Config *Config
	Store  baseapp.ValidatorStore
	// Key is the store's lookup, but does not count as a use of it.
	Key func(context.Context, sdk.ConsAddress) (cmtcrypto.PublicKey, error)
}

// Signers counts as asking for the [Changeover.ValidatorStore].
func (c *Changeover) Signers() *Signers {
	return &Signers{c.keeper, &c.cfg, c.ValidatorStore(), validatorStore{c}.key}
}

const haltsOnVoters = "would halt after the switch if it looked their voters up in x/staking: " +
	"give Changeover.ValidatorStore() to baseapp.ValidateVoteExtensions, in place of the staking keeper"

// refuseUnknownVoters wraps the handler of a plan. BaseApp does not say whether an application extends votes, but the consensus parameters do.
func (c *Changeover) refuseUnknownVoters(handle baseapp.MsgServiceHandler) baseapp.MsgServiceHandler {
	return func(ctx sdk.Context, msg sdk.Msg) (*sdk.Result, error) {
		params, err := c.cfg.Consensus.ParamsStore.Get(ctx)
		if err != nil {
			return nil, err
		}
		knowsVoters := c.voterKeys.Given.Load() || c.voterKeys.Needless.Load()
		if params.Abci.GetVoteExtensionsEnableHeight() != 0 && !knowsVoters {
			return nil, types.ErrInvalidPlan.Wrap("the chain has vote extensions, and " + haltsOnVoters)
		}
		return handle(ctx, msg)
	}
}

type validatorStore struct{ *Changeover }

// GetPubKeyByConsAddr falls back on the incumbent and on staking, which answer around the upgrade that adds the module.
// An address is the hash of its key, so the two cannot disagree.
func (v validatorStore) GetPubKeyByConsAddr(ctx context.Context, address sdk.ConsAddress) (cmtcrypto.PublicKey, error) {
	v.voterKeys.Used.Store(true)
	return v.key(ctx, address)
}

func (v validatorStore) key(ctx context.Context, address sdk.ConsAddress) (cmtcrypto.PublicKey, error) {
	key, err := v.keeper.VoterKey(ctx, address)
	if err != nil && v.cfg.Incumbent != nil {
		current, _ := v.cfg.Incumbent.Current(sdk.UnwrapSDKContext(ctx)) // the first error will do
		if member, found := handoff.NewSet(types.ChangesOf(current)...).Find(types.AddressOf(address)); found {
			return types.KeyOf(member).Comet(), nil
		}
	}
	if err != nil && v.cfg.Staking != nil {
		if staked, err := v.cfg.Staking.GetPubKeyByConsAddr(ctx, address); err == nil {
			return staked, nil
		}
	}
	return key.Comet(), err
}
