package main

import (
	"encoding/json"

	"cosmossdk.io/math"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/cosmos/cosmos-sdk/x/bank"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/cosmos/cosmos-sdk/x/genutil"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/cosmos/evm/x/feemarket"
	feemarkettypes "github.com/cosmos/evm/x/feemarket/types"
	"github.com/cosmos/evm/x/vm"
	vmtypes "github.com/cosmos/evm/x/vm/types"
	"github.com/cosmos/gogoproto/proto"
)

// One coin pays for gas and is staked.
const (
	denom, displayDenom = "atoken", "token"
	decimals            = 18
)

const ethereumCoinType = 60

var evmChainID = vmtypes.DefaultEVMChainID

func init() {
	sdk.DefaultBondDenom, sdk.DefaultPowerReduction = denom, math.NewIntWithDecimal(1, decimals)
	sdk.GetConfig().SetCoinType(ethereumCoinType)
}

// ownGenesis has the modules whose default genesis is not the stock one.
func ownGenesis() map[string]module.AppModuleBasic {
	coins, evm, fees := banktypes.DefaultGenesisState(), vmtypes.DefaultGenesisState(), feemarkettypes.DefaultGenesisState()
	coins.DenomMetadata = []banktypes.Metadata{{
		Base: denom, Display: displayDenom, Name: "Token", Symbol: "TOKEN",
		DenomUnits: []*banktypes.DenomUnit{{Denom: denom}, {Denom: displayDenom, Exponent: decimals}},
	}}
	evm.Params.EvmDenom, evm.Params.ExtendedDenomOptions = denom, &vmtypes.ExtendedDenomOptions{ExtendedDenom: denom}
	fees.Params.MinGasPrice = fees.Params.BaseFee
	return map[string]module.AppModuleBasic{
		"genutil":   genutil.NewAppModuleBasic(genutiltypes.DefaultMessageValidator),
		"bank":      withGenesis{bank.AppModuleBasic{}, coins},
		"evm":       withGenesis{vm.AppModuleBasic{}, evm},
		"feemarket": withGenesis{feemarket.AppModuleBasic{}, fees},
	}
}

type genesisModule interface {
	module.AppModuleBasic
	module.HasGenesisBasics
}

type withGenesis struct {
	genesisModule
	genesis proto.Message
}

func (w withGenesis) DefaultGenesis(cdc codec.JSONCodec) json.RawMessage {
	return cdc.MustMarshalJSON(w.genesis)
}
