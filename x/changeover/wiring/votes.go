package wiring

import (
	"context"

	cmtcrypto "github.com/cometbft/cometbft/proto/tendermint/crypto"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// ValidatorStore takes the place of the staking keeper in baseapp.ValidateVoteExtensions. Staking does not
// know the validators of a list or of a provider, so a chain that asked it would halt just after the switch.
func (c *Changeover) ValidatorStore() baseapp.ValidatorStore {
	c.knowsVoters = true
	return voters{c}
}

type voters struct{ *Changeover }

// GetPubKeyByConsAddr falls back on staking, which answers around the upgrade that adds the module.
// An address is the hash of its key, so the two cannot disagree.
func (v voters) GetPubKeyByConsAddr(ctx context.Context, address sdk.ConsAddress) (cmtcrypto.PublicKey, error) {
	key, err := v.keeper.VoterKey(ctx, address)
	if err != nil {
		if staked, err := v.cfg.Staking.GetPubKeyByConsAddr(ctx, address); err == nil {
			return staked, nil
		}
	}
	return key.Comet(), err
}
