package types

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/cometbft/cometbft/crypto"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/gogoproto/proto"
)

const (
	// HeartbeatGas is the room that a heartbeat takes in a block. Nobody pays for it.
	HeartbeatGas = 20_000

	maxSignatureBytes = 128
)

// NewHeartbeat signs the claim that the key's node computed appHash by executing height.
func NewHeartbeat(key crypto.PrivKey, chainID string, planID uint64, height int64, appHash []byte) (*MsgHeartbeat, error) {
	heartbeat := &MsgHeartbeat{
		Validator: sdk.AccAddress(key.PubKey().Address()).String(),
		PlanId:    planID,
		Height:    height,
		AppHash:   appHash,
	}
	return heartbeat, heartbeat.Sign(key, chainID)
}

// Sign signs with the consensus key, or with the key that the grant names.
func (m *MsgHeartbeat) Sign(key crypto.PrivKey, chainID string) (err error) {
	m.Signature, err = key.Sign(m.SignBytes(chainID))
	return err
}

// Verify checks the signatures against a validator's consensus key, in a block of the given height.
func (m *MsgHeartbeat) Verify(key crypto.PubKey, chainID string, height int64) (err error) {
	if m.Grant != nil {
		if key, err = m.Grant.Grantee(key, chainID, height); err != nil {
			return err
		}
	}
	if !key.VerifySignature(m.SignBytes(chainID), m.Signature) {
		return ErrHeartbeatSignature.Wrap(m.Validator)
	}
	return nil
}

// SignBytes is what a heartbeat's key signs. It must never pass for a vote or a
// proposal, which would be evidence against the validator. Those begin with
// their length, and zero is the length of neither.
func (m *MsgHeartbeat) SignBytes(chainID string) []byte {
	kind := "heartbeat"
	if m.Leaving {
		kind = "notice of leaving"
	}
	return fmt.Appendf(nil, "\x00changeover %s\nchain %q\nplan %d\nheight %d\napp hash %X\ndelegation %X\nbacklog %t\n",
		kind, chainID, m.PlanId, m.Height, m.AppHash, m.Grant.GetSignature(), m.Backlog)
}

// ValidateBasic bounds every field, since nobody pays for a heartbeat's size.
func (m *MsgHeartbeat) ValidateBasic() error {
	address, err := sdk.AccAddressFromBech32(m.Validator)
	switch {
	case err != nil || len(address) != crypto.AddressSize || address.String() != m.Validator:
		return ErrMalformedHeartbeat.Wrap("the validator is not a 20-byte address in lower-case bech32")
	case m.Height <= 0:
		return ErrMalformedHeartbeat.Wrapf("height %d", m.Height)
	case len(m.AppHash) != sha256.Size:
		return ErrMalformedHeartbeat.Wrapf("an app hash of %d bytes", len(m.AppHash))
	case len(m.Signature) == 0 || len(m.Signature) > maxSignatureBytes:
		return ErrMalformedHeartbeat.Wrapf("a signature of %d bytes", len(m.Signature))
	case m.Grant != nil && !m.Grant.wellFormed():
		return ErrMalformedHeartbeat.Wrap("its grant has a key or a signature of the wrong size")
	}
	return nil
}

// HeartbeatTx is the one transaction that carries this heartbeat free of fees.
// No other encoding is accepted, so nobody can pad a heartbeat or multiply it.
func HeartbeatTx(heartbeat *MsgHeartbeat) ([]byte, error) { return FreeTx(heartbeat) }

// FreeTx is [HeartbeatTx] for any message of which [IsFree] is true.
func FreeTx(msg sdk.Msg) ([]byte, error) {
	message, err := codectypes.NewAnyWithValue(msg)
	if err != nil {
		return nil, err
	}
	tx := txtypes.Tx{
		Body:     &txtypes.TxBody{Messages: []*codectypes.Any{message}},
		AuthInfo: &txtypes.AuthInfo{Fee: &txtypes.Fee{GasLimit: HeartbeatGas}},
	}
	return tx.Marshal()
}

// IsFree reports whether a transaction's messages are a heartbeat, a claim to a lease or a report of a double vote, and nothing else. Those have no account and no fee.
func IsFree(messages []sdk.Msg) bool {
	if len(messages) != 1 {
		return false
	}
	switch messages[0].(type) {
	case *MsgHeartbeat, *MsgLease, *MsgDoubleVote:
		return true
	}
	return false
}

// IsHeartbeatTx is [IsFree] for a transaction's bytes, valid or not. The other two are treated as heartbeats all the way to a block.
func IsHeartbeatTx(tx []byte) bool {
	const longest, prefix = 1000, "/changeover.v1.Msg"
	var raw txtypes.TxRaw
	var body txtypes.TxBody
	return len(tx) <= longest && bytes.Contains(tx, []byte(prefix)) && raw.Unmarshal(tx) == nil && body.Unmarshal(raw.BodyBytes) == nil &&
		len(body.Messages) == 1 && slices.Contains([]string{prefix + "Heartbeat", prefix + "Lease", prefix + "DoubleVote"}, body.Messages[0].TypeUrl)
}

// readFree reports whether a transaction is free, and has a message of this type.
func readFree(tx []byte, into sdk.Msg) bool {
	var raw txtypes.TxRaw
	var body txtypes.TxBody
	return IsHeartbeatTx(tx) && raw.Unmarshal(tx) == nil && body.Unmarshal(raw.BodyBytes) == nil &&
		body.Messages[0].TypeUrl == sdk.MsgTypeURL(into) && proto.Unmarshal(body.Messages[0].Value, into) == nil
}
