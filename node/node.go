package node

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"cosmossdk.io/log"
	cmtconfig "github.com/cometbft/cometbft/config"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	serverconfig "github.com/cosmos/cosmos-sdk/server/config"
	serverlog "github.com/cosmos/cosmos-sdk/server/log"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"

	"changeover/node/dial"
	"changeover/node/disk"
	"changeover/node/rpc"
	"changeover/node/swarm"
	"changeover/store"
)

// node is what lasts for the whole of a process.
type node struct {
	options   Options
	newApp    servertypes.AppCreator
	serverCtx *server.Context
	clientCtx client.Context

	config    Config
	comet     *cmtconfig.Config
	sdk       serverconfig.Config
	genesis   *cmttypes.GenesisDoc
	key       *p2p.NodeKey
	log       log.Logger
	cometLog  cmtlog.Logger
	data      *disk.Data
	rpc       *rpc.Server
	chunked   *store.Store // nil unless it is open
	imported  bool         // this process has verified every chunk of it
	swarm     *swarm.Server
	swarmPort int // zero if it is not served
	hold      *blockHold
	fetched   swarm.Progress
	following atomic.Pointer[follower] // nil until CometBFT runs
	restarts  chan string
	quits     chan error

	joinedNearTip bool // in this process
}

func newNode(serverCtx *server.Context, clientCtx client.Context, newApp servertypes.AppCreator, options Options) (*node, error) {
	n := &node{
		options:   options,
		newApp:    newApp,
		serverCtx: serverCtx,
		clientCtx: clientCtx,
		comet:     serverCtx.Config,
		log:       serverCtx.Logger.With("module", "node"),
		restarts:  make(chan string, 1),
		quits:     make(chan error, 1),
	}
	n.cometLog = failureLog{serverlog.CometLoggerWrapper{Logger: serverCtx.Logger}, n.consensusFailed}
	n.data = disk.New(n.comet.DBDir(), n.onDamage)

	var err error
	if n.config, err = readConfig(serverCtx.Viper); err != nil {
		return nil, err
	}
	if options.Replace == nil && serverCtx.Viper.IsSet("changeover.fast") {
		return nil, errors.New("app.toml has [changeover.fast], but this daemon was built without package fast: remove that section")
	}
	if !options.ChunkedStore {
		n.config.Store = StockStore
	}
	if n.sdk, err = serverconfig.GetConfig(serverCtx.Viper); err != nil {
		return nil, err
	}
	if err := n.sdk.ValidateBasic(); err != nil {
		return nil, err
	}
	if n.key, err = p2p.LoadOrGenNodeKey(n.comet.NodeKeyFile()); err != nil {
		return nil, err
	}
	if n.genesis, err = readGenesis(n.comet.GenesisFile()); err != nil {
		return nil, err
	}
	n.hold = &blockHold{listed: dial.Listed(n.comet.P2P), limit: n.config.HoldBlocks, needs: map[p2p.ID]need{}}
	n.swarm = swarm.NewServer(n.genesis.ChainID, swarmHost{n}, n.config.HoldBlocks)
	n.rpc = rpc.NewServer(n.comet.RPC, n.joiningRoutes(), n.cometLog)
	return n, nil
}

func readGenesis(path string) (*cmttypes.GenesisDoc, error) {
	file, err := genutiltypes.AppGenesisFromFile(path)
	if err != nil {
		return nil, err
	}
	genesis, err := file.ToGenesisDoc()
	if err != nil {
		return nil, err
	}
	return genesis, genesis.ValidateAndComplete()
}

// run takes the node through its life, until ctx ends.
func (n *node) run(ctx context.Context) error {
	// The RPC's address is taken first: a second node in the same home stops here.
	if err := n.rpc.Listen(); err != nil {
		return err
	}
	defer n.rpc.Close()
	stopMetrics, err := n.serveMetrics()
	if err != nil {
		return err
	}
	defer stopMetrics()

	if err := n.checkRoom(); err != nil {
		return err
	}
	go n.watchRoom(ctx)
	go n.tuneMemory(ctx)
	if err := n.checkData(); err != nil {
		return fmt.Errorf("check the data: %w", err)
	}
	defer n.data.Close()
	defer n.closeChunked() //nolint:errcheck // every commit is already durable
	if err := n.serveSwarm(ctx); err != nil {
		return err
	}
	if err := n.joinIfEmpty(ctx); err != nil {
		return fmt.Errorf("fetch the state: %w", err)
	}
	return n.follow(ctx)
}

// restart asks for a fresh process.
func (n *node) restart(reason string) {
	select {
	case n.restarts <- reason:
	default:
	}
}

// quit asks for the process to end at once, as in a crash, from which every database recovers.
func (n *node) quit(reason error) {
	select {
	case n.quits <- reason:
	default:
	}
}
