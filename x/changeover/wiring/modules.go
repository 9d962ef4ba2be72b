package wiring

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	evidencetypes "cosmossdk.io/x/evidence/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/wired"
	"example.org/changeover/x/changeover/types"
)

// handlesLastCommit reports whether a stock module begins each block by paying or
// punishing signers. Those take every signer to be in staking, and fail the
// block on one that is not, so x/changeover calls them when that is true.
func handlesLastCommit(name string) bool {
	return name == distrtypes.ModuleName || name == slashingtypes.ModuleName || name == evidencetypes.ModuleName
}

// takeTurns puts the added modules where they must be, wherever the application has listed them, or if it has not.
func (c *Changeover) takeTurns() {
	m := c.cfg.Modules
	begin := without(m.OrderBeginBlockers, c.added)
	begin[slices.Index(begin, distrtypes.ModuleName)] = types.ModuleName // what fills the fee collector, or takes its cut, comes before that
	m.OrderBeginBlockers = slices.DeleteFunc(begin, handlesLastCommit)
	m.OrderEndBlockers = append(without(m.OrderEndBlockers, c.added), types.ModuleName)
	c.comeLastInGenesis()
}

// comeLastInGenesis is apart from the turns in a block, since an application exports without being loaded.
func (c *Changeover) comeLastInGenesis() {
	m := c.cfg.Modules
	last := append(without(c.added, []string{types.ModuleName}), types.ModuleName)
	for _, order := range []*[]string{&m.OrderInitGenesis, &m.OrderExportGenesis, &m.OrderMigrations} {
		if *order != nil {
			*order = append(without(*order, last), last...)
		}
	}
}

// without copies, since a manager's orders often share one array.
func without(order, names []string) []string {
	return slices.DeleteFunc(slices.Clone(order), func(name string) bool { return slices.Contains(names, name) })
}

// muteOthers makes x/changeover the one module that speaks to CometBFT of validators. The others bond and unbond as ever.
func (c *Changeover) muteOthers(own cosmos.Handlers) {
	manager := c.cfg.Modules
	c.cfg.App.SetInitChainer(func(ctx sdk.Context, req *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
		defer standIn(manager, func(m module.HasABCIGenesis) any { return mutedGenesis{m, &c.dropped} })()
		res, err := own.InitChain(ctx, req)
		if err != nil && lacksSection(req.AppStateBytes) { // the SDK skips the module, and then blames the stake
			err = fmt.Errorf("the genesis file has no section %q, so no module returned validators: "+
				"copy it from the default genesis, and give init the application's own basic manager (%w)", types.ModuleName, err)
		}
		return res, err
	})
	c.cfg.App.SetEndBlocker(func(ctx sdk.Context) (sdk.EndBlock, error) {
		defer standIn(manager, func(m module.HasABCIEndBlock) any { return mutedEndBlock{m, &c.dropped} })()
		return own.EndBlock(ctx)
	})
}

func lacksSection(appState []byte) bool {
	var sections map[string]json.RawMessage
	return json.Unmarshal(appState, &sections) == nil && sections[types.ModuleName] == nil
}

// standIn replaces the modules of one type until restore is called. It is not for good,
// because a wrapper would hide whatever else a chain's own module can do.
func standIn[M any](manager *module.Manager, wrap func(M) any) (restore func()) {
	modules := manager.Modules
	manager.Modules = maps.Clone(modules)
	for name, m := range modules {
		if m, ok := m.(M); ok && name != types.ModuleName {
			manager.Modules[name] = wrap(m)
		}
	}
	return func() { manager.Modules = modules }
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
	dropped *wired.Dropped
}

func (m mutedGenesis) ConsensusVersion() uint64 { return versionOf(m.HasABCIGenesis) }

func (m mutedGenesis) InitGenesis(ctx sdk.Context, cdc codec.JSONCodec, raw json.RawMessage) []abci.ValidatorUpdate {
	m.dropped.Show(m.HasABCIGenesis.InitGenesis(ctx, cdc, raw))
	return nil
}

type mutedEndBlock struct {
	module.HasABCIEndBlock
	dropped *wired.Dropped
}

func (m mutedEndBlock) ConsensusVersion() uint64 { return versionOf(m.HasABCIEndBlock) }

func (m mutedEndBlock) EndBlock(ctx context.Context) ([]abci.ValidatorUpdate, error) {
	updates, err := m.HasABCIEndBlock.EndBlock(ctx)
	m.dropped.Show(updates)
	return nil, err
}
