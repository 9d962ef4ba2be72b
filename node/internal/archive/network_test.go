package archive

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	cmtcfg "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	cmtnode "github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	sm "github.com/cometbft/cometbft/state"
	cmtstore "github.com/cometbft/cometbft/store"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/node/internal/api"
)

const testChainID = "test-1"

func eventually(t testing.TB, what string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 2*time.Minute, 5*time.Millisecond, what)
}

// A testNode is a real CometBFT node in this process. Its databases outlive a restart.
type testNode struct {
	t        *testing.T
	genesis  *cmt.GenesisDoc
	key      cmt.MockPV
	nodeKey  *p2p.NodeKey
	app      *chainApp
	dbs      map[string]dbm.DB
	config   Config
	off      bool            // keeps no archive
	discards bool            // the results of all blocks but its last
	tamper   func(*Response) // edits what it serves
	dropped  droppedByBlockSync
	// indexedAfter is the last block that its index lacks, as of its snapshot.
	indexedAfter int64

	*cmtnode.Node
	archive *Archive
	env     *rpccore.Environment
	rpc     *rpchttp.HTTP
}

// newChain returns the one running validator of a new chain, whose history matters for window.
// An absent second validator keeps proposer priorities moving.
func newChain(t *testing.T, window time.Duration) *testNode {
	t.Parallel()
	key, params := cmt.NewMockPV(), cmt.DefaultConsensusParams()
	params.Evidence.MaxAgeNumBlocks, params.Evidence.MaxAgeDuration = 10, window
	genesis := &cmt.GenesisDoc{
		ChainID: testChainID, GenesisTime: time.Now().UTC(), InitialHeight: 1, ConsensusParams: params,
		Validators: []cmt.GenesisValidator{
			{PubKey: key.PrivKey.PubKey(), Power: 100},
			{PubKey: ed25519.GenPrivKey().PubKey(), Power: 1},
		},
	}
	n := newTestNode(t, genesis)
	n.key = key
	return n
}

func newTestNode(t *testing.T, genesis *cmt.GenesisDoc) *testNode {
	return &testNode{
		t: t, genesis: genesis, key: cmt.NewMockPV(), nodeKey: &p2p.NodeKey{PrivKey: ed25519.GenPrivKey()},
		app:    &chainApp{unbonding: genesis.ConsensusParams.Evidence.MaxAgeDuration, committed: []chainState{{}}},
		dbs:    map[string]dbm.DB{},
		config: Config{TidyEvery: 50 * time.Millisecond},
	}
}

func (n *testNode) db(name string) dbm.DB {
	if n.dbs[name] == nil {
		n.dbs[name] = dbm.NewMemDB()
	}
	return n.dbs[name]
}

func (n *testNode) cometConfig() *cmtcfg.Config {
	config := cmtcfg.TestConfig().SetRoot(n.t.TempDir())
	require.NoError(n.t, os.MkdirAll(filepath.Join(config.RootDir, "data"), 0o700))
	config.P2P.ListenAddress, config.P2P.PexReactor, config.P2P.AddrBookStrict = "tcp://"+testport.Reserve(n.t), false, false
	config.RPC.ListenAddress = ""
	config.Consensus.SkipTimeoutCommit, config.Storage.DiscardABCIResponses = false, n.discards
	return config
}

func (n *testNode) start(peers ...*testNode) *testNode {
	config, logger := n.cometConfig(), log.NewNopLogger()
	for _, peer := range peers {
		config.P2P.PersistentPeers += p2p.IDAddressString(peer.nodeKey.ID(), peer.Config().P2P.ListenAddress) + ","
	}
	n.archive = must(Open(n.db("archive"), n.app, n.config, logger))
	databases := cmtcfg.DBProvider(func(c *cmtcfg.DBContext) (dbm.DB, error) { return n.db(c.ID), nil })
	app, reactors := proxy.NewLocalClientCreator(n.app), map[string]p2p.Reactor{"HANGUPS": watchHangUps(&n.dropped)}
	if !n.off {
		databases, app = n.archive.Databases(databases), proxy.NewLocalClientCreator(n.archive.Record(n.app))
		if reactors[ReactorName] = n.archive.Reactor(); n.tamper != nil {
			reactors[ReactorName] = tamperingReactor{reactors[ReactorName], n.tamper}
		}
	}
	n.Node = must(cmtnode.NewNode(config, n.key, n.nodeKey, app, func() (*cmt.GenesisDoc, error) { return n.genesis, nil },
		databases, cmtnode.DefaultMetricsProvider(config.Instrumentation), logger, cmtnode.CustomReactors(reactors)))
	require.NoError(n.t, comet.SteadyBlockSync(comet.Reactor(n.Switch(), "BLOCKSYNC").(*comet.BlockSyncReactor))) // as the node does
	require.NoError(n.t, n.Start())
	n.t.Cleanup(n.stop)

	n.env = must(n.ConfigureRPC())
	routes, mux := n.env.GetRoutes(), http.NewServeMux()
	if !n.off {
		api.ServeArchive(routes, n.env, n.archive.Answers(n.env, testIndex{n.env, n.indexedAfter + 1}))
	}
	rpcserver.RegisterRPCFuncs(mux, routes, logger)
	server := httptest.NewServer(mux)
	n.t.Cleanup(server.Close)
	n.rpc = must(rpchttp.New(server.URL, "/websocket"))
	return n
}

