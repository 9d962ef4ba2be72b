package wiring

import (
	"context"
	"encoding/json"
	"slices"

	evidencetypes "cosmossdk.io/x/evidence/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	"github.com/cosmos/cosmos-sdk/x/staking"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/x/changeover/types"
)

// handlesLastCommit reports whether a stock module begins each block by paying or
// punishing signers. Those take every signer to be in staking, and fail the
// block on one that is not, so x/changeover calls them when that is true.
func handlesLastCommit(name string) bool {
	return name == distrtypes.ModuleName || name == slashingtypes.ModuleName || name == evidencetypes.ModuleName
}

// takeOver makes x/changeover the one module that speaks to CometBFT of validators.
func takeOver(m *module.Manager) {
	m.Modules[stakingtypes.ModuleName] = quietStaking{m.Modules[stakingtypes.ModuleName].(staking.AppModule)}
	if genutil, found := m.Modules[genutiltypes.ModuleName].(module.GenesisOnlyAppModule); found {
		m.Modules[genutiltypes.ModuleName] = quietGenutil{genutil}
	}
	begin := slices.Clone(m.OrderBeginBlockers)
	begin[slices.IndexFunc(begin, handlesLastCommit)] = types.ModuleName
	m.OrderBeginBlockers = slices.DeleteFunc(begin, handlesLastCommit)
	m.OrderEndBlockers = appendTo(m.OrderEndBlockers, types.ModuleName)
}

// appendTo copies, since a manager's orders often share one array.
func appendTo(order []string, name string) []string { return append(slices.Clip(order), name) }

// quietStaking bonds and unbonds as ever, and keeps the outcome to itself.
type quietStaking struct{ staking.AppModule }

func (m quietStaking) InitGenesis(ctx sdk.Context, cdc codec.JSONCodec, raw json.RawMessage) []abci.ValidatorUpdate {
	m.AppModule.InitGenesis(ctx, cdc, raw)
	return nil
}

func (m quietStaking) EndBlock(ctx context.Context) ([]abci.ValidatorUpdate, error) {
	_, err := m.AppModule.EndBlock(ctx)
	return nil, err
}

// quietGenutil does likewise with the validators of the genesis transactions.
type quietGenutil struct{ module.GenesisOnlyAppModule }

func (m quietGenutil) InitGenesis(ctx sdk.Context, cdc codec.JSONCodec, raw json.RawMessage) []abci.ValidatorUpdate {
	m.GenesisOnlyAppModule.InitGenesis(ctx, cdc, raw)
	return nil
}
