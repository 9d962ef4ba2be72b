package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/proxy"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/tip"
)

// longestHold is how long a request waits for a quorum to vouch for a block. That may take the next block, and Hermes waits 10 s.
const longestHold = 8 * time.Second

const txService, cometService = "/cosmos.tx.v1beta1.Service/", "/cosmos.base.tendermint.v1beta1.Service/"

// The methods that parts intercept.
const (
	BroadcastTx = txService + "BroadcastTx"
	Simulate    = txService + "Simulate"
	GetTx       = txService + "GetTx"
	GetTxsEvent = txService + "GetTxsEvent"
	ABCIQuery   = cometService + "ABCIQuery"
)

var (
	// timeless are the methods that say nothing of the latest state, or ask through the RPC and so meet its gates.
	timeless = []string{
		BroadcastTx, GetTx, GetTxsEvent, txService + "GetBlockWithTxs",
		cometService + "GetBlockByHeight", cometService + "GetValidatorSetByHeight", cometService + "GetSyncing", cometService + "GetNodeInfo",
		cometService + "GetBlockResults", // from SDK 0.54 on
	}
	// heightless are the services whose other methods answer from the latest state, whatever height is named.
	heightless = []string{txService, cometService}
)

// gate stands before every query, by any interface. It lets in at any time one for what is final, and one of a height that is vouched for.
// height is 0 for the latest state. answer is given the height to read, and its reply must be dropped if gate fails.
func (a *API) gate(ctx context.Context, method string, height int64, answer func(height int64) error) (err error) {
	switch {
	case slices.Contains(timeless, method):
		return answer(height)
	case simulates(method):
		return a.FromNewest(ctx, func() error { return answer(height) })
	case slices.ContainsFunc(heightless, func(service string) bool { return strings.HasPrefix(method, service) }), height < 0:
		if err := a.fresh(ctx).Require(tip.Current); err != nil {
			return err
		}
		return answer(height)
	case height == 0:
		now := a.fresh(ctx)
		if height, err = now.Latest(); err != nil {
			return err
		} else if height < a.home.Genesis.InitialHeight { // there is no state before the first block's
			height = now.Height
		}
	case height > a.tip.Last().Height:
		if err := a.settled(ctx).Reaches(height); err != nil {
			return err
		}
	}
	if err := a.holdIfBegun(ctx, height); err != nil {
		return err
	}
	failure := answer(height) // the SDK refuses a height that is still to come, unless that has come meanwhile
	return cmp.Or(a.holdIfBegun(ctx, height), failure)
}

// settled waits out a slow commit, while other clients' calls go on.
func (a *API) settled(ctx context.Context) tip.Snapshot { return a.tip.Settled(ctx, rpc.Aside) }

// fresh also waits for proof that the chain has not just gone on.
func (a *API) fresh(ctx context.Context) tip.Snapshot { return a.tip.Fresh(ctx, rpc.Aside) }

func (a *API) holdIfBegun(ctx context.Context, height int64) error {
	if height > a.tip.Begun() {
		return nil
	}
	return a.hold(ctx, height)
}

// hold returns once a block is vouched for. Other clients' calls go on meanwhile.
func (a *API) hold(ctx context.Context, height int64) error {
	if height <= a.tip.Vouched() {
		return nil
	}
	if now := a.tip.Now(); !now.Stuck() && !now.Halted {
		rpc.EndTurn(ctx)
		waiting, cancel := tip.Waiting(ctx, longestHold)
		defer cancel()
		if _ = a.tip.AwaitVouched(waiting, height); !rpc.ResumeTurn(ctx) {
			return context.Canceled
		}
	}
	if vouched := a.tip.Vouched(); height > vouched {
		return fmt.Errorf("%w: this node has yet to see a quorum sign what block %d came to; ask at height %d, or ask another node", tip.ErrCatchingUp, height, vouched)
	}
	return nil
}

// gatedQuery is the application as CometBFT's handlers reach it.
type gatedQuery struct {
	proxy.AppConnQuery
	api *API
}

func (g gatedQuery) Query(ctx context.Context, req *abci.RequestQuery) (res *abci.ResponseQuery, err error) {
	ctx = tip.Patient(ctx)
	err = g.api.gate(ctx, req.Path, req.Height, func(height int64) (err error) {
		pinned := *req
		pinned.Height = height
		res, err = g.api.polls.answer(&pinned, func() (*abci.ResponseQuery, error) { return g.api.overABCI(ctx, &pinned, g.ask) })
		return err
	})
	if err != nil {
		return nil, err
	}
	return res, nil
}

func (g gatedQuery) ask(ctx context.Context, req *abci.RequestQuery) (res *abci.ResponseQuery, err error) {
	err = asQuery(ctx, req.Path, func() (err error) {
		res, err = g.AppConnQuery.Query(ctx, req)
		return err
	})
	return res, err
}

// Info names the block that is vouched for, since Hermes goes on to ask at that height.
func (g gatedQuery) Info(ctx context.Context, req *abci.RequestInfo) (*abci.ResponseInfo, error) {
	res, err := g.AppConnQuery.Info(ctx, req)
	if vouched := g.api.tip.Vouched(); err == nil && res.LastBlockHeight > vouched {
		res.LastBlockHeight, res.LastBlockAppHash = vouched, nil
		if next := g.api.env.BlockStore.LoadBlockMeta(vouched + 1); next != nil {
			res.LastBlockAppHash = next.Header.AppHash
		}
	}
	return res, err
}

// gatedResults is CometBFT's store as its handlers reach it.
type gatedResults struct {
	comet.StateStore
	api *API
}

// LoadFinalizeBlockResponse gives none of a block that is still to be executed. Any that are stored are from before a rollback.
func (g gatedResults) LoadFinalizeBlockResponse(height int64) (*abci.ResponseFinalizeBlock, error) {
	switch err := g.api.hold(context.Background(), height); {
	case err == nil:
		return g.StateStore.LoadFinalizeBlockResponse(height)
	case height > g.api.tip.Last().Height:
		return nil, comet.ErrNoResults{Height: height}
	default:
		return nil, err
	}
}
