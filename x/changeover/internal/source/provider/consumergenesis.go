package provider

import (
	"encoding/json"
	"errors"

	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/provider/ccv"
	changeover "example.org/changeover/x/changeover/types"
)

func (ConsumerModule) DefaultGenesis(cdc codec.JSONCodec) json.RawMessage {
	return cdc.MustMarshalJSON(&ccv.GenesisState{Params: ccv.DefaultParams()})
}

func (ConsumerModule) ValidateGenesis(cdc codec.JSONCodec, _ client.TxEncodingConfig, raw json.RawMessage) error {
	_, err := readConsumerGenesis(cdc, raw)
	return err
}

func readConsumerGenesis(cdc codec.JSONCodec, raw json.RawMessage) (genesis ccv.GenesisState, err error) {
	if err := cdc.UnmarshalJSON(raw, &genesis); err != nil || !genesis.Params.Enabled {
		return genesis, err
	}
	if genesis.NewChain || genesis.PreCCV {
		return genesis, errors.New("ccvconsumer: new_chain or preCCV is set, but only a plan makes this chain a consumer: use the default section")
	}
	return genesis, genesis.Params.Validate()
}

func (m ConsumerModule) InitGenesis(ctx sdk.Context, cdc codec.JSONCodec, raw json.RawMessage) {
	genesis, err := readConsumerGenesis(cdc, raw)
	must(err)
	store := m.keeper.consumer
	must(store.genesisHeight.Set(ctx, uint64(ctx.BlockHeight())))
	must(store.params.Set(ctx, genesis.Params))
	if !genesis.Params.Enabled {
		return
	}
	must(store.port.Set(ctx, Port))
	must(store.client.Set(ctx, genesis.ProviderClientId))
	if genesis.ProviderChannelId != "" {
		must(store.channel.Set(ctx, genesis.ProviderChannelId))
		must(store.lastPayment.Set(ctx, genesis.LastTransmissionBlockHeight))
	}
	for _, reported := range genesis.OutstandingDowntimeSlashing {
		address, err := sdk.ConsAddressFromBech32(reported.ValidatorConsensusAddress)
		must(errors.Join(err, store.reported.Set(ctx, address)))
	}
	for _, pending := range genesis.PendingConsumerPackets.List {
		place, err := store.nextReport.Next(ctx)
		must(errors.Join(err, store.reports.Set(ctx, place, pending)))
	}
	must(m.keeper.listValidators(ctx, handoff.NewSet(changeover.ChangesOf(genesis.Provider.InitialValSet)...)))
}

func (m ConsumerModule) ExportGenesis(ctx sdk.Context, cdc codec.JSONCodec) json.RawMessage {
	store := m.keeper.consumer
	genesis := ccv.GenesisState{
		Params:                 got(orZero(ctx, store.params)),
		ProviderClientId:       got(orZero(ctx, store.client)),
		ProviderChannelId:      got(orZero(ctx, store.channel)),
		PendingConsumerPackets: ccv.PendingReports{List: got(valuesOf(ctx, store.reports))},
		Provider:               ccv.Provider{InitialValSet: got(m.keeper.listed(ctx))},
	}
	if genesis.ProviderClientId == "" {
		return m.DefaultGenesis(cdc)
	}
	genesis.Params.Enabled = true // only an import reads it, and a proposal may have left it out
	if genesis.ProviderChannelId != "" {
		genesis.LastTransmissionBlockHeight = got(orZero(ctx, store.lastPayment))
	}
	for _, address := range got(got(store.reported.Iterate(ctx, nil)).Keys()) {
		genesis.OutstandingDowntimeSlashing = append(genesis.OutstandingDowntimeSlashing, ccv.Reported{ValidatorConsensusAddress: sdk.ConsAddress(address).String()})
	}
	return cdc.MustMarshalJSON(&genesis)
}

func got[V any](value V, err error) V {
	must(err)
	return value
}
