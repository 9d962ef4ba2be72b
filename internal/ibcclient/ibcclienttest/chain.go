// Package ibcclienttest runs real chains inside a test: CometBFT with its RPC on loopback, under
// ibc-go's own test application. Each has one validator, which a test can replace.
package ibcclienttest

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"cosmossdk.io/log"
	"cosmossdk.io/math"
	pruningtypes "cosmossdk.io/store/pruning/types"
	storetypes "cosmossdk.io/store/types"
	cmtcfg "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	"github.com/cosmos/cosmos-sdk/server"
	simtestutil "github.com/cosmos/cosmos-sdk/testutil/sims"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/cosmos/ibc-go/v10/testing/simapp"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/x/changeover/types"
)

const (
	// Denom is what every funded account holds.
	Denom = "stake"
	// BlockTime is how long a chain rests after each block.
	BlockTime = 50 * time.Millisecond

	fundedAccounts = 32
	keptVersions   = 100
)

// Chain is a running chain. It makes a block every 50 ms and prunes state, but not blocks.
type Chain struct {
	*ibcclient.Chain
	RPC string // host:port
	App *simapp.SimApp
	// ModuleStore stands in for that of the changeover module, which the application lacks.
	ModuleStore *storetypes.KVStoreKey

	t        testing.TB
	swapper  *swapper
	timers   *cmtcfg.ConsensusConfig
	endBlock chan func(sdk.Context)
	nextKey  atomic.Int32
}

// Start runs a chain until the test ends.
func Start(t testing.TB, chainID string) *Chain {
	t.Helper()
	return StartBehind(t, chainID, 0)
}

// StartBehind is [Start] for a chain whose blocks are all dated so long ago, as the last one before a stall comes to be.
func StartBehind(t testing.TB, chainID string, by time.Duration) *Chain {
	t.Helper()
	return start(t, chainID, by, "kv")
}

// StartUnindexed is [Start] for a node whose index is off.
func StartUnindexed(t testing.TB, chainID string) *Chain {
	t.Helper()
	return start(t, chainID, 0, "null")
}

func start(t testing.TB, chainID string, by time.Duration, indexer string) *Chain {
	t.Helper()
	c := &Chain{t: t, RPC: testport.Reserve(t), endBlock: make(chan func(sdk.Context))}
	c.App = simapp.NewSimApp(log.NewNopLogger(), dbm.NewMemDB(), nil, false, simtestutil.EmptyAppOptions{},
		baseapp.SetChainID(chainID), baseapp.SetPruning(pruningtypes.NewCustomPruningOptions(keptVersions, 10)))
	c.ModuleStore = storetypes.NewKVStoreKey(types.StoreKey)
	c.App.MountStores(c.ModuleStore)
	c.App.SetEndBlocker(c.endBlocker)
	require.NoError(t, c.App.LoadLatestVersion())
	c.swapper = newSwapper(server.NewCometABCIWrapper(c.App), by)

	genesis, config := c.genesis(chainID), c.config(indexer)
	c.timers = config.Consensus
	running, err := node.NewNode(config, c.swapper, &p2p.NodeKey{PrivKey: ed25519.GenPrivKey()},
		proxy.NewLocalClientCreator(c.swapper), func() (*cmttypes.GenesisDoc, error) { return genesis, nil },
		cmtcfg.DefaultDBProvider, node.DefaultMetricsProvider(cmtcfg.DefaultInstrumentationConfig()), cmtlog.NewNopLogger())
	require.NoError(t, err)
	require.NoError(t, running.Start())
	t.Cleanup(func() {
		require.NoError(t, running.Stop())
		running.Wait()
	})

	c.Chain, err = ibcclient.Dial(chainID, c.RPC)
	require.NoError(t, err)
	c.WaitBlocks(3) // the first state that can be proven
	return c
}

