package ready

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	rpcclient "github.com/cometbft/cometbft/rpc/client"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
)

const (
	pollInterval = 100 * time.Millisecond
	// callTime bounds a call that has no context of its own. A node answers no query while it executes a block.
	callTime = 30 * time.Second
	// seenByAppMempool is how CometBFT 0.39 words ErrTxInCache with mempool.type = "app".
	seenByAppMempool = "tx already seen"
)

var errReplaced = errors.New("the node has started again with another key or chain: restart this program too")

// A Client is a node's RPC, over HTTP or within its process.
type Client = rpcclient.Client

// An rpcNode is a [Node] of which only CometBFT's RPC and the sign state's file are used.
type rpcNode struct {
	client    Client
	self      *coretypes.ResultStatus // as it was at the start
	keys      *KeyFiles               // nil with a remote signer
	log       Logger
	tolerance time.Duration

	replaced bool // only poll touches it

	mu     sync.Mutex
	tip    Tip
	next   chan struct{}
	blocks []*cmttypes.BlockMeta // the last, newest first, while the chain has a use for this node
}

func (n *rpcNode) height(ctx context.Context) (int64, error) {
	info, err := n.client.ABCIInfo(ctx)
	if err != nil {
		return 0, err
	}
	return info.Response.LastBlockHeight, nil
}

// follow keeps the tip up to date, until ctx ends.
func (n *rpcNode) follow(ctx context.Context) {
	for wait.Sleep(ctx, pollInterval) {
		n.poll(ctx)
	}
}

func (n *rpcNode) poll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	height, err := n.height(ctx)
	n.noteCall(err)
	doubt := err
	if err == nil && !n.Tip().Following { // status is slow, and a node that has caught up never says otherwise
		doubt = n.check(ctx)
	}
	if errors.Is(doubt, errReplaced) && !n.replaced {
		n.log.Error("This validator can send no heartbeats or notice", "err", doubt)
	}
	following := doubt == nil
	n.replaced = errors.Is(doubt, errReplaced)
	n.mu.Lock()
	defer n.mu.Unlock()
	if err != nil {
		height = n.tip.Height
	}
	if height == n.tip.Height && following == n.tip.Following {
		return
	}
	if height != n.tip.Height {
		n.tip.Height, n.tip.Committed = height, time.Now()
	}
	n.tip.Following = following
	close(n.next)
	n.next = make(chan struct{})
}

// noteCall learns of a restart by a refused connection. After any other failure the node may be the same process.
func (n *rpcNode) noteCall(failure error) {
	if n.keys != nil {
		n.keys.noteNode(!errors.Is(failure, syscall.ECONNREFUSED) && !errors.Is(failure, fs.ErrNotExist))
	}
}

// check returns nil if the node has caught up, and is still the one that was there at the start.
func (n *rpcNode) check(ctx context.Context) error {
	switch now, err := n.client.Status(ctx); {
	case err != nil:
		return err
	case now.SyncInfo.CatchingUp:
		return ErrBehind
	case now.NodeInfo.ID() != n.self.NodeInfo.ID() || now.NodeInfo.Network != n.self.NodeInfo.Network || !bytes.Equal(now.ValidatorInfo.Address, n.self.ValidatorInfo.Address):
		return errReplaced
	}
	return nil
}

// sample reads the last blocks, for their pace and their traffic.
func (n *rpcNode) sample(height int64) {
	ctx, cancel := context.WithTimeout(context.Background(), callTime)
	defer cancel()
	if last, err := n.client.BlockchainInfo(ctx, max(1, height-SampledBlocks+1), height); err == nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.blocks, n.tip.Pace = last.BlockMetas, usualInterval(last.BlockMetas)
	}
}

func (n *rpcNode) Tip() Tip {
	n.mu.Lock()
	defer n.mu.Unlock()
	tip := n.tip
	tip.Overdue = time.Since(tip.Committed) > noticeTime+noticeBlocks*tip.Pace
	return tip
}

func (n *rpcNode) Next() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.next
}

func (n *rpcNode) Query(ctx context.Context, request *abci.RequestQuery) (*abci.ResponseQuery, error) {
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	reply, err := n.client.ABCIQuery(ctx, request.Path, request.Data)
	if err != nil {
		return nil, err
	}
	return &reply.Response, nil
}

// AppHash reads the next header. The node executed that block too, which it does only if the header has the hash that it computed.
func (n *rpcNode) AppHash(height int64) []byte {
	ctx, cancel := context.WithTimeout(context.Background(), callTime)
	defer cancel()
	if executed, err := n.height(ctx); err != nil || executed <= height {
		return nil
	}
	reply, err := n.client.Header(ctx, new(height+1))
	if err != nil || reply.Header == nil {
		return nil
	}
	return reply.Header.AppHash
}

func (n *rpcNode) Unfit(status Status) error {
	if !status.Awaited {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), callTime)
	defer cancel()
	err := n.check(ctx)
	if n.keys != nil {
		err = errors.Join(err, n.keys.check(func() (int64, error) { return n.height(ctx) }))
	}
	if err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.blocks) < 2 {
		return ErrBehind
	}
	// A block bears the time of the commit before its own. This also stops a node that has fallen behind since it caught up.
	ahead := time.Since(n.blocks[0].Header.Time) - n.tip.Pace
	if err = CheckClock(ahead, n.tolerance, status.Returning); err != nil && ahead > 0 {
		return fmt.Errorf("either the node has fallen behind the chain, or %w", err)
	}
	return err
}

// Rival is nil: CometBFT cannot tell.
func (*rpcNode) Rival() error { return nil }

func (n *rpcNode) Backlog() bool {
	ctx, cancel := context.WithTimeout(context.Background(), callTime)
	defer cancel()
	waiting, err := n.client.NumUnconfirmedTxs(ctx)
	n.mu.Lock()
	defer n.mu.Unlock()
	return err == nil && TrafficOf(n.blocks).FallsShortOf(waiting.Total)
}

func (n *rpcNode) Submit(tx []byte) error {
	ctx, cancel := context.WithTimeout(context.Background(), callTime)
	defer cancel()
	switch reply, err := n.client.BroadcastTxSync(ctx, tx); {
	case err != nil && (strings.Contains(err.Error(), mempool.ErrTxInCache.Error()) || strings.Contains(err.Error(), seenByAppMempool)): // over HTTP only its words are left
		return nil
	case err != nil:
		return err
	case reply.Code != abci.CodeTypeOK:
		return errorsmod.ABCIError(reply.Codespace, reply.Code, reply.Log)
	}
	return nil
}

// usualInterval is the median, since the last blocks may have met a stall.
func usualInterval(blocks []*cmttypes.BlockMeta) time.Duration {
	var intervals []time.Duration
	for i := 1; i < len(blocks); i++ {
		intervals = append(intervals, paceOf(blocks[i-1:i+1]))
	}
	if slices.Sort(intervals); len(intervals) == 0 {
		return 0
	}
	return intervals[(len(intervals)-1)/2]
}
