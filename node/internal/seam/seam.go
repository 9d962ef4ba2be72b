// Package seam holds the interfaces through which package fast replaces parts of the standard node.
package seam

import (
	"cmp"
	"context"
	"errors"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/codec"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/failures"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/lastblock"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/node/internal/txindex"
	"example.org/changeover/x/changeover/types"
)

// Setup is what node.Options.Replace is given, before CometBFT is built.
type Setup struct {
	App      servertypes.Application
	Settings servertypes.AppOptions
	// Comet is a copy of config.toml, which CometBFT will be given. What is replaced is turned off here.
	Comet *cmtconfig.Config
	Codec codec.Codec
	Data  *datadir.Data
	Log   log.Logger
}

// Parts take the place of CometBFT's own. Each that is nil leaves CometBFT's where it is.
// The functions are called once CometBFT is built, and before it starts.
type Parts struct {
	// App is Setup.App as CometBFT is to call it. It may be a [SharedApp].
	App     abci.Application
	Mempool func(Host) (Mempool, error)
	// QueryTurn goes with Mempool. It is called before each query of a client's, and done after it.
	QueryTurn func(path string) (done func())
	Index     func(txindex.Chain) (txindex.Index, error)
	// Consensus is given CometBFT's reactor, within the hold on the old set's last block.
	Consensus func(Host, *lastblock.Reactor) Consensus
	// Routes may edit what the RPC is about to serve.
	Routes func(Host, *rpc.Routes)
	// Stopped is called after CometBFT has stopped, and before the application is closed.
	Stopped func()
}

// Host is the node as a part sees it.
type Host struct {
	Comet *comet.Node
	// Env reaches CometBFT's own parts.
	Env *rpccore.Environment
	// Listed reports whether the operator has named a peer in config.toml.
	Listed func(p2p.ID) bool
	// JoinedNearTip is set if changesets have just brought the node to within a few blocks of the tip.
	JoinedNearTip bool
	// LastBlock returns the last that was committed.
	LastBlock func() tip.Block
	// AdmitTx returns an error that begins with node.ErrCatchingUp while the node cannot judge a transaction.
	AdmitTx func() error
	// BlockIsOverdue reports whether the chain may have gone on without this node.
	BlockIsOverdue func() bool
	// VetCode comes before a client is given the application's refusal. It returns mempool.ErrTxInCache if a block
	// has run those very bytes, and an error that begins with node.ErrCatchingUp if the index will soon know better.
	// Any other error says that a block has run a copy of them, or that one which the node cannot search may have run either.
	VetCode func(fair.Client, cmttypes.Tx, *abci.ResponseCheckTx) error
	// Search finds nothing, and says so by an error, if the node keeps no index or that is behind.
	Search failures.Search
	// AskServers is [failures.Servers.Ask] for the node's rpc_servers.
	AskServers func(ctx context.Context, txs cmttypes.Txs, skipped txindex.Span) map[cmttypes.TxKey]failures.Fate
	// TakeCarried offers what a standard node's process left in its file, if anything, once the node has caught up.
	// It offers a transaction again for as long as the mempool is full.
	TakeCarried func(ctx context.Context, offer func(cmttypes.Tx) error)
	// Waiters bounds the clients whose answers are held back.
	Waiters *rpc.Waiters
}

// VetSize is VetCode for a refusal for size, which is as final as a code: the limit may have fallen since a block ran the transaction.
// So is one for a full mempool, of which the SDK's client makes a code. It returns any other error, or nil, as it is.
func (h Host) VetSize(from fair.Client, tx cmttypes.Tx, refusal error) error {
	if !errors.As(refusal, new(mempool.ErrTxTooLarge)) && !mempool.IsPreCheckError(refusal) && !errors.As(refusal, new(mempool.ErrMempoolIsFull)) {
		return refusal
	}
	if h.BlockIsOverdue() {
		refusal = unsureRefusal{refusal}
	}
	// The SDK's client would make a code of any error that quoted the refusal.
	return cmp.Or(h.VetCode(from, tx, &abci.ResponseCheckTx{Log: "the mempool has no room for one of its size"}), refusal)
}

// unsureRefusal is that of a node whose state may be old: a block that it has not seen may have run the transaction.
type unsureRefusal struct{ cause error }

func (r unsureRefusal) Error() string {
	return tip.ErrCatchingUp.Error() + ", or cut off, so this node has not kept the transaction: it has no room for one of its size"
}

func (r unsureRefusal) Unwrap() []error { return []error{tip.ErrCatchingUp, r.cause} }

// SharedApp is an application that does its own locking, so that CometBFT need not make all callers take turns.
type SharedApp interface {
	abci.Application
	// Simulation is called before each simulation that comes by gRPC, and done after it.
	Simulation(tx []byte) (done func())
	// DirectQuery is the same for a call of the service ABCIQuery, which goes straight to BaseApp.
	DirectQuery(path string, data []byte) (done func())
}

// Mempool holds the transactions that wait for a block.
type Mempool interface {
	// Mempool is what CometBFT's RPC handlers use. Its CheckTx must heed [Host.AdmitTx].
	mempool.Mempool
	// CheckTxFrom is CheckTx for a client whose address is known.
	CheckTxFrom(fair.Client, cmttypes.Tx, func(*abci.ResponseCheckTx)) error
	Reactor() p2p.Reactor
	// Run lasts from CometBFT's start until ctx ends.
	Run(ctx context.Context)
	// Open reports whether it has a state to check transactions against.
	Open() bool
	// Restored reports whether it has taken back all that it will of what an earlier process held.
	Restored() bool
	// ValidAt returns a height after which it found a transaction valid, so that no block up to there ran it; or 0.
	ValidAt(cmttypes.TxKey) int64
	// MayRun reports whether it has a transaction for a block to come, though an earlier one may have failed it. It may stay true once that has run it.
	MayRun(cmttypes.TxKey) bool
	SubmitHeartbeat(tx []byte) error
	// Drained is told after each block whether the chain has released this validator. It returns true
	// once the transactions that it held at that moment have gone.
	Drained(released bool) bool
	// HandOn gives peers what they lack, before a clean stop.
	HandOn()
}

// Custodian is a [Mempool] that keeps what it holds across a start, and says yes only with the block, which CometBFT's does not.
type Custodian interface {
	// MayHaveRun reports whether the state leaves it open that some block ran a transaction.
	MayHaveRun(tx []byte) bool
	// Follow is told after each block what the chain says of this validator and its set.
	Follow(types.QueryValidatorStatusResponse)
}

// Consensus is what carries blocks and votes between nodes.
type Consensus interface {
	Reactor() p2p.Reactor
	BlockSync() *comet.BlockSyncReactor
	// Run lasts from CometBFT's start until ctx ends.
	Run(ctx context.Context)
}
