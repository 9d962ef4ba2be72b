package wiring

import (
	"encoding/json"
	"errors"
	"fmt"

	"cosmossdk.io/core/appmodule"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"

	"example.org/changeover/x/changeover"
	"example.org/changeover/x/changeover/internal/voters"
	"example.org/changeover/x/changeover/types"
)

var errNotLoaded = wrong(errors.New("the application loads its state itself: call Changeover.Load instead"))

// turns runs the other modules from within this one's turns, so that it alone speaks to CometBFT of validators, and
// each voter sees only what its source shows it. The others bond and unbond as ever, and the application's blockers stay its own.
type turns struct{ *Changeover }

func (c *Changeover) module() changeover.AppModule {
	return changeover.AppModule{Keeper: c.keeper, Turns: turns{c}}
}

// InitGenesis has the manager's first turn, in which it mutes the others. The last turn undoes that, and is the module's real one.
// They cannot be run from here, since a module is given only its own section of the file.
func (t turns) InitGenesis(ctx sdk.Context, cdc codec.JSONCodec, raw json.RawMessage) []abci.ValidatorUpdate {
	if !t.wired {
		panic(errNotLoaded)
	}
	plain, manager, own := changeover.AppModule{Keeper: t.keeper}, t.cfg.Modules, t.cfg.Modules.Modules
	if ctx.ExecMode() == sdk.ExecModeFinalize { // an upgrade, which gives it one turn
		return plain.InitGenesis(ctx, cdc, raw)
	}
	manager.Modules = standIns(t.Changeover, func(name string, m module.HasABCIGenesis) any { return mutedGenesis{m, name, &t.dropped} })
	manager.Modules[types.ModuleName] = lastInGenesis{plain, func() { manager.Modules = own }}
	return nil
}

type lastInGenesis struct {
	changeover.AppModule
	unmute func()
}

func (l lastInGenesis) InitGenesis(ctx sdk.Context, cdc codec.JSONCodec, raw json.RawMessage) []abci.ValidatorUpdate {
	l.unmute()
	return l.AppModule.InitGenesis(ctx, cdc, raw)
}

func (t turns) BeginBlock(ctx sdk.Context) error {
	if err := t.checkBegun(ctx); err != nil {
		return err
	}
	if err := t.showStoresToBlockSTM(); err != nil {
		return wrong(err)
	}
	if err := t.begin(ctx); err != nil {
		return err
	}
	if err := t.keeper.NoteIncome(ctx); err != nil {
		return err
	}
	return t.settleTxRules(ctx) // after the module's own turn, which migrates its state
}

func (t turns) checkBegun(ctx sdk.Context) error {
	if !t.wired {
		return errNotLoaded
	}
	if begun, err := t.keeper.HasGenesis(ctx.WithGasMeter(storetypes.NewInfiniteGasMeter())); begun || err != nil {
		return err
	}
	return fmt.Errorf("the module has no state, so the genesis file has no section %q, or the upgrade did not call RunMigrations: "+
		"copy the section from the default genesis, and give init the application's own basic manager", types.ModuleName)
}

func (t turns) begin(ctx sdk.Context) error {
	if t.beginners == nil {
		return t.keeper.BeginBlock(ctx)
	}
	manager, err := t.managerOf(ctx, standIns(t.Changeover, func(name string, m appmodule.HasBeginBlocker) any {
		if voter, votes := t.voters[name]; votes {
			return voter
		}
		return m
	}))
	if err != nil {
		return err
	}
	begun, err := manager.BeginBlock(voters.Begin(ctx))
	emit(ctx, begun.Events)
	return err
}

func (t turns) EndBlock(ctx sdk.Context) ([]abci.ValidatorUpdate, error) {
	if !t.wired {
		return nil, errNotLoaded
	}
	if err := t.blockSTM.check(); err != nil {
		return nil, wrong(err)
	}
	manager, err := t.managerOf(ctx, standIns(t.Changeover, func(name string, m module.HasABCIEndBlock) any { return mutedEndBlock{m, name, &t.dropped} }))
	if err != nil {
		return nil, err
	}
	if err := t.keeper.PayOverlap(ctx); err != nil {
		return nil, err
	}
	ended, err := manager.EndBlock(watchTallies(ctx))
	if emit(ctx, ended.Events); err != nil {
		return nil, err
	}
	return ended.ValidatorUpdates, t.keeper.NoteIncome(ctx)
}

// managerOf is a copy of the application's, with the whole orders. It leaves out the modules that have retired, and passes over their names.
func (t turns) managerOf(ctx sdk.Context, modules map[string]any) (*module.Manager, error) {
	for _, m := range t.modules {
		retired, err := m.source.Retired(ctx)
		if err != nil {
			return nil, err
		}
		if retired {
			delete(modules, m.Name)
		}
	}
	manager := *t.cfg.Modules
	manager.Modules, manager.OrderBeginBlockers, manager.OrderEndBlockers = modules, t.beginners, t.enders
	return &manager, nil
}

func emit(ctx sdk.Context, events []abci.Event) {
	for _, event := range events {
		ctx.EventManager().EmitEvent(sdk.Event(event))
	}
}
