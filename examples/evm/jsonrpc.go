package main

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	rpcclient "github.com/cometbft/cometbft/rpc/client"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	evmrpc "github.com/cosmos/evm/rpc"
	"github.com/cosmos/evm/rpc/stream"
	evmserver "github.com/cosmos/evm/server"
	evmconfig "github.com/cosmos/evm/server/config"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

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
	eth := nulls{
		node: clientCtx.Client.(rpcclient.Client), accounts: authtypes.NewQueryClient(clientCtx), pool: a.pool,
		pendingAt: a.pendingAt, awaitBlocks: running.AwaitBlocks,
	}
	sends := sender{app: a, heightOf: eth.heightOf, node: running, waiting: newWaiting()}
	mempool, clientCtx := a.forJSONRPC(ctx, sends, clientCtx)
	if !config.JSONRPC.Enable {
		return nil
	}
	for _, tend := range []func([]*waiter, uint64){sends.wakeUsed, sends.offerRunnable} { // the second may take long
		servers.Go(func() error { sends.afterEachBlock(ctx, tend); return nil })
	}
	keepsResults := !serverCtx.Config.Storage.DiscardABCIResponses && serverCtx.Config.TxIndex.Indexer == "kv"
	checked := &checkedAPIs{namespaces: config.JSONRPC.API, eth: eth, keepsResults: keepsResults}
	if err := evmrpc.RegisterAPINamespace(checkedNamespace, checked.namespace); err != nil {
		return err
	}
	if clientCtx, err = withRecordedMiners(clientCtx); err != nil {
		return err
	}
	// cosmos/evm always starts two servers of its own. We keep the first one's handler. With no origins, the second refuses everyone.
	plain := config
	plain.JSONRPC.API, plain.JSONRPC.Address, plain.JSONRPC.WsAddress, plain.JSONRPC.WSOrigins = []string{checkedNamespace}, "127.0.0.1:0", "127.0.0.1:0", nil
	stock, err := evmserver.StartJSONRPC(ctx, serverCtx, clientCtx.WithClient(showFailures(clientCtx.Client.(rpcclient.Client))), servers, &plain, nil, a.pending, mempool)
	if err != nil {
		return err
	} else if err := stock.Close(); err != nil {
		return err
	}
	calls := batches{stock.Handler, config.JSONRPC.BatchRequestLimit, semaphore.NewWeighted(mostUnderWay)}
	servers.Go(func() error { return serveHTTP(ctx, &config, stock, calls) })
	sockets := evmrpc.NewWebsocketsServer(clientCtx, serverCtx.Logger, checked.rings.events, &config).(http.Handler)
	go func() {
		if err := serveWebSocket(ctx, &config, sockets, calls, checked.rings, checked.heads); err != nil {
			serverCtx.Logger.Error("cannot serve json-rpc.ws-address", "err", err)
		}
	}()
	return nil
}

// checkedNamespace stands for all those in json-rpc.api.
const checkedNamespace = "checked"

// checkedAPIs makes cosmos/evm's services, with ours before them.
type checkedAPIs struct {
	namespaces   []string
	eth          nulls
	keepsResults bool
	// These are set once the server has started.
	rings *rings
	heads *heads
}

// before adds our services to cosmos/evm's. Of two methods with one name, the server keeps the later.
func (c *checkedAPIs) before(events *stream.RPCStream, apis []ethrpc.API) []ethrpc.API {
	services := ethrpc.NewServer()
	for _, api := range apis {
		_ = services.RegisterName(api.Namespace, api.Service) // the server itself fails to start then
	}
	stock, hasEth := ethrpc.DialInProc(services), slices.Contains(c.namespaces, evmrpc.EthNamespace)
	c.eth.stock, c.eth.gas, c.heads = stock, newCumulativeGas(), newHeads(stock, hasEth && c.keepsResults)
	c.rings = &rings{events: events}
	if hasEth {
		apis = append(apis, ethrpc.API{Namespace: evmrpc.EthNamespace, Service: c.eth}, ethrpc.API{Namespace: evmrpc.EthNamespace, Service: newFilters(stock, c.rings)})
	}
	return apis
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

// pendingAt notes what the pool has, too: one whose nonce is ahead has not passed the ante handler.
func (a *app) pendingAt(hash common.Hash) (int64, bool) {
	if a.pool.Has(hash) {
		a.pending.note(hash)
	}
	return a.pending.seenAt.Get(hash)
}

func (p *pendingHashes) RegisterPendingTxListener(listener func(common.Hash)) {
	p.listener.Store(&listener)
}

func (p *pendingHashes) tell(hash common.Hash) {
	p.note(hash)
	if listener := p.listener.Load(); listener != nil {
		(*listener)(hash)
	}
}
