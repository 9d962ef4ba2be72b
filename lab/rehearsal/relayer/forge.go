package relayer

import (
	"errors"
	"reflect"
	"strings"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/crypto/tmhash"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/gogoproto/proto"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
)

var errNothingToForge = errors.New("the message has no header or proof to forge")

// forge returns a false version of msg. With falseClaim, it changes what is claimed and keeps the
// evidence; otherwise it changes the evidence.
func forge(msg sdk.Msg, falseClaim bool) (sdk.Msg, error) {
	encoded, err := proto.Marshal(msg)
	if err != nil {
		return nil, err
	}
	forged := reflect.New(reflect.TypeOf(msg).Elem()).Interface().(sdk.Msg)
	if err := proto.Unmarshal(encoded, forged); err != nil {
		return nil, err
	}
	switch forged := forged.(type) {
	case *clienttypes.MsgUpdateClient:
		return forgeUpdate(forged, falseClaim)
	case *channeltypes.MsgRecvPacket:
		if falseClaim {
			forged.Packet.Data = append(forged.Packet.Data, ' ')
			return forged, nil
		}
	case *channeltypes.MsgAcknowledgement:
		if falseClaim { // would refund a packet that was delivered
			forged.Acknowledgement = channeltypes.NewErrorAcknowledgement(errors.New("forged")).Acknowledgement()
			return forged, nil
		}
	case *channelv2.MsgRecvPacket:
		if falseClaim {
			forged.Packet.Payloads[0].Value = append(forged.Packet.Payloads[0].Value, ' ')
			return forged, nil
		}
	case *channelv2.MsgAcknowledgement:
		if falseClaim {
			forged.Acknowledgement = channelv2.NewAcknowledgement(channelv2.ErrorAcknowledgement[:])
			return forged, nil
		}
	}
	if !spoilProofs(reflect.ValueOf(forged)) {
		return nil, errNothingToForge
	}
	return forged, nil
}

// spoilProofs flips a bit in each byte field whose name says that it is a proof.
func spoilProofs(value reflect.Value) (spoiled bool) {
	if value = reflect.Indirect(value); value.Kind() != reflect.Struct {
		return false
	}
	for field, content := range value.Fields() {
		if !field.IsExported() {
			continue
		}
		if proof, ok := content.Interface().([]byte); ok && len(proof) > 0 && strings.Contains(field.Name, "Proof") {
			proof[len(proof)-1] ^= 1
			spoiled = true
		}
		spoiled = spoilProofs(content) || spoiled
	}
	return spoiled
}

// forgeUpdate invents an app hash. It keeps the real signatures, or has a validator of its own sign.
func forgeUpdate(update *clienttypes.MsgUpdateClient, keepSignatures bool) (sdk.Msg, error) {
	var header ibctm.Header
	if err := header.Unmarshal(update.ClientMessage.GetValue()); err != nil {
		return nil, err
	}
	signed, err := cmttypes.SignedHeaderFromProto(header.SignedHeader)
	if err != nil {
		return nil, err
	}
	signed.AppHash = tmhash.Sum(signed.AppHash)
	signed.Commit.BlockID.Hash = signed.Hash()
	if !keepSignatures {
		impostors, err := signAsImpostor(signed)
		if err != nil {
			return nil, err
		}
		if header.ValidatorSet, err = impostors.ToProto(); err != nil {
			return nil, err
		}
	}
	header.SignedHeader = signed.ToProto()
	return clienttypes.NewMsgUpdateClient(update.ClientId, &header, update.Signer)
}

// signAsImpostor makes the header a valid one of a chain that has been handed to a stranger.
func signAsImpostor(signed *cmttypes.SignedHeader) (*cmttypes.ValidatorSet, error) {
	key := ed25519.GenPrivKeyFromSecret([]byte("impostor"))
	set := cmttypes.NewValidatorSet([]*cmttypes.Validator{cmttypes.NewValidator(key.PubKey(), 1<<40)})
	signed.ValidatorsHash, signed.NextValidatorsHash, signed.ProposerAddress = set.Hash(), set.Hash(), key.PubKey().Address()

	commit := signed.Commit
	commit.BlockID.Hash = signed.Hash()
	commit.Signatures = []cmttypes.CommitSig{{BlockIDFlag: cmttypes.BlockIDFlagCommit, ValidatorAddress: signed.ProposerAddress, Timestamp: signed.Time}}
	var err error
	commit.Signatures[0].Signature, err = key.Sign(commit.VoteSignBytes(signed.ChainID, 0))
	return set, err
}
