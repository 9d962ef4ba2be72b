package gather

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cometbft/cometbft/p2p"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/ibcclient"
)

// ErrDisagree means that one of the chain's servers lies, or that the chain has forked.
var ErrDisagree = errors.New("the servers disagree")

// Recent is how old an anchor may be, unless the chain has stalled.
const Recent = 5 * time.Minute

// An Anchor is a recent block from which a new node can start.
type Anchor struct {
	Height int64
	Hash   []byte
	Time   time.Time
	// Witnesses counts the nodes that have vouched for it. One node under two addresses counts once.
	Witnesses int
}

// Anchor asks every one of the chain's servers for the same block. All must answer, or
// a liar would need only to silence the rest.
func (n Network) Anchor(ctx context.Context) (Anchor, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	anchor, witnesses := Anchor{Height: math.MaxInt64}, map[p2p.ID]bool{}
	var hindmost string
	var newest time.Time
	names := admit.Names(n.Servers)
	for i, server := range names {
		status, err := ask(ctx, server, n.Servers[i], func(ctx context.Context, rpc *rpchttp.HTTP) (*coretypes.ResultStatus, error) { return rpc.Status(ctx) })
		if err != nil {
			return Anchor{}, err
		}
		if status.NodeInfo.Network != n.Chain.ID() {
			return Anchor{}, fmt.Errorf("%w: %s is on %q, and not on %s", ErrDisagree, server, status.NodeInfo.Network, n.Chain.ID())
		}
		witnesses[status.NodeInfo.ID()] = true
		if status.SyncInfo.LatestBlockHeight < anchor.Height {
			anchor.Height, hindmost = status.SyncInfo.LatestBlockHeight, server
		}
		if status.SyncInfo.LatestBlockTime.After(newest) {
			newest = status.SyncInfo.LatestBlockTime
		}
	}
	for i, server := range names {
		answer, err := ask(ctx, server, n.Servers[i], func(ctx context.Context, rpc *rpchttp.HTTP) (*coretypes.ResultHeader, error) {
			return rpc.Header(ctx, &anchor.Height)
		})
		switch {
		case err != nil:
			return Anchor{}, err
		case answer.Header.Hash() == nil:
			return Anchor{}, fmt.Errorf("%s has no block %d", server, anchor.Height)
		case anchor.Hash != nil && !bytes.Equal(anchor.Hash, answer.Header.Hash()):
			return Anchor{}, fmt.Errorf("%w: %s has another block %d than %s", ErrDisagree, server, anchor.Height, names[0])
		}
		anchor.Hash, anchor.Time = answer.Header.Hash(), answer.Header.Time
	}
	if newest.Sub(anchor.Time) > Recent {
		return Anchor{}, fmt.Errorf("%s is far behind the others, at block %d", hindmost, anchor.Height)
	}
	anchor.Witnesses = len(witnesses)
	return anchor, nil
}

func ask[T any](ctx context.Context, server, address string, question func(context.Context, *rpchttp.HTTP) (T, error)) (answer T, _ error) {
	alone, err := ibcclient.Dial(server, address)
	if err == nil {
		answer, err = ibcclient.Call(ctx, alone, question)
	}
	if err != nil {
		return answer, fmt.Errorf("%s does not answer (%s)", server, Brief(err))
	}
	return answer, nil
}
