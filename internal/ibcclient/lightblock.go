package ibcclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/admit"
)

// Tip is the newest light block.
func (c *Chain) Tip(ctx context.Context) (*cmttypes.LightBlock, error) {
	return c.lightBlock(ctx, nil, false)
}

// LightBlock is the header at height, its commit and its validators. A quorum of those validators
// has signed it; whether they are the chain's is for [FindPath] to say. Don't modify the result.
func (c *Chain) LightBlock(ctx context.Context, height int64) (*cmttypes.LightBlock, error) {
	return c.lightBlock(ctx, &height, false)
}

// WithFormerIDs also serves the headers that a node has kept from before the chain restarted from an export under a new id.
// They are of use only to a client of that former id.
func (c *Chain) WithFormerIDs() RecordedSource { return withFormerIDs{c} }

type withFormerIDs struct{ *Chain }

func (c withFormerIDs) LightBlock(ctx context.Context, height int64) (*cmttypes.LightBlock, error) {
	return c.lightBlock(ctx, &height, true)
}

// precedes reports whether an endpoint is of this chain, and has no block as low as a height.
func (c *Chain) precedes(ctx context.Context, rpc *rpchttp.HTTP, height int64) bool {
	status, err := rpc.Status(ctx)
	return err == nil && status.NodeInfo.Network == c.id && height < status.SyncInfo.EarliestBlockHeight
}

func (c *Chain) lightBlock(ctx context.Context, height *int64, formerIDs bool) (*cmttypes.LightBlock, error) {
	return Call(ctx, c, func(ctx context.Context, rpc *rpchttp.HTTP) (*cmttypes.LightBlock, error) {
		signed, err := c.signedHeader(ctx, rpc, height)
		if err != nil {
			return nil, err
		}
		id := c.id
		if formerIDs && signed.Header != nil && signed.ChainID != id && c.precedes(ctx, rpc, signed.Height) {
			id = signed.ChainID
		}
		if err := signed.ValidateBasic(id); err != nil {
			return nil, err
		}
		if height != nil && signed.Height != *height {
			return nil, fmt.Errorf("asked for height %d, got %d", *height, signed.Height)
		}
		set, err := c.validators(ctx, rpc, signed.Height, signed.ValidatorsHash)
		if err != nil {
			return nil, err
		}
		if err := set.VerifyCommitLight(id, signed.Commit.BlockID, signed.Height, signed.Commit); err != nil {
			return nil, fmt.Errorf("commit at height %d: %w", signed.Height, err)
		}
		return &cmttypes.LightBlock{SignedHeader: signed, ValidatorSet: set}, nil
	})
}

func (c *Chain) signedHeader(ctx context.Context, rpc *rpchttp.HTTP, height *int64) (*cmttypes.SignedHeader, error) {
	result, err := rpc.Commit(ctx, height)
	if err == nil {
		return &result.SignedHeader, nil
	}
	if height != nil && LacksHeight(err) && !c.NoLandmarks {
		if kept := keptHeader(ctx, rpc, *height); kept != nil {
			return kept, nil
		}
	}
	return nil, err
}

// Validators is the set that signs at height, which must have the given hash. Sets are cached by
// hash, so proposer priorities may be another height's. Don't modify the result.
func (c *Chain) Validators(ctx context.Context, height int64, hash []byte) (*cmttypes.ValidatorSet, error) {
	return Call(ctx, c, func(ctx context.Context, rpc *rpchttp.HTTP) (*cmttypes.ValidatorSet, error) {
		return c.validators(ctx, rpc, height, hash)
	})
}

func (c *Chain) validators(ctx context.Context, rpc *rpchttp.HTTP, height int64, hash []byte) (*cmttypes.ValidatorSet, error) {
	if set, ok := c.sets.Get(string(hash)); ok {
		return set, nil
	}
	var members []*cmttypes.Validator
	for page, perPage := 1, 100; ; page++ {
		result, err := rpc.Validators(ctx, &height, &page, &perPage)
		if LacksHeight(err) {
			if kept := keptSet(ctx, rpc, height, hash); kept != nil {
				c.sets.Add(string(hash), kept)
				return kept, nil
			}
		}
		if err != nil {
			return nil, err
		}
		members = append(members, result.Validators...)
		if len(members) >= min(result.Total, cmttypes.MaxVotesCount) || len(result.Validators) == 0 {
			break
		}
	}
	set, err := checkedSet(members, hash)
	if err != nil {
		return nil, fmt.Errorf("validators at height %d: %w", height, err)
	}
	c.sets.Add(string(hash), set)
	return set, nil
}

// checkedSet builds a set from an untrusted list, which must have the given hash.
func checkedSet(untrusted []*cmttypes.Validator, hash []byte) (*cmttypes.ValidatorSet, error) {
	set, err := admittedSet(untrusted)
	if err == nil && !bytes.Equal(set.Hash(), hash) {
		return nil, fmt.Errorf("the set hashes to %X, not %X", set.Hash(), hash)
	}
	return set, err
}

// admittedSet takes only keys and powers from the list, since a set's hash covers nothing else.
func admittedSet(untrusted []*cmttypes.Validator) (*cmttypes.ValidatorSet, error) {
	if err := admit.Validators(untrusted); err != nil {
		return nil, err
	}
	var total int64
	members := make([]*cmttypes.Validator, len(untrusted))
	for i, v := range untrusted {
		if v.VotingPower > cmttypes.MaxTotalVotingPower-total {
			return nil, errors.New("voting power out of range")
		}
		total += v.VotingPower
		members[i] = cmttypes.NewValidator(v.PubKey, v.VotingPower)
	}
	return cmttypes.ValidatorSetFromExistingValidators(members)
}
