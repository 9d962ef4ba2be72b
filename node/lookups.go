package node

import (
	"cmp"
	"context"

	rpccore "github.com/cometbft/cometbft/rpc/core"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.org/changeover/node/internal/api"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/txindex"
)

// plugInLookups gives the API the index, the archive and the retained history.
func (f *follower) plugInLookups(a *api.API) {
	a.Extend(api.Extension{
		Env:    f.finder.Serve,
		Params: f.shelf.ConsensusParams,
		Routes: func(routes *rpc.Routes, env *rpccore.Environment) {
			routes.Shortcuts = append(routes.Shortcuts, api.ShareReplies(f.events.Remembered(f.env.BlockStore), f.results, f.tip.Vouched))
			routes.Events, routes.AdmitSubscriber = &f.events.Feed, f.events.AdmitSubscriber
			api.ServeShelf(routes.Stock, env, f.shelf)
			api.ServeByHash(routes.Stock, env, f.tip, f.Genesis.InitialHeight, f.archive.HandoffHeader)
			f.serveSearches(routes, env)
		},
	})
	api.Intercept(a, api.GetTx, func(ctx context.Context, request *txtypes.GetTxRequest, next func(context.Context) (*txtypes.GetTxResponse, error)) (*txtypes.GetTxResponse, error) {
		if err := f.finder.MissingTx(ctx, request); err != nil {
			return nil, err
		}
		reply, err := next(ctx)
		if status.Code(err) == codes.NotFound {
			err = cmp.Or(f.finder.MissingTx(ctx, request), err)
		}
		return reply, err
	})
	api.Intercept(a, api.GetTxsEvent, func(ctx context.Context, request *txtypes.GetTxsEventRequest, _ func(context.Context) (*txtypes.GetTxsEventResponse, error)) (*txtypes.GetTxsEventResponse, error) {
		return txindex.SearchInProcess(ctx, f.finder, request.Query, func() (*txtypes.GetTxsEventResponse, bool, error) {
			reply, err := a.SearchTxs(ctx, request)
			return reply, reply.GetTotal() > 0, err
		})
	})
}

func (f *follower) serveSearches(routes *rpc.Routes, env *rpccore.Environment) {
	if f.archive != nil {
		answers := f.archive.Answers(env, f.finder)
		api.ServeArchive(routes.Stock, env, answers)
		routes.Lookups.TxSearch = answers.TxSearch
		return
	}
	searches := txindex.Routes{Searcher: f.finder, Blocks: env.BlockStore}
	api.ServeSearches(routes.Stock, searches)
	routes.Lookups.TxSearch = searches.TxSearch
}
