package ibcclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	lru "github.com/hashicorp/golang-lru/v2"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/pace"
	"example.org/changeover/internal/wait"
)

const (
	pollInterval = 100 * time.Millisecond
	staleAfter   = 5 * time.Second // with no new block for this long, ask another endpoint
	cachedSets   = 64
)

// Chain is one chain, reached through any of several untrusted RPC endpoints. It is safe for
// concurrent use, and is a gRPC connection: pass it to any module's NewQueryClient.
type Chain struct {
	// NoLandmarks, if set before any use, has it do without the headers that the module keeps, as other people's relayers must.
	NoLandmarks bool

	id        string
	endpoints []*endpoint
	preferred atomic.Uint32
	sets      *lru.Cache[string, *cmttypes.ValidatorSet] // by hash

	poll struct { // shared by all who wait for a block
		sync.Mutex
		height          int64
		asked, advanced time.Time
	}
}

// Dial prepares to reach the chain at the given endpoints, each a URL or a host:port. It does no I/O.
func Dial(chainID string, endpoints ...string) (*Chain, error) {
	if len(endpoints) == 0 {
		return nil, fmt.Errorf("%s: no RPC endpoint", chainID)
	}
	sets, err := lru.New[string, *cmttypes.ValidatorSet](cachedSets)
	if err != nil {
		return nil, err
	}
	chain := &Chain{id: chainID, sets: sets}
	names := admit.Names(endpoints)
	for i, address := range endpoints {
		rpc, badRPC := admit.Dial(address)
		plain, badPlain := admit.DialPlain(address)
		if err := cmp.Or(badRPC, badPlain); err != nil {
			return nil, fmt.Errorf("%s: endpoint %d: %w", chainID, i+1, err)
		}
		chain.endpoints = append(chain.endpoints, &endpoint{name: names[i], rpc: rpc, plain: plain, index: uint32(i)})
	}
	return chain, nil
}

// Apart is the same chain with a preferred endpoint of its own. What either finds out about an endpoint holds for both.
func (c *Chain) Apart() *Chain { return &Chain{id: c.id, endpoints: c.endpoints, sets: c.sets} }

// ID is the chain's identifier.
func (c *Chain) ID() string { return c.id }

// IBCHeight is a block height as IBC writes it, with the chain's revision.
func (c *Chain) IBCHeight(height int64) clienttypes.Height {
	return clienttypes.NewHeight(clienttypes.ParseChainID(c.id), uint64(height))
}

// Latest is the newest header, on an endpoint's word alone. [Chain.Tip] checks signatures.
func (c *Chain) Latest(ctx context.Context) (*cmttypes.Header, error) { return c.LatestFrom(ctx, 0) }

// LatestFrom is [Chain.Latest] of an endpoint that has reached a height.
func (c *Chain) LatestFrom(ctx context.Context, height int64) (*cmttypes.Header, error) {
	// Not /status, which rebuilds the validator set's priorities on every call.
	return callEndpoints(ctx, c, func(ctx context.Context, e *endpoint) (*cmttypes.Header, error) {
		result, err := e.rpc.Header(ctx, nil)
		switch {
		case err != nil:
			return nil, err
		case result.Header.ChainID != c.id:
			return nil, fmt.Errorf("the endpoint serves %q", result.Header.ChainID)
		case result.Header.Height < height:
			return nil, fmt.Errorf("the endpoint is at height %d, and the chain has reached %d", result.Header.Height, height)
		}
		e.latest.Store(&heardHeader{result.Header, time.Now()})
		return result.Header, nil
	})
}

type heardHeader struct {
	header *cmttypes.Header
	at     time.Time
}

// Recent is [Chain.Latest], unless the endpoint that would be asked first has given that to any caller so lately. Don't modify the result.
func (c *Chain) Recent(ctx context.Context, within time.Duration) (*cmttypes.Header, error) {
	if heard := c.toAsk(ctx)[0].latest.Load(); heard != nil && time.Since(heard.at) < within {
		return heard.header, nil
	}
	return c.Latest(ctx)
}

// Height is the height of [Chain.Latest].
func (c *Chain) Height(ctx context.Context) (int64, error) {
	header, err := c.Latest(ctx)
	if err != nil {
		return 0, err
	}
	return header.Height, nil
}

// WaitFor blocks until the chain has reached height, and returns the height it saw. It outlasts
// failing endpoints: only ctx ends it early.
func (c *Chain) WaitFor(ctx context.Context, height int64) (int64, error) {
	for {
		seen, err := c.polledHeight(ctx)
		if err == nil && seen >= height {
			return seen, nil
		}
		if stop := wait.For(ctx, pollInterval/2); stop != nil {
			return 0, fmt.Errorf("waiting for %s to reach height %d: %w", c.id, height, errors.Join(stop, err))
		}
	}
}

func (c *Chain) polledHeight(ctx context.Context) (int64, error) {
	c.poll.Lock()
	if time.Since(c.poll.asked) < pollInterval {
		defer c.poll.Unlock()
		return c.poll.height, nil
	}
	c.poll.asked = time.Now()
	c.poll.Unlock()

	height, err := c.Height(pace.As(c.outOfTurns(ctx), pace.Polling)) // all who wait share the answer
	if err != nil {
		return 0, err
	}

	c.poll.Lock()
	defer c.poll.Unlock()
	if height > c.poll.height {
		c.poll.advanced = time.Now()
	} else if time.Since(c.poll.advanced) > staleAfter {
		c.poll.advanced = time.Now()
		c.Rotate()
	}
	c.poll.height = height
	return height, nil
}
