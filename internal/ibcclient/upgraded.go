package ibcclient

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/cometbft/cometbft/light"
	cmttypes "github.com/cometbft/cometbft/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
)

// JustUpgraded reports whether the client's consensus state is the stand-in that an IBC upgrade leaves. That is no header's.
// It has the time and the next validators of the last block before the upgrade, no root, and whichever height the upgrade named.
func (c *Client) JustUpgraded() bool { return string(c.Consensus.Root.Hash) == ibctm.SentinelRoot }

// aroundUpgrade finds the blocks on either side of a stand-in's date.
func (c *Client) aroundUpgrade(ctx context.Context, source Source, top *cmttypes.LightBlock) (last, first *cmttypes.LightBlock, _ error) {
	return straddle(ctx, source, top, c.Consensus.Timestamp.Add(time.Nanosecond))
}

// upgradeValidators finds the set that a stand-in names.
func (c *Client) upgradeValidators(ctx context.Context, source Source) (*cmttypes.ValidatorSet, error) {
	top, err := source.LightBlock(ctx, c.Height())
	if err != nil {
		return nil, err
	}
	_, first, _ := c.aroundUpgrade(ctx, source, top) // the hash shows whether it is the right one
	if first == nil {
		first = top
	}
	if bytes.Equal(first.ValidatorsHash, c.Consensus.NextValidatorsHash) {
		return first.ValidatorSet, nil
	}
	// After a restart from an export, a node may still have the sets of the former chain.
	return source.Validators(ctx, first.Height-1, c.Consensus.NextValidatorsHash)
}

// upgradeIsTrue reports whether a stand-in names the validators that the chain had at its date. It says no only on signed headers:
// ibc-go freezes a client that is shown the true header of a stand-in's height, however honest the upgrade.
func (c *Client) upgradeIsTrue(ctx context.Context, source Source, top *cmttypes.LightBlock) (bool, error) {
	last, first, err := c.aroundUpgrade(ctx, source, top)
	switch named := c.Consensus.NextValidatorsHash; {
	case first != nil && bytes.Equal(first.ValidatorsHash, named):
		return true, nil
	case err != nil:
		return false, err
	case last.LastBlockID.IsZero(): // a first block has its genesis file's date, which may be long past
		if bytes.Equal(last.ValidatorsHash, named) {
			return true, nil
		}
		return false, fmt.Errorf("%w: client %s was upgraded before the first block of %s", ErrNoPath, c.ID, top.ChainID)
	case first == nil && top.Height < c.Height():
		return false, ErrTooEarly
	case first == nil: // it is dated after its own height
		return false, nil
	}
	for _, block := range []*cmttypes.LightBlock{last, first} {
		if err := top.ValidatorSet.VerifyCommitLightTrusting(top.ChainID, block.Commit, light.DefaultTrustLevel); err != nil {
			return false, fmt.Errorf("%w: block %d tells against the upgrade of client %s, but may be made up: %w", ErrNoPath, block.Height, c.ID, err)
		}
	}
	return false, nil
}
