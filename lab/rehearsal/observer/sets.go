package observer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	rpcclient "github.com/cometbft/cometbft/rpc/client"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/types/query"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/lab/audit/record"
)

const (
	stakingPath = "/cosmos.staking.v1beta1.Query/Validators"
	maxSetSize  = 1000
	// stakingTimeout keeps a state that is already pruned from holding up the blocks after it.
	stakingTimeout = 2 * time.Second
	// secondOpinions is how many more nodes are asked for what cannot be proven.
	secondOpinions = 7
)

// validatorSet returns the set with this hash, fetching and recording it if it is new.
// It returns nil if ctx ends first.
func (c *chain) validatorSet(ctx context.Context, hash []byte, height int64) *cmttypes.ValidatorSet {
	if set, known := c.sets[string(hash)]; known {
		return set
	}
	set, _, ok := fetch(ctx, c, max(1, height-1), func(ctx context.Context, n *node) (*cmttypes.ValidatorSet, error) {
		members, err := n.validators(ctx, height)
		if err != nil {
			return nil, err
		}
		c.write(n, record.Entry{Validators: record.NewValidators(height, members)})
		set, err := cmttypes.ValidatorSetFromExistingValidators(members)
		if err != nil || !bytes.Equal(set.Hash(), hash) {
			c.distrust(n)
			return nil, fmt.Errorf("the set at height %d is not the one that its header names", height)
		}
		return set, nil
	})
	if ok {
		c.sets[string(hash)] = set
	}
	return set
}

func (n *node) validators(ctx context.Context, height int64) ([]*cmttypes.Validator, error) {
	var members []*cmttypes.Validator
	for page, perPage := 1, 100; page*perPage <= maxSetSize; page++ {
		result, err := n.rpc.Validators(ctx, &height, &page, &perPage)
		if err != nil {
			return nil, err
		}
		if members = append(members, result.Validators...); len(members) >= result.Total {
			return members, nil
		}
	}
	return nil, errors.New("too many validators")
}

// recordStaking records the chain's own staking validators at the height that chose a new set,
// so that the audit can tell whether the set came from there.
func (c *chain) recordStaking(ctx context.Context, height int64) {
	request, err := (&stakingtypes.QueryValidatorsRequest{Status: stakingtypes.BondStatusBonded, Pagination: &query.PageRequest{Limit: maxSetSize}}).Marshal()
	if err != nil {
		return
	}
	ask := func(ctx context.Context, n *node) (*record.Query, error) {
		result, err := n.rpc.ABCIQueryWithOptions(ctx, stakingPath, request, rpcclient.ABCIQueryOptions{Height: height})
		if err != nil {
			return nil, err
		}
		if !result.Response.IsOK() {
			return nil, errors.New(result.Response.Log)
		}
		return record.NewQuery(stakingPath, request, result.Response)
	}
	first, cancel := context.WithTimeout(ctx, stakingTimeout)
	defer cancel()
	answer, from, ok := fetch(first, c, height, ask)
	if !ok {
		return
	}
	c.write(from, record.Entry{Query: answer})

	// The answer has no proof, and counts only from a node that is honest. Which are, the observer doesn't know.
	others := slices.DeleteFunc(c.holders(height), func(n *node) bool { return n == from })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	for _, n := range others[:min(len(others), secondOpinions)] {
		c.asking.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, stakingTimeout)
			defer cancel()
			if answer, err := ask(ctx, n); err == nil {
				c.write(n, record.Entry{Query: answer})
			}
		})
	}
}
