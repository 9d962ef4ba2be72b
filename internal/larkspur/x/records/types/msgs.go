// Package types holds the messages, queries and state of the records module.
package types

import (
	"fmt"

	errorsmod "cosmossdk.io/errors"

	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/codec/legacy"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/cosmos/cosmos-sdk/types/msgservice"
)

const (
	// ModuleName is also the name of the module's store.
	ModuleName = "records"
	// MaxDetailsBytes bounds what a payment may attach to its record.
	MaxDetailsBytes = 512
	// MaxNoteBytes bounds an amendment's note.
	MaxNoteBytes = 128
)

// The module's errors.
var (
	ErrNoRecord = errorsmod.Register(ModuleName, 2, "no such record")
	ErrTooLong  = errorsmod.Register(ModuleName, 3, "too long")
)

// ValidateBasic checks what can be checked without state.
func (m *MsgPay) ValidateBasic() error {
	if !m.Amount.IsValid() || !m.Amount.IsPositive() {
		return sdkerrors.ErrInvalidCoins.Wrap("the amount must be positive")
	}
	if len(m.Details) > MaxDetailsBytes {
		return ErrTooLong.Wrapf("details have %d bytes, and may have %d", len(m.Details), MaxDetailsBytes)
	}
	return nil
}

// ValidateBasic checks what can be checked without state.
func (m *MsgAmend) ValidateBasic() error {
	if len(m.Note) > MaxNoteBytes {
		return ErrTooLong.Wrapf("the note has %d bytes, and may have %d", len(m.Note), MaxNoteBytes)
	}
	return nil
}

// Validate checks that ids run from 0 without gaps.
func (g *GenesisState) Validate() error {
	for i, record := range g.Records {
		if record.Id != uint64(i) {
			return fmt.Errorf("record %d is in place %d", record.Id, i)
		}
	}
	return nil
}

// RegisterInterfaces makes the module's messages known to a codec.
func RegisterInterfaces(registry codectypes.InterfaceRegistry) {
	registry.RegisterImplementations((*sdk.Msg)(nil), &MsgPay{}, &MsgAmend{})
	msgservice.RegisterMsgServiceDesc(registry, &_Msg_serviceDesc)
}

// RegisterLegacyAminoCodec names the module's messages for hardware wallets.
func RegisterLegacyAminoCodec(amino *codec.LegacyAmino) {
	legacy.RegisterAminoMsg(amino, &MsgPay{}, "larkspur/MsgPay")
	legacy.RegisterAminoMsg(amino, &MsgAmend{}, "larkspur/MsgAmend")
}
