package node

import (
	"context"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/appstore"
	"example.org/changeover/node/internal/statesync"
)

// WithStore makes newApp use the store that app.toml names. It is for commands that
// open the application, such as the SDK's for snapshots, and that AddCommands does not add.
func WithStore(newApp servertypes.AppCreator) servertypes.AppCreator {
	return appstore.WithStore(newApp)
}

// keepState returns the reactors by which the node gives its state to peers.
func (f *follower) keepState() (reactors map[string]p2p.Reactor) {
	f.keeper, reactors = f.sync.Keep(statesync.Parts{Tip: f.tip, App: f.app, Node: f.cmt, Env: f.env, Peers: f.peers, Header: f.header})
	return reactors
}

// header returns one that the node has stored or verified, or nil.
func (f *follower) header(height int64) *cmttypes.Header {
	if meta := f.cmt.BlockStore().LoadBlockMeta(height); meta != nil {
		return &meta.Header
	}
	if f.archive != nil {
		if header, err := f.archive.Header(height); err == nil {
			return header
		}
	}
	return nil
}

func (f *follower) logStages(ctx context.Context) {
	for stage := nodestatus.Joining; wait.Sleep(ctx, 500*time.Millisecond); {
		if now := f.stage(); now != stage {
			stage = now
			f.Log.Info("The node's stage has changed", "stage", stage, "height", f.tip.Last().Height, "following_for", time.Since(f.started).Round(time.Millisecond).String())
		}
	}
}
