// Package stock is a thin layer over CometBFT's mempool, for an application that has a mempool or a CheckTx of its own.
//
// It adds what a changeover cannot do without. Heartbeats have a lane of their own, a peer's transactions do not hold up
// its votes, an account's keep their order, and what blocks pass over is sent again.
package stock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	cmtmempool "github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	cmttypes "github.com/cometbft/cometbft/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/copies"
	"example.org/changeover/node/internal/heartbeat"
	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/budget"
	"example.org/changeover/node/internal/mempool/turns"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/x/changeover/ready"
	"example.org/changeover/x/changeover/types"
)

// Config is what the layer needs before CometBFT is built.
type Config struct {
	// Mempool is CometBFT's own copy of its settings, which [New] changes.
	Mempool *cmtconfig.MempoolConfig
	Lock    *turns.App
	Tip     *tip.Tip
	Budget  *budget.Budget
	// Listed reports whether the operator has named a peer.
	Listed func(p2p.ID) bool
	// Claims returns the sequences that a transaction would use.
	Claims func(tx []byte) []mempool.Claim
}

// Backend is CometBFT's mempool as the rest of the node uses it.
type Backend struct {
	*cmtmempool.CListMempool
	config  Config
	limits  cmtconfig.MempoolConfig // as the operator has set them
	app     *checkedApp
	lane    *ready.Lane
	holds   func(cmttypes.TxKey) bool
	reactor reactor
	peers   comet.Switch
	state   func() (comet.State, error)
	// blockBytes and blockGas are the chain's limits.
	blockBytes, blockGas atomic.Int64

	// order has transactions enter one at a time. CometBFT checks each under the application's lock and lists it after letting go.
	// So two of one account could change places, the later would fail in its block, and all that follow it would be refused.
	order *turns.Line
	// Clients have one place in the line for that between them, so that a crowd does not hold up the peers. So have relayers, and strangers.
	clients, relayers, strangers *turns.Line
	recalls                      sync.Map // of *mempool.Recall, by connection

	mu sync.Mutex
	// ahead has the sizes of those that have taken the protocol's reserve.
	ahead      map[cmttypes.TxKey]int64
	aheadBytes int64
}

// New also returns the application as CometBFT is to call it. built is the same application, as the SDK has built it.
func New(built any, app abci.Application, config Config) (*Backend, abci.Application) {
	b := &Backend{
		config: config, limits: *config.Mempool, ahead: map[cmttypes.TxKey]int64{},
		order: turns.NewLine(1), clients: turns.NewLine(1), relayers: turns.NewLine(1), strangers: turns.NewLine(1),
	}
	reserve := b.reserve()
	config.Mempool.Size += reserve.count
	config.Mempool.MaxTxsBytes += reserve.bytes
	config.Mempool.KeepInvalidTxsInCache = false // what is refused now may be sent again, and must then be checked again
	b.app = &checkedApp{Application: app, built: built, claims: config.Claims, budget: config.Budget}
	b.lane = ready.NewLane(b.app)
	return b, b.lane
}

// Connect comes once CometBFT is built, and before it starts.
func (b *Backend) Connect(cmt *comet.Node, states comet.StateStore) error {
	b.peers, b.state = cmt.Switch(), states.Load
	return b.connect(cmt.Mempool().(*cmtmempool.CListMempool), cmt.MempoolReactor().(*cmtmempool.Reactor), cmt.ProxyApp().Mempool())
}

func (b *Backend) connect(list *cmtmempool.CListMempool, gossip *cmtmempool.Reactor, app proxy.AppConnMempool) (err error) {
	b.CListMempool, b.reactor = list, reactor{heartbeat.NewReactor(gossip, b.lane, app), b}
	b.holds, err = comet.MempoolIndex(list)
	return err
}

// Admit is [mempool.Backend]'s.
func (b *Backend) Admit(ctx context.Context, offer mempool.Offer) error {
	switch {
	case !b.Open():
		return mempool.ErrClosed
	case b.holds(offer.Tx.Key()):
		return nil
	case !offer.Leftover && copies.IsPadded(offer.Tx): // which fast nodes would never propose
		return copies.ErrPadded
	}
	line := b.clients
	if b.goesAhead(offer.Tx) {
		line = b.relayers
	} else if len(offer.Tx) <= b.limits.MaxTxBytes && !types.IsHeartbeatTx(offer.Tx) && !b.hasRoom(offer.Tx) {
		return b.errFull()
	}
	leave, err := line.Enter(ctx, cmp.Or(offer.Since, time.Now()))
	if err != nil {
		return err
	}
	defer leave()
	return b.enter(offer.Tx, func() (err error) {
		var verdict *abci.ResponseCheckTx // an application in the same process gives it at once
		err = b.CheckTx(offer.Tx, func(res *abci.ResponseCheckTx) { verdict = res }, cmtmempool.TxInfo{})
		return b.refusalOf(offer.Tx, verdict, err)
	})
}

