package statesync

import (
	"cmp"
	"context"
	"errors"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/pace"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/remote"
)

const (
	anchorInterval = time.Second
	rpcTimeout     = 5 * time.Second
)

// renewAnchor keeps the anchor at the highest block that the node has executed.
func (k *Keeper) renewAnchor(ctx context.Context) {
	for ok := true; ok && k.Tip.Await(ctx, k.Anchor.Read().Height+1) == nil; ok = wait.Sleep(ctx, anchorInterval) {
		height := k.Tip.Last().Height
		if height <= k.Anchor.Read().Height { // it has been moved ahead meanwhile
			continue
		}
		if meta := k.Node.BlockStore().LoadBlockMeta(height); meta != nil {
			if err := k.Anchor.SaveUpgraded(height, meta.BlockID.Hash, k.App.Upgraded.Load()); err != nil {
				k.Log.Error("Cannot save the trust anchor", "err", err)
			}
		}
	}
}

// anchorAhead makes the node's next block its anchor, unless it has a later one, so that it can fetch a state beyond.
func (k *Keeper) anchorAhead(ctx context.Context) error {
	state, err := k.Env.StateStore.Load()
	if err = cmp.Or(err, k.extensions.CheckFetchable(k.Home)); err != nil {
		return err
	}
	if trust, _ := k.Anchor.RootOfTrust(); trust.Height > state.LastBlockHeight {
		return nil
	}
	if len(k.Comet.StateSync.RPCServers) < 2 {
		return errors.New("config.toml, [statesync]: two rpc_servers are needed")
	}
	block, err := k.nextBlock(ctx, state)
	if err != nil {
		return err
	}
	return k.Anchor.Save(block.Height, block.Hash())
}

// nextBlock asks the RPC servers for the block after a state, and returns the first that the validators which that names have signed.
func (k *Keeper) nextBlock(ctx context.Context, state comet.State) (signed *cmttypes.LightBlock, failures error) {
	if time.Since(state.LastBlockTime) > k.Comet.StateSync.TrustPeriod {
		return nil, errors.New("the node's state is older than trust_period: remove its data, and give it a new trust_hash")
	}
	ctx, enough := context.WithTimeout(pace.As(ctx, pace.Vital), rpcTimeout)
	defer enough()
	height := max(state.LastBlockHeight+1, state.InitialHeight)
	for _, answer := range remote.AskAll(ctx, k.Servers, func(ctx context.Context, server *remote.Server) (*cmttypes.LightBlock, error) {
		block, err := admit.LightBlock(ctx, server.HTTP, state.ChainID, height)
		if err != nil {
			return nil, err
		}
		if err = state.Validators.Copy().VerifyCommitLight(state.ChainID, block.Commit.BlockID, height, block.Commit); err == nil {
			enough()
		}
		return block, err
	}) {
		if answer.Err == nil {
			return answer.Value, nil
		}
		failures = errors.Join(failures, answer.Err)
	}
	return nil, cmp.Or(failures, errors.New("config.toml, [statesync]: there are no rpc_servers"))
}
