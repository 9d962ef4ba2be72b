package backends

import (
	"context"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/mempool/appside"
	"example.org/changeover/node/internal/mempool/budget"
	"example.org/changeover/node/internal/tip"
)

// appSideMempool returns nil unless the application handles ReapTxs. If it does, it cannot do with any other, whatever config.toml says.
func appSideMempool(h *home.Home, chain *tip.Tip, config *cmtconfig.Config, built servertypes.Application, called abci.Application, blocks *budget.Budget) *Mempool {
	reap, every := comet.Reaper(built, config.Mempool)
	base, ok := built.(appside.Base)
	if reap == nil || !ok {
		return nil
	}
	h.Log.Info("Using the application's mempool, with a copy in CometBFT's")
	config.Mempool.Type, config.Mempool.Recheck, config.Mempool.KeepInvalidTxsInCache = cmtconfig.MempoolTypeFlood, true, false
	app := &appside.App{Application: called, Base: base, Reap: reap, Every: every}
	m := stockMempool(h, chain, config, built, app, blocks)
	connect := m.connect
	m.connect = func(cmt *comet.Node, env *rpccore.Environment) (Backend, error) {
		backend, err := connect(cmt, env)
		return withCopies{backend, app}, err
	}
	return m
}

type withCopies struct {
	Backend
	app *appside.App
}

func (w withCopies) Run(ctx context.Context) {
	var copying sync.WaitGroup
	defer copying.Wait()
	copying.Go(func() { w.app.Copy(ctx, w.Backend) })
	w.Backend.Run(ctx)
}