// enter calls check, which gives a transaction to CometBFT, in its turn and if there is room.
func (b *Backend) enter(tx cmttypes.Tx, check func() error) (err error) {
	defer b.config.Lock.Checking()()
	leave, _ := b.order.Enter(context.Background(), time.Now()) // which cannot end
	defer leave()
	ahead := b.goesAhead(tx)
	needsRoom := !ahead && !types.IsHeartbeatTx(tx) && len(tx) <= b.limits.MaxTxBytes
	if needsRoom && !b.hasRoom(tx) && !b.holds(tx.Key()) {
		return b.errFull()
	}
	defer func() {
		if failure := recover(); failure != nil { // as CometBFT does if CheckTx returns an error
			err = fmt.Errorf("%w: %v", errCheckFailed, failure)
		}
	}()
	if err = check(); err == nil && ahead {
		b.noteAhead(tx)
	}
	return err
}

var errCheckFailed = errors.New("the application's CheckTx has failed")

func (b *Backend) errFull() error {
	return fmt.Errorf("%w: it has %d transactions of %d, and %d bytes of %d", mempool.ErrFull, b.Size(), b.limits.Size, b.SizeBytes(), b.limits.MaxTxsBytes)
}

// refusalOf returns nil if a transaction waits.
func (b *Backend) refusalOf(tx cmttypes.Tx, verdict *abci.ResponseCheckTx, err error) error {
	switch {
	case b.holds(tx.Key()):
		return nil
	case errors.Is(err, cmtmempool.ErrTxInCache):
		return mempool.ErrSeen
	case errors.As(err, new(cmtmempool.ErrTxTooLarge)), cmtmempool.IsPreCheckError(err):
		return fmt.Errorf("%w: it has %d bytes", mempool.ErrTooLarge, len(tx))
	case errors.As(err, new(cmtmempool.ErrMempoolIsFull)), errors.Is(err, cmtmempool.ErrRecheckFull):
		return b.errFull()
	case err != nil:
		return err
	case verdict.Codespace == sdkerrors.RootCodespace && verdict.Code == sdkerrors.ErrMempoolIsFull.ABCICode():
		return fmt.Errorf("%w: the application's own takes no more for now", mempool.ErrFull)
	case verdict.IsErr():
		return mempool.Refusal{ResponseCheckTx: verdict}
	default: // it asks for more gas than a block has, or a block has taken it just now
		return mempool.ErrSeen
	}
}

func (b *Backend) noteAhead(tx cmttypes.Tx) {
	key := tx.Key()
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ahead[key] == 0 && b.holds(key) {
		b.ahead[key], b.aheadBytes = int64(len(tx)), b.aheadBytes+int64(len(tx))
	}
}

// forget is for what has left.
func (b *Backend) forget() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for key, bytes := range b.ahead {
		if !b.holds(key) {
			delete(b.ahead, key)
			b.aheadBytes -= bytes
		}
	}
}

// Holds is [mempool.Backend]'s.
func (b *Backend) Holds(key cmttypes.TxKey) bool { return b.holds(key) }

// Check says what the application would of a new transaction, and keeps nothing.
func (b *Backend) Check(tx cmttypes.Tx) error {
	leave, _ := b.clients.Enter(context.Background(), time.Now()) // which cannot end
	defer leave()
	defer b.config.Lock.Check()()
	verdict, err := b.app.ask(tx)
	if err == nil && verdict.IsErr() {
		return mempool.Refusal{ResponseCheckTx: verdict}
	}
	return err
}

// Open is false until a block is committed: till then the SDK has no more of a header than a height and a time.
func (b *Backend) Open() bool { return !b.config.Tip.Last().Committed.IsZero() }

// Reactor takes the place of CometBFT's.
func (b *Backend) Reactor() p2p.Reactor { return b.reactor }

// SubmitHeartbeat waits in no line, and needs no room.
func (b *Backend) SubmitHeartbeat(tx []byte) error { return b.reactor.Submit(tx) }

// StandBy changes nothing in CometBFT's gossip.
func (*Backend) StandBy(bool) {}
