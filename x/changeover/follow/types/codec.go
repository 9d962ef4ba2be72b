package types

import (
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/codec/legacy"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/msgservice"

	changeover "example.org/changeover/x/changeover/types"
)

// RegisterInterfaces makes the module's terms and messages known.
func RegisterInterfaces(registry codectypes.InterfaceRegistry) {
	registry.RegisterImplementations((*changeover.Terms)(nil), &Terms{})
	registry.RegisterImplementations((*sdk.Msg)(nil), &MsgProveSet{}, &MsgProveOptIn{})
	msgservice.RegisterMsgServiceDesc(registry, &_Msg_serviceDesc)
}

// RegisterLegacyAminoCodec lets hardware wallets sign them.
func RegisterLegacyAminoCodec(cdc *codec.LegacyAmino) {
	cdc.RegisterConcrete(&Terms{}, "changeover/FollowTerms", nil)
	legacy.RegisterAminoMsg(cdc, &MsgProveSet{}, "changeover/MsgProveSet")
	legacy.RegisterAminoMsg(cdc, &MsgProveOptIn{}, "changeover/MsgProveOptIn")
}
