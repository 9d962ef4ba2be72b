package node

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/types/module"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
)

// WithVouchers returns modules for the SDK's genesis commands, with which those accept the export of a chain that holds an
// IBC voucher. ibc-go describes a voucher in a form that x/bank stores, exports and imports, but does not call valid.
func WithVouchers(basics module.BasicManager) module.BasicManager {
	basics = maps.Clone(basics)
	if genesis, has := basics[banktypes.ModuleName].(module.HasGenesisBasics); has {
		basics[banktypes.ModuleName] = bankWithVouchers{basics[banktypes.ModuleName], genesis}
	}
	return basics
}

type bankWithVouchers struct {
	module.AppModuleBasic
	module.HasGenesisBasics
}

func (b bankWithVouchers) ValidateGenesis(cdc codec.JSONCodec, encoding client.TxEncodingConfig, text json.RawMessage) error {
	var state banktypes.GenesisState
	if err := cdc.UnmarshalJSON(text, &state); err != nil {
		return fmt.Errorf("the genesis of %s: %w", banktypes.ModuleName, err)
	}
	state.DenomMetadata = slices.DeleteFunc(state.DenomMetadata, describesAVoucher)
	rest, err := cdc.MarshalJSON(&state)
	if err != nil {
		return err
	}
	return b.HasGenesisBasics.ValidateGenesis(cdc, encoding, rest)
}

// describesAVoucher knows ibc-go's form by its base, which is the hash of the path that it displays.
func describesAVoucher(m banktypes.Metadata) bool {
	return len(m.DenomUnits) == 1 && m.Base == fmt.Sprintf("ibc/%X", sha256.Sum256([]byte(m.Display)))
}
