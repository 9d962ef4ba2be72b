package main

import (
	"context"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/server"

	"example.org/changeover/lab/bench/baseline/stock"
)

// A replica is the application on which the audit runs every block again. Like a node, it halts and is swapped.
type replica struct {
	abci.Application
	env     stock.Environment
	upgrade int64
}

func (s *script) newReplica(home, chainID string) (abci.Application, error) {
	r := &replica{upgrade: s.upgrade, env: stock.Environment{
		Log: log.NewNopLogger(), DB: dbm.NewMemDB(), Home: home, Filter: s.filter,
		Options: []func(*baseapp.BaseApp){baseapp.SetChainID(chainID)},
	}}
	if err := paste(home, s.genesis); err != nil {
		return nil, err
	}
	return r, r.open(stock.Sovereign)
}

func (r *replica) open(release stock.Release) error {
	app, err := release(r.env)
	r.Application = server.NewCometABCIWrapper(app)
	return err
}

func (r *replica) FinalizeBlock(ctx context.Context, block *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	results, err := r.Application.FinalizeBlock(ctx, block)
	if err == nil || block.Height != r.upgrade {
		return results, err
	}
	if err := r.open(stock.Consumer); err != nil {
		return nil, err
	}
	return r.Application.FinalizeBlock(ctx, block)
}
