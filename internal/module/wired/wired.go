// Package wired lets the node and the conformance test see the codec, modules and handlers of any application that package wiring has loaded.
package wired

import (
	"sync/atomic"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/mempool"
	"github.com/cosmos/cosmos-sdk/types/module"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
)

// Parts are what the SDK's interface to an application does not show.
type Parts struct {
	App      *baseapp.BaseApp
	Accounts *authkeeper.AccountKeeper
	Codec    codec.Codec
	Modules  *module.Manager
	Basics   module.BasicManager
	// Authority may plan a changeover.
	Authority string

	// Ante and PreBlocker are the application's own, before wiring wrapped them.
	Ante       sdk.AnteHandler
	PreBlocker sdk.PreBlocker

	Post           sdk.PostHandler // as BaseApp runs it; nil if there is none
	HandlesCheckTx bool            // it has a CheckTxHandler
	Mempool        mempool.Mempool // its own, before wiring wrapped it
	// AnteJudgesProposals is set once its ProcessProposal has been seen to run the ante handler.
	AnteJudgesProposals bool

	// NodeCarries is set by a node that carries heartbeats beside the application's own mempool, which wiring otherwise does.
	NodeCarries *atomic.Bool

	Dropped   *Dropped
	VoterKeys *VoterKeys
	// Staked says that staking is a source. Currents has the set of each other module that is one, and Incumbent names any that the chain starts on.
	Staked    bool
	Currents  map[string]func(sdk.Context) ([]abci.ValidatorUpdate, error)
	Incumbent string
}

// VoterKeys says what the application does with the module's ValidatorStore.
type VoterKeys struct {
	Given    atomic.Bool // it has asked for one
	Used     atomic.Bool // and has looked a key up in it
	Needless atomic.Bool // it is known to extend no votes
}

// Dropped is shown the validator updates of other modules than x/changeover, if someone has set it.
type Dropped func(module string, updates []abci.ValidatorUpdate)

// Show does nothing on a node.
func (d Dropped) Show(module string, updates []abci.ValidatorUpdate) {
	if d != nil {
		d(module, updates)
	}
}

// probe asks for the parts by way of the ante handler, the one thing that BaseApp both keeps and gives back.
// No decoder can make one.
type probe struct {
	sdk.Tx
	parts *Parts
}

// Answer returns an ante handler that also answers [Of].
func Answer(parts Parts, next sdk.AnteHandler) sdk.AnteHandler {
	var judges atomic.Bool
	return func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
		if p, probing := tx.(probe); probing {
			*p.parts = parts
			p.parts.AnteJudgesProposals = judges.Load()
			return ctx, nil
		}
		if ctx.ExecMode() == sdk.ExecModeProcessProposal {
			judges.Store(true)
		}
		return next(ctx, tx, simulate)
	}
}

// Of returns an application's parts, or false if it was not loaded by package wiring.
func Of(app any) (parts Parts, found bool) {
	defer func() { _ = recover() }() // another handler may make anything of an empty transaction
	if base, ok := app.(interface{ AnteHandler() sdk.AnteHandler }); ok {
		_, _ = base.AnteHandler()(sdk.Context{}, probe{parts: &parts}, false)
	}
	return parts, parts.Modules != nil
}
