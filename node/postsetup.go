package node

import (
	"context"
	"errors"
	"net"
	"time"

	rpcclient "github.com/cometbft/cometbft/rpc/client"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/node/internal/api"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/txindex"
)

// Running is what [Options.PostSetup] may need, and the SDK's arguments for it lack.
type Running struct {
	// App is what the daemon's AppCreator returned.
	App servertypes.Application
	// Offer gives the node's mempool a transaction, and so its peers. Unlike a broadcast it promises nothing, and waits only for CheckTx.
	Offer func(tx []byte) error
	// AwaitBlocks returns once the node serves every block that it has now. The application's mempool lets go of a block's transactions before that.
	AwaitBlocks func(context.Context) error
	// Share counts a server's connections among the node's clients', which together must leave it files to open.
	Share func(net.Listener) net.Listener
}

type runningKey struct{}

// RunningIn takes the context that [Options.PostSetup] is given, and panics on any other.
func RunningIn(ctx context.Context) Running { return ctx.Value(runningKey{}).(Running) }

// postSetup is nil if the chain has no servers of its own.
func (f *follower) postSetup(app servertypes.Application) api.PostSetup {
	if f.options.PostSetup == nil {
		return nil
	}
	return func(serverCtx *server.Context, clientCtx client.Context, ctx context.Context, servers *errgroup.Group) error {
		hearing, fail := context.WithCancelCause(ctx)
		servers.Go(func() error {
			if <-hearing.Done(); ctx.Err() == nil {
				return context.Cause(hearing)
			}
			return nil
		})
		self := rpc.Subscribing{Client: ownClient{clientCtx.Client.(rpcclient.Client), f}, Feed: &f.events.Feed, Fail: fail}
		offer := func(tx []byte) error { return f.mempool.Admit(ctx, mempool.Offer{Tx: tx, Since: time.Now()}) }
		running := Running{
			App: app, Offer: offer, Share: func(own net.Listener) net.Listener { return fair.Listen(own, 0) },
			AwaitBlocks: func(ctx context.Context) error { return f.tip.AwaitVouched(ctx, f.env.BlockStore.Height()) },
		}
		return f.options.PostSetup(serverCtx, clientCtx.WithClient(self), context.WithValue(ctx, runningKey{}, running), servers)
	}
}

// ownClient differs from that of the SDK's services where an EVM's server needs it to.
type ownClient struct {
	rpcclient.Client
	node *follower
}

// BlockResults does without JSON, which would spoil an event that has raw bytes. That is how an EVM records a block's Bloom filter.
// It gives none of a shelved block whose parameters are lost, for which that server would make up a gas limit.
func (c ownClient) BlockResults(_ context.Context, height *int64) (*coretypes.ResultBlockResults, error) {
	if height != nil && *height < c.node.gated.BlockStore.Base() {
		if _, err := c.node.shelf.ConsensusParams(c.node.gated, height); err != nil {
			return nil, err
		}
	}
	return c.node.shelf.BlockResults(c.node.gated, height)
}

// TxSearch waits for the index to have the last block, since an EVM's server looks up each transaction of a block that it has just been shown.
func (c ownClient) TxSearch(ctx context.Context, query string, prove bool, page, perPage *int, order string) (*coretypes.ResultTxSearch, error) {
	return txindex.SearchInProcess(ctx, c.node.finder, query, func() (*coretypes.ResultTxSearch, bool, error) {
		reply, err := c.Client.TxSearch(ctx, query, prove, page, perPage, order)
		return reply, err == nil && reply.TotalCount > 0, err
	})
}

// checkOwnServers refuses to run without the one that an EVM chain's own start command would have started.
func (f *follower) checkOwnServers() error {
	if f.ServerCtx.Viper.GetBool("json-rpc.enable") && f.options.PostSetup == nil {
		return errors.New("app.toml, [json-rpc]: enable is on, but nothing would serve it: start that server in node.Options.PostSetup")
	}
	return nil
}