func (c *Chain) config(indexer string) *cmtcfg.Config {
	config := cmtcfg.DefaultConfig().SetRoot(c.t.TempDir())
	require.NoError(c.t, os.MkdirAll(filepath.Join(config.RootDir, "data"), 0o750))
	config.DBBackend, config.TxIndex.Indexer = "memdb", indexer
	config.RPC.ListenAddress = "tcp://" + c.RPC
	config.P2P.ListenAddress = "tcp://127.0.0.1:0"
	config.P2P.PexReactor = false
	config.Consensus.TimeoutCommit = BlockTime
	return config
}

func (c *Chain) genesis(chainID string) *cmttypes.GenesisDoc {
	var accounts []authtypes.GenesisAccount
	var balances []banktypes.Balance
	for i := range fundedAccounts {
		address := sdk.AccAddress(Key(i).PubKey().Address())
		accounts = append(accounts, authtypes.NewBaseAccount(address, nil, uint64(i), 0))
		balances = append(balances, banktypes.Balance{Address: address.String(), Coins: sdk.NewCoins(sdk.NewCoin(Denom, math.NewInt(1e12)))})
	}
	key, err := c.swapper.GetPubKey()
	require.NoError(c.t, err)
	set := cmttypes.NewValidatorSet([]*cmttypes.Validator{cmttypes.NewValidator(key, 1)})
	state, err := simtestutil.GenesisStateWithValSet(c.App.AppCodec(), c.App.DefaultGenesis(), set, accounts, balances...)
	require.NoError(c.t, err)
	encoded, err := json.Marshal(state)
	require.NoError(c.t, err)

	genesis := &cmttypes.GenesisDoc{ChainID: chainID, GenesisTime: time.Now().UTC().Add(-c.swapper.behind), AppState: encoded}
	require.NoError(c.t, genesis.ValidateAndComplete())
	return genesis
}

// Key is the key of the i-th funded account, which is the same on every chain.
func Key(i int) *secp256k1.PrivKey {
	return secp256k1.GenPrivKeyFromSecret(fmt.Appendf(nil, "relaytest %d", i))
}

// NewAccount hands out a funded account that no earlier call has. It never hands out Key(0).
func (c *Chain) NewAccount() *ibcclient.Account {
	account, err := ibcclient.NewAccount(c.Chain, Key(int(c.nextKey.Add(1))), ibcclient.AccountOptions{})
	require.NoError(c.t, err)
	return account
}

// WaitBlocks waits for n more blocks, and returns the height.
func (c *Chain) WaitBlocks(n int64) int64 {
	_, err := c.WaitFor(c.t.Context(), 1)
	require.NoError(c.t, err)
	height, err := c.Height(c.t.Context()) // what WaitFor has seen may be some blocks old
	require.NoError(c.t, err)
	height, err = c.WaitFor(c.t.Context(), height+n)
	require.NoError(c.t, err)
	return height
}

// KeepAllStates stops the pruning, which leaves only a few seconds of them.
func (c *Chain) KeepAllStates() {
	c.AtEndBlock(func(sdk.Context) {
		c.App.CommitMultiStore().SetPruning(pruningtypes.NewPruningOptions(pruningtypes.PruningNothing))
	})
}

// SetBlockTime changes how long the chain rests after each block.
func (c *Chain) SetBlockTime(rest time.Duration) {
	c.AtEndBlock(func(sdk.Context) { c.timers.TimeoutCommit = rest }) // on the goroutine that reads it
}

// AtEndBlock runs do at the end of a block, outside any transaction, as a module would.
func (c *Chain) AtEndBlock(do func(sdk.Context)) {
	done := make(chan struct{})
	c.endBlock <- func(ctx sdk.Context) {
		defer close(done)
		do(ctx)
	}
	<-done
}

func (c *Chain) endBlocker(ctx sdk.Context) (sdk.EndBlock, error) {
	result, err := c.App.EndBlocker(ctx)
	select {
	case do := <-c.endBlock:
		ctx = ctx.WithEventManager(sdk.NewEventManager())
		do(ctx)
		result.Events = append(result.Events, ctx.EventManager().ABCIEvents()...)
	default:
	}
	return result, err
}
