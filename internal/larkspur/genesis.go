package larkspur

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"

	dbm "github.com/cosmos/cosmos-db"

	"cosmossdk.io/log"

	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/codec"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	minttypes "github.com/cosmos/cosmos-sdk/x/mint/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	clientv2 "github.com/cosmos/ibc-go/v10/modules/core/02-client/v2/types"
	ibcexported "github.com/cosmos/ibc-go/v10/modules/core/exported"
	ibctypes "github.com/cosmos/ibc-go/v10/modules/core/types"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// DefaultGenesis returns every module's default section of app_state, in ulark.
func DefaultGenesis() map[string]json.RawMessage {
	return Plain.Basics().DefaultGenesis(Encoding().Codec)
}

// Basics returns the modules' stateless halves, whose default genesis is in ulark.
func (v *Variant) Basics() module.BasicManager {
	basics := maps.Clone(v.blueprint().Basics)
	for _, name := range []string{stakingtypes.ModuleName, minttypes.ModuleName, govtypes.ModuleName} {
		basics[name] = inUlark{basics[name], basics[name].(module.HasGenesisBasics)}
	}
	return basics
}

// inUlark spares us from changing sdk.DefaultBondDenom, a global that would
// also change for any other chain's code in the same process.
type inUlark struct {
	module.AppModuleBasic
	module.HasGenesisBasics
}

func (m inUlark) DefaultGenesis(cdc codec.JSONCodec) json.RawMessage {
	stock := m.HasGenesisBasics.DefaultGenesis(cdc)
	return bytes.ReplaceAll(stock, []byte(strconv.Quote(sdk.DefaultBondDenom)), []byte(strconv.Quote(Denom)))
}

func (app *App) initChain(ctx sdk.Context, req *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
	var genesis map[string]json.RawMessage
	if err := json.Unmarshal(req.AppStateBytes, &genesis); err != nil {
		return nil, fmt.Errorf("app_state: %w", err)
	}
	if err := app.UpgradeKeeper.SetModuleVersionMap(ctx, app.Modules.GetVersionMap()); err != nil {
		return nil, err
	}
	return app.Modules.InitGenesis(ctx, app.Codec, genesis)
}

// Export returns the state at a height (-1 for the latest) as the genesis of a
// chain that starts at the next one. With no modules named, all are exported.
func (v *Variant) Export(logger log.Logger, db dbm.DB, options servertypes.AppOptions, height int64, modules []string) (servertypes.ExportedApp, error) {
	var exported servertypes.ExportedApp
	app, err := v.wire(logger, db, options, baseapp.SetIAVLDisableFastNode(true)) // or it would first build the index
	if err != nil {
		return exported, err
	}
	if height == -1 {
		err = app.Changeover.Load()
	} else {
		err = app.Changeover.LoadHeight(height)
	}
	if err != nil {
		return exported, err
	}
	ctx := app.NewContextLegacy(true, cmtproto.Header{Height: app.LastBlockHeight()})
	genesis, err := app.Modules.ExportGenesisForModules(ctx, app.Codec, modules)
	if err != nil {
		return exported, err
	}
	if section, found := genesis[ibcexported.ModuleName]; found {
		genesis[ibcexported.ModuleName] = withoutNamesakes(app.Codec, section)
	}
	if exported.AppState, err = json.MarshalIndent(genesis, "", "  "); err != nil {
		return exported, err
	}
	exported.Height = app.LastBlockHeight() + 1
	exported.ConsensusParams = app.GetConsensusParams(ctx)
	exported.Validators, err = app.Changeover.GenesisValidators(ctx)
	return exported, err
}

// withoutNamesakes leaves out the v2 counterparties whose id is their client's own. Anyone can register one, and ibc-go then refuses
// its own export. Nothing is lost: it also exports each among the client's metadata, and restores it from there.
func withoutNamesakes(cdc codec.Codec, section json.RawMessage) json.RawMessage {
	var state ibctypes.GenesisState
	cdc.MustUnmarshalJSON(section, &state)
	infos := &state.ClientV2Genesis.CounterpartyInfos
	*infos = slices.DeleteFunc(*infos, func(info clientv2.GenesisCounterpartyInfo) bool {
		return info.ClientId == info.CounterpartyInfo.ClientId
	})
	return cdc.MustMarshalJSON(&state)
}
