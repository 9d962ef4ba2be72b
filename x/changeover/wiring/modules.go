package wiring

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/cosmos/cosmos-sdk/types/module"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/internal/module/wired"
	"example.org/changeover/x/changeover"
	"example.org/changeover/x/changeover/types"
)

// comeLastInGenesis is apart from the turns in a block, since an application exports without being loaded.
// The module has the first turn of InitGenesis too: see [turns.InitGenesis].
func (c *Changeover) comeLastInGenesis() {
	m := c.cfg.Modules
	last := append(without(c.added, []string{types.ModuleName}), types.ModuleName)
	for _, order := range []*[]string{&m.OrderInitGenesis, &m.OrderExportGenesis, &m.OrderMigrations} {
		if *order != nil {
			*order = append(without(*order, last), last...)
		}
	}
	if m.OrderInitGenesis != nil {
		m.OrderInitGenesis = slices.Insert(m.OrderInitGenesis, 0, types.ModuleName)
	}
}

// without copies, since a manager's orders often share one array.
func without(order, names []string) []string {
	return slices.DeleteFunc(slices.Clone(order), func(name string) bool { return slices.Contains(names, name) })
}

// standIns replaces the modules of one type, and gives x/changeover as its plain self. They are only for one turn,
// because a wrapper would hide whatever else a chain's own module can do.
func standIns[M any](c *Changeover, wrap func(name string, m M) any) map[string]any {
	modules := maps.Clone(c.cfg.Modules.Modules)
	for name, m := range modules {
		if m, ok := m.(M); ok {
			modules[name] = wrap(name, m)
		}
	}
	modules[types.ModuleName] = changeover.AppModule{Keeper: c.keeper}
	return modules
}

// versionOf lets a stand-in answer for its module. An InitChainer stores every module's version, for the next upgrade to start from.
func versionOf(m any) uint64 {
	if versioned, ok := m.(module.HasConsensusVersion); ok {
		return versioned.ConsensusVersion()
	}
	return 0
}

type mutedGenesis struct {
	module.HasABCIGenesis
	name    string
	dropped *wired.Dropped
}

func (m mutedGenesis) ConsensusVersion() uint64 { return versionOf(m.HasABCIGenesis) }

func (m mutedGenesis) InitGenesis(ctx sdk.Context, cdc codec.JSONCodec, raw json.RawMessage) []abci.ValidatorUpdate {
	m.dropped.Show(m.name, m.HasABCIGenesis.InitGenesis(ctx, cdc, raw))
	return nil
}

type mutedEndBlock struct {
	module.HasABCIEndBlock
	name    string
	dropped *wired.Dropped
}

func (m mutedEndBlock) ConsensusVersion() uint64 { return versionOf(m.HasABCIEndBlock) }

// EndBlock puts staking's off while a pool lacks the coins to move a validator's stake, as after a change of bond_denom.
// That would fail the block, even where others sign, and only a chain that runs can mend it.
func (m mutedEndBlock) EndBlock(goCtx context.Context) ([]abci.ValidatorUpdate, error) {
	ctx, keep := sdk.UnwrapSDKContext(goCtx), func() {}
	if m.name == stakingtypes.ModuleName {
		ctx, keep = ctx.CacheContext()
	}
	updates, err := m.HasABCIEndBlock.EndBlock(ctx)
	if m.name == stakingtypes.ModuleName && errors.Is(err, sdkerrors.ErrInsufficientFunds) {
		ctx.Logger().Error("staking bonds and unbonds nobody while its pool is short: set bond_denom back, or fund the pool in an upgrade",
			"module", "x/"+types.ModuleName, "err", err)
		return nil, nil
	}
	keep()
	m.dropped.Show(m.name, updates)
	return nil, err
}
