// Package consumertest starts a consumer of Interchain Security for the conformance test, with no provider.
package consumertest

import (
	"encoding/json"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/codec"
	consumertypes "github.com/cosmos/interchain-security/v7/x/ccv/consumer/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"
)

// Seat is for changeovertest.Incumbent. The consumer starts as from an export, with a channel that has since gone.
func Seat(cdc codec.Codec, genesis map[string]json.RawMessage, validators []abci.ValidatorUpdate) {
	params := ccv.DefaultParams()
	params.Enabled, params.BlocksPerDistributionTransmission, params.RewardDenoms = true, 5, []string{"stake"}
	genesis[consumertypes.ModuleName] = cdc.MustMarshalJSON(&consumertypes.GenesisState{
		Params: params, ProviderClientId: "07-tendermint-0", ProviderChannelId: "channel-0", Provider: ccv.ProviderInfo{InitialValSet: validators},
	})
}
