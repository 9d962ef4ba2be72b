package types

import (
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/codec/legacy"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/msgservice"
)

// RegisterInterfaces makes the module's messages known, and the terms that need no other module.
func RegisterInterfaces(registry codectypes.InterfaceRegistry) {
	registry.RegisterInterface("changeover.v1.Terms", (*Terms)(nil), &StakingTerms{}, &ListTerms{}, &ListChanges{}, &ModuleTerms{})
	registry.RegisterImplementations((*sdk.Msg)(nil), &MsgPlan{}, &MsgCancel{}, &MsgEndOverlap{}, &MsgHeartbeat{}, &MsgLease{}, &MsgRotateKey{},
		&MsgEditValidator{}, &MsgResign{}, &MsgKeepHandoff{}, &MsgDoubleVote{}, &MsgForgedHeader{})
	msgservice.RegisterMsgServiceDesc(registry, &_Msg_serviceDesc)
}

// RegisterLegacyAminoCodec lets hardware wallets sign the module's proposals.
func RegisterLegacyAminoCodec(cdc *codec.LegacyAmino) {
	cdc.RegisterInterface((*Terms)(nil), nil)
	cdc.RegisterConcrete(&StakingTerms{}, "changeover/StakingTerms", nil)
	cdc.RegisterConcrete(&ListTerms{}, "changeover/ListTerms", nil)
	cdc.RegisterConcrete(&ListChanges{}, "changeover/ListChanges", nil)
	cdc.RegisterConcrete(&ModuleTerms{}, "changeover/ModuleTerms", nil)
	legacy.RegisterAminoMsg(cdc, &MsgPlan{}, "changeover/MsgPlan")
	legacy.RegisterAminoMsg(cdc, &MsgCancel{}, "changeover/MsgCancel")
	legacy.RegisterAminoMsg(cdc, &MsgEndOverlap{}, "changeover/MsgEndOverlap")
	legacy.RegisterAminoMsg(cdc, &MsgRotateKey{}, "changeover/MsgRotateKey")
	legacy.RegisterAminoMsg(cdc, &MsgEditValidator{}, "changeover/MsgEditValidator")
	legacy.RegisterAminoMsg(cdc, &MsgResign{}, "changeover/MsgResign")
	legacy.RegisterAminoMsg(cdc, &MsgKeepHandoff{}, "changeover/MsgKeepHandoff")
	legacy.RegisterAminoMsg(cdc, &MsgForgedHeader{}, "changeover/MsgForgedHeader")
}