func (n *testNode) stop() {
	if n.IsRunning() {
		require.NoError(n.t, n.Stop())
	}
}

func (n *testNode) height() int64 { return n.app.state().height }

func (n *testNode) reach(height int64) {
	n.t.Helper()
	eventually(n.t, fmt.Sprint("height ", height), func() bool { return n.height() >= height })
}

// submit returns the height that holds the transaction.
func (n *testNode) submit(tx []byte) int64 {
	n.awaitOpenMempool()
	height := n.height()
	must(n.rpc.BroadcastTxSync(n.t.Context(), tx))
	for height++; ; height++ {
		if n.reach(height); n.BlockStore().LoadBlock(height).Txs.Index(tx) >= 0 {
			return height
		}
	}
}

// prune has the node drop every block that it now has.
func (n *testNode) prune() {
	base := n.height() + 1
	n.reach(base)
	n.app.retain.Store(base)
	eventually(n.t, "pruning", func() bool { return n.BlockStore().Base() >= base })
}

// snapshot returns a node, not yet started, that is as state sync would leave it.
func (n *testNode) snapshot() *testNode {
	joiner := newTestNode(n.t, n.genesis)
	joiner.restoreFrom(n, n.height()+1)
	return joiner
}

// restoreFrom replaces everything but the archive with a snapshot of the source.
func (n *testNode) restoreFrom(source *testNode, height int64) {
	source.reach(height + 2)
	blocks, states := source.BlockStore(), source.env.StateStore
	last, next := blocks.LoadBlockMeta(height), blocks.LoadBlockMeta(height+1).Header
	state := must(states.Load())
	state.LastBlockHeight, state.LastBlockID, state.LastBlockTime = height, last.BlockID, last.Header.Time
	state.AppHash, state.LastResultsHash = next.AppHash, next.LastResultsHash
	state.LastValidators, state.Validators = must(states.LoadValidators(height)), must(states.LoadValidators(height+1))
	state.NextValidators = must(states.LoadValidators(height + 2))
	state.LastHeightValidatorsChanged, state.LastHeightConsensusParamsChanged = height+2, height+1

	n.dbs, n.indexedAfter = map[string]dbm.DB{"archive": n.db("archive")}, height
	n.app.committed = []chainState{source.app.stateAt(height)}
	restored := sm.NewStore(n.db("state"), sm.StoreOptions{})
	require.NoError(n.t, restored.Bootstrap(state))
	require.NoError(n.t, restored.SetOfflineStateSyncHeight(height))
	require.NoError(n.t, cmtstore.NewBlockStore(n.db("blockstore")).SaveSeenCommit(height, blocks.LoadBlockCommit(height)))
}

func (n *testNode) complete() *testNode {
	n.t.Helper()
	n.app.mutex.Lock()
	restored := n.app.committed[0].height
	n.app.mutex.Unlock()
	n.reach(restored + 1)
	eventually(n.t, "a complete archive", n.archive.Complete)
	return n
}

// handOver moves the chain from this node to another, and returns the handoff height.
func (n *testNode) handOver(to *testNode) int64 {
	handoff := 1 + n.submit(fmt.Appendf(nil, "swap %x %x", n.key.PrivKey.PubKey().Bytes(), to.key.PrivKey.PubKey().Bytes()))
	to.reach(handoff + 2)
	return handoff
}

// tamperingReactor serves lies, from outside the reactor.
type tamperingReactor struct {
	p2p.Reactor
	tamper func(*Response)
}

func (r tamperingReactor) Receive(envelope p2p.Envelope) {
	envelope.Src = tamperingPeer{envelope.Src, r.tamper}
	r.Reactor.Receive(envelope)
}

type tamperingPeer struct {
	p2p.Peer
	tamper func(*Response)
}

func (p tamperingPeer) Send(envelope p2p.Envelope) bool {
	var message Message // a copy, because sets are shared with the store's cache
	if err := message.Unmarshal(must(envelope.Message.(*Message).Marshal())); err != nil {
		panic(err)
	}
	p.tamper(message.Response)
	return p.Peer.Send(p2p.Envelope{ChannelID: envelope.ChannelID, Message: &message})
}

// From CometBFT 0.39 on, even a lone validator refuses broadcasts until block sync has ended.
func (n *testNode) awaitOpenMempool() {
	eventually(n.t, "an open mempool", func() bool { return !n.ConsensusReactor().WaitSync() })
}
