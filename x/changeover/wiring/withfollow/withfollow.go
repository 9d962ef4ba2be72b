// Package withfollow lets a plan follow the validators of any chain of which this one has a light client.
// It needs no store, account or IBC route of its own. See docs/guides/follow.md.
package withfollow

import (
	"errors"

	"github.com/cosmos/cosmos-sdk/runtime"
	"github.com/cosmos/cosmos-sdk/types/module"
	ibckeeper "github.com/cosmos/ibc-go/v10/modules/core/keeper"

	"example.org/changeover/x/changeover/internal/source/follow"
	"example.org/changeover/x/changeover/types"
	"example.org/changeover/x/changeover/wiring"
)

// Source goes in [wiring.Config.Sources].
func Source(ibc *ibckeeper.Keeper) wiring.Extension { return extension{ibc} }

// Module is the one that [Source] adds, without its keeper. It is for a command line
// that takes its codec and its default genesis from depinject, and builds no application.
func Module() module.AppModuleBasic { return follow.AppModule{} }

type extension struct{ ibc *ibckeeper.Keeper }

func (extension) Stores() []string { return nil }

func (e extension) Check(wiring.Config) error {
	if e.ibc == nil {
		return errors.New("withfollow.Source was given no IBC keeper: call it once the application has made that")
	}
	return nil
}

func (e extension) Install(cfg wiring.Config, c *wiring.Changeover) types.SourceKind {
	keeper := follow.New(follow.Config{
		Codec: cfg.Codec, Store: runtime.NewKVStoreService(cfg.Keys[types.StoreKey]), Clients: e.ibc.ClientKeeper, Payroll: c.Payroll(),
	})
	c.Add(follow.AppModule{Keeper: keeper})
	return keeper
}
