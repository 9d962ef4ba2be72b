package api

import (
	"context"
	"slices"
	"strings"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/proxy"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/tip"
)

// patience is how long a request is held for a block that the node has, and may not serve yet.
const patience = 3 * time.Second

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
	}
	// heightless are the services whose other methods answer from the latest state, whatever height is named.
	heightless = []string{txService, cometService, "/app/simulate", "app/simulate"}
)

// admit is the gate for every query, by any interface. It lets in at any time one of a height that the node has, and one for what is final.
func (a *API) admit(method string, height int64) error {
	in := func(service string) bool { return strings.HasPrefix(method, service) }
	if slices.Contains(timeless, method) || height > 0 && height <= a.tip.Last().Height && !slices.ContainsFunc(heightless, in) {
		return nil
	}
	return a.tip.Now().Require(tip.Current)
}

type gatedQuery struct {
	proxy.AppConnQuery
	api *API
}

func (g gatedQuery) Query(ctx context.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
	if err := g.api.admit(req.Path, req.Height); err != nil {
		return nil, err
	}
	return g.api.overABCI(ctx, req, func(ctx context.Context, req *abci.RequestQuery) (res *abci.ResponseQuery, err error) {
		asQuery(ctx, req.Path, func() { res, err = g.AppConnQuery.Query(ctx, req) })
		return res, err
	})
}

// gatedResults hides those of a block that is still to be executed. Any that are stored are from before a rollback, and may be wrong.
type gatedResults struct {
	comet.StateStore
	tip *tip.Tip
}

func (g gatedResults) LoadFinalizeBlockResponse(height int64) (*abci.ResponseFinalizeBlock, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if g.tip.AwaitVouched(ctx, height) != nil {
		return nil, comet.ErrNoResults{Height: height}
	}
	return g.StateStore.LoadFinalizeBlockResponse(height)
}
