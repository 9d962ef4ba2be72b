package larkspur

import (
	"github.com/cosmos/gogoproto/proto"

	"cosmossdk.io/x/tx/signing"

	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/codec/address"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/std"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtx "github.com/cosmos/cosmos-sdk/x/auth/tx"
)

var (
	accountAddresses   = address.NewBech32Codec(sdk.Bech32PrefixAccAddr)
	operatorAddresses  = address.NewBech32Codec(sdk.Bech32PrefixValAddr)
	consensusAddresses = address.NewBech32Codec(sdk.Bech32PrefixConsAddr)
)

// EncodingConfig reads and writes Larkspur's transactions and state.
type EncodingConfig struct {
	Codec             codec.Codec
	InterfaceRegistry codectypes.InterfaceRegistry
	TxConfig          client.TxConfig
	Amino             *codec.LegacyAmino
}

// Encoding returns codecs that know every module of Larkspur. They are shared.
func Encoding() EncodingConfig { return Plain.Encoding() }

// Encoding returns codecs that know every module of the variant. They are shared.
func (v *Variant) Encoding() EncodingConfig { return v.blueprint().EncodingConfig }

// plainOptions say nothing but where the application's home is, if it has one.
type plainOptions struct{ home string }

func (o plainOptions) Get(name string) any {
	if name == flags.FlagHome {
		return o.home
	}
	return nil
}

func newEncodingConfig() (EncodingConfig, error) {
	registry, err := codectypes.NewInterfaceRegistryWithOptions(codectypes.InterfaceRegistryOptions{
		ProtoFiles:     proto.HybridResolver,
		SigningOptions: signing.Options{AddressCodec: accountAddresses, ValidatorAddressCodec: operatorAddresses},
	})
	if err != nil {
		return EncodingConfig{}, err
	}
	cdc, amino := codec.NewProtoCodec(registry), codec.NewLegacyAmino()
	std.RegisterInterfaces(registry)
	std.RegisterLegacyAminoCodec(amino)
	return EncodingConfig{
		Codec:             cdc,
		InterfaceRegistry: registry,
		TxConfig:          authtx.NewTxConfig(cdc, authtx.DefaultSignModes),
		Amino:             amino,
	}, nil
}
