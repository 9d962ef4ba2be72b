package types

import (
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// NewMsgKeepHandoff offers the chain a handoff's header.
func NewMsgKeepHandoff(signer string, signed *cmttypes.SignedHeader) (*MsgKeepHandoff, error) {
	encoded, err := signed.ToProto().Marshal()
	return &MsgKeepHandoff{Signer: signer, SignedHeader: encoded}, err
}

// ParseSignedHeader checks that the commit is for the header, and no signature.
func ParseSignedHeader(encoded []byte) (signed *cmttypes.SignedHeader, err error) {
	var message cmtproto.SignedHeader
	if err = message.Unmarshal(encoded); err == nil {
		signed, err = cmttypes.SignedHeaderFromProto(&message)
	}
	if err == nil {
		err = signed.ValidateBasic(message.GetHeader().GetChainID())
	}
	if err != nil {
		return nil, ErrHandoffHeader.Wrap(err.Error())
	}
	return signed, nil
}
