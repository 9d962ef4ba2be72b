package provider

import (
	"context"
	"encoding/json"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/interchain-security/v7/x/ccv/consumer"
	consumertypes "github.com/cosmos/interchain-security/v7/x/ccv/consumer/types"
)

// ConsumerModule is ICS's consumer module with its queries, parameters and
// genesis, and without its say over the validator set.
type ConsumerModule struct{ consumer.AppModule }

// ConsumerModule is for the application to register beside [AppModule].
func (k *Keeper) ConsumerModule() ConsumerModule { return ConsumerModule{k.stockModule()} }

// ValidateGenesis asks less than the stock module, which refuses a consumer
// that is linked to its provider and has none of its validators yet.
func (ConsumerModule) ValidateGenesis(cdc codec.JSONCodec, _ client.TxEncodingConfig, raw json.RawMessage) error {
	var genesis consumertypes.GenesisState
	if err := cdc.UnmarshalJSON(raw, &genesis); err != nil || !genesis.Params.Enabled {
		return err
	}
	return genesis.Params.Validate()
}

// InitGenesis leaves the first validators to x/changeover.
func (m ConsumerModule) InitGenesis(ctx sdk.Context, cdc codec.JSONCodec, raw json.RawMessage) []abci.ValidatorUpdate {
	m.AppModule.InitGenesis(ctx, cdc, raw)
	return nil
}

// BeginBlock is left to the source in power.
func (ConsumerModule) BeginBlock(context.Context) error { return nil }

// EndBlock is left to [Keeper.EndBlock]. The stock one would swap at once.
func (ConsumerModule) EndBlock(context.Context) ([]abci.ValidatorUpdate, error) { return nil, nil }
