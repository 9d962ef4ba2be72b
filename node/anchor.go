package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
)

const (
	anchorInterval = time.Second
	rpcTimeout     = 5 * time.Second
)

// renewAnchor keeps the anchor at the highest block that the node has executed.
func (f *follower) renewAnchor(ctx context.Context) {
	for wait.Sleep(ctx, anchorInterval) {
		height := f.tip.Last().Height
		if height <= f.Anchor.Read().Height {
			continue
		}
		if meta := f.cmt.BlockStore().LoadBlockMeta(height); meta != nil {
			if err := f.Anchor.SaveUpgraded(height, meta.BlockID.Hash, f.app.Upgraded.Load()); err != nil {
				f.Log.Error("Cannot save the trust anchor", "err", err)
			}
		}
	}
}

// anchorAhead makes the node's next block its anchor, unless it has a later one, so that it can fetch a state beyond.
func (f *follower) anchorAhead(ctx context.Context) error {
	state, err := f.env.StateStore.Load()
	if err != nil {
		return err
	}
	if trust, _ := f.Anchor.RootOfTrust(); trust.Height > state.LastBlockHeight {
		return nil
	}
	if len(f.Comet.StateSync.RPCServers) < 2 {
		return errors.New("config.toml, [statesync]: two rpc_servers are needed")
	}
	var failures error
	for _, server := range f.Comet.StateSync.RPCServers {
		block, err := nextBlock(ctx, server, state, f.Comet.StateSync.TrustPeriod)
		if err == nil {
			return f.Anchor.Save(block.Height, block.Hash())
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", server, err))
	}
	return failures
}

// nextBlock succeeds only if the validators that state names have signed one.
func nextBlock(ctx context.Context, server string, state comet.State, trustPeriod time.Duration) (_ *cmttypes.LightBlock, err error) {
	defer admit.Recover(&err)
	if time.Since(state.LastBlockTime) > trustPeriod {
		return nil, errors.New("the node's state is older than trust_period: remove its data, and give it a new trust_hash")
	}
	ctx, cancel := context.WithTimeout(ctx, rpcTimeout)
	defer cancel()
	rpc, err := admit.Dial(server)
	if err != nil {
		return nil, err
	}
	height := max(state.LastBlockHeight+1, state.InitialHeight)
	block, err := admit.LightBlock(ctx, rpc, state.ChainID, height)
	if err != nil {
		return nil, err
	}
	return block, state.Validators.VerifyCommitLight(state.ChainID, block.Commit.BlockID, height, block.Commit)
}
