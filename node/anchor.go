package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/wait"
)

const (
	anchorInterval = time.Second
	rpcTimeout     = 5 * time.Second
)

// renewAnchor keeps the anchor at the highest block that the node has executed.
func (f *follower) renewAnchor(ctx context.Context) {
	for wait.Sleep(ctx, anchorInterval) {
		height := f.app.progress().Height
		if height <= f.anchor.Read().Height {
			continue
		}
		if meta := f.cmt.BlockStore().LoadBlockMeta(height); meta != nil {
			if err := f.anchor.SaveUpgraded(height, meta.BlockID.Hash, f.app.upgraded.Load()); err != nil {
				f.log.Error("Cannot save the trust anchor", "err", err)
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
	if trust, _ := f.anchor.RootOfTrust(); trust.Height > state.LastBlockHeight {
		return nil
	}
	if len(f.comet.StateSync.RPCServers) < 2 {
		return errors.New("config.toml, [statesync]: two rpc_servers are needed")
	}
	var failures error
	for _, server := range f.comet.StateSync.RPCServers {
		block, err := nextBlock(ctx, server, state, f.comet.StateSync.TrustPeriod)
		if err == nil {
			return f.anchor.Save(block.Height, block.Hash())
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", server, err))
	}
	return failures
}

// nextBlock succeeds only if the validators that state names have signed one.
func nextBlock(ctx context.Context, server string, state sm.State, trustPeriod time.Duration) (_ *cmttypes.LightBlock, err error) {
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
