package main

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	rpcclient "github.com/cometbft/cometbft/rpc/client"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	evmrpc "github.com/cosmos/evm/rpc"
	evmserver "github.com/cosmos/evm/server"
	evmconfig "github.com/cosmos/evm/server/config"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/node"
)

// addEVMFlags is for changeover: it keeps the flags of cosmos/evm's own start command, which are also the defaults of what app.toml leaves out.
func addEVMFlags(start *cobra.Command) {
	evmserver.StartCmd(evmserver.StartOptions{}).Flags().VisitAll(func(flag *pflag.Flag) {
		if strings.HasPrefix(flag.Name, "evm.") || strings.HasPrefix(flag.Name, "json-rpc.") {
			start.Flags().AddFlag(flag)
		}
	})
}

// serveJSONRPC is for changeover: the node's PostSetup does what cosmos/evm's own start command would.
func serveJSONRPC(serverCtx *server.Context, clientCtx client.Context, ctx context.Context, servers *errgroup.Group) error { //nolint:revive // the SDK's order
	config, err := evmconfig.GetConfig(serverCtx.Viper)
	if err = errors.Join(err, config.JSONRPC.Validate()); err != nil {
		return err
	}
	running := node.RunningIn(ctx)
	a := running.App.(*app)
	go a.pool.mirror(ctx, running)
	go a.pool.refill(ctx, running)
	mempool, clientCtx := a.forJSONRPC(running, clientCtx)
	if !config.JSONRPC.Enable {
		return nil
	}
	checked := nulls{node: clientCtx.Client.(rpcclient.Client), accounts: authtypes.NewQueryClient(clientCtx), pool: a.pool, pendingAt: func(hash common.Hash) (int64, bool) {
		if a.pool.Has(hash) { // one whose nonce is ahead has not passed the ante handler
			a.pending.note(hash)
		}
		return a.pending.seenAt.Get(hash)
	}}
	if err := evmrpc.RegisterAPINamespace(checkedNamespace, checked.namespace); err != nil {
		return err
	}
	if i := slices.Index(config.JSONRPC.API, evmrpc.EthNamespace); i >= 0 {
		config.JSONRPC.API = slices.Replace(slices.Clone(config.JSONRPC.API), i, i+1, checkedNamespace)
	}
	_, err = evmserver.StartJSONRPC(ctx, serverCtx, clientCtx.WithClient(showFailures(checked.node)), servers, &config, nil, a.pending, mempool)
	return err
}

// pendingHashes passes the hashes of new transactions from the ante handler to the JSON-RPC server, once there is one.
type pendingHashes struct {
	listener atomic.Pointer[func(common.Hash)]
	// seenAt is for changeover: the height at which each of the latest was valid, and so in no earlier block.
	seenAt *lru.Cache[common.Hash, int64]
	height func() int64
}

func newPendingHashes(height func() int64) *pendingHashes {
	const remembered = 1 << 16 // ten times what the pool holds by default
	return &pendingHashes{seenAt: lru.NewCache[common.Hash, int64](remembered), height: height}
}

func (p *pendingHashes) note(hash common.Hash) { p.seenAt.Add(hash, p.height()) }

func (p *pendingHashes) RegisterPendingTxListener(listener func(common.Hash)) {
	p.listener.Store(&listener)
}

func (p *pendingHashes) tell(hash common.Hash) {
	p.note(hash)
	if listener := p.listener.Load(); listener != nil {
		(*listener)(hash)
	}
}
