package lostset

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/x/changeover/types"
)

// A stall is where the old chain's nodes say that it has stopped.
type stall struct {
	last *cmttypes.Header
	// since is when that block was signed, which would have dated the next. It is long after its own time if it took many rounds.
	since time.Time
	// next is the set that was to sign the next block.
	next handoff.Set
}

// findStall fails unless the chain has stopped at the export's last block.
func findStall(ctx context.Context, chain *ibcclient.Chain, g *Genesis) (*stall, error) {
	last, name, err := newestBlock(ctx, chain, g.ChainID)
	if err != nil {
		return nil, err
	}
	if last.Height < g.Height {
		return nil, fmt.Errorf("no node that was named has block %d, at which the export ends: name one that does", g.Height)
	}
	s := &stall{last: last}
	if s.since, err = signedAt(ctx, chain, last); err != nil {
		return nil, fmt.Errorf("cannot read the votes for block %d (%s): try again", last.Height, gather.Brief(err))
	}
	switch {
	case time.Since(s.since) <= overview.StallAfter:
		return nil, fmt.Errorf("the chain has not stalled, since %s has a block from %s ago: replace validators by a proposal while it runs",
			name, overview.Span(max(0, time.Since(s.since))))
	case last.Height > g.Height:
		return nil, fmt.Errorf("%s has block %d, and the export ends at %d, so committed transactions would be lost: export from that node", name, last.Height, g.Height)
	}
	// An export may name others, as when it jails some. A node that has started in the stall does not say.
	next, err := g.signers()
	if err != nil || !bytes.Equal(next.Hash(), last.NextValidatorsHash) {
		if next, err = chain.Validators(ctx, last.Height+1, last.NextValidatorsHash); err != nil {
			return nil, fmt.Errorf("the export's validators are not those that block %d names, and no node says which are (%s): export with no other flag", last.Height, gather.Brief(err))
		}
	}
	var members []handoff.Member
	for _, v := range next.Validators {
		members = append(members, handoff.Member{Address: types.AddressOf(v.Address), Power: v.VotingPower})
	}
	s.next = handoff.NewSet(members...)
	return s, nil
}

// newestBlock asks every node, and names one that has it.
// It does not go by /status, in which our nodes name the block before their last until a quorum has signed that one's results.
func newestBlock(ctx context.Context, chain *ibcclient.Chain, chainID string) (_ *cmttypes.Header, node string, _ error) {
	tips := make([]*cmttypes.Header, chain.Endpoints())
	var asking errgroup.Group
	for i := range tips {
		asking.Go(func() error {
			last, err := ibcclient.Call(chain.Only(ctx, i), chain, func(ctx context.Context, rpc *rpchttp.HTTP) (*coretypes.ResultHeader, error) {
				return rpc.Header(ctx, nil)
			})
			switch name := chain.EndpointName(i); {
			case err != nil:
				return fmt.Errorf("%s does not say which is its last block (%s), and may have a later block: start it, or leave it out", name, gather.Brief(err))
			case last.Header.ChainID != chainID:
				return fmt.Errorf("%s is a node of %s, and the export is of %s: name that chain's nodes", name, overview.Plain(last.Header.ChainID), overview.Plain(chainID))
			}
			tips[i] = last.Header
			return nil
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, "", err
	}
	newest := 0
	for i, tip := range tips {
		if tip.Height > tips[newest].Height {
			newest = i
		}
	}
	for i, tip := range tips {
		if tip.Height == tips[newest].Height && !bytes.Equal(tip.Hash(), tips[newest].Hash()) {
			return nil, "", fmt.Errorf("%s and %s differ on block %d: find out which is the chain's, and name only its nodes", chain.EndpointName(newest), chain.EndpointName(i), tip.Height)
		}
	}
	return tips[newest], chain.EndpointName(newest), nil
}

// signedAt is the median time of a block's votes, or its own if that is later.
func signedAt(ctx context.Context, chain *ibcclient.Chain, block *cmttypes.Header) (time.Time, error) {
	signed, err := ibcclient.Call(ctx, chain, func(ctx context.Context, rpc *rpchttp.HTTP) (*coretypes.ResultCommit, error) {
		return rpc.Commit(ctx, &block.Height)
	})
	if err != nil {
		return time.Time{}, err
	}
	times := []time.Time{block.Time}
	for _, vote := range signed.Commit.Signatures {
		if vote.Timestamp.After(block.Time) {
			times = append(times, vote.Timestamp)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)/2], nil
}
