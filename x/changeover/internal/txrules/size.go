package txrules

import (
	"slices"
	"strings"

	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	authsigning "github.com/cosmos/cosmos-sdk/x/auth/signing"
	authtx "github.com/cosmos/cosmos-sdk/x/auth/tx"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
)

// signedContent is the shortest encoding of a transaction that its signatures allow, and so the same for every
// copy of it. An ante handler charges for the length of this. It is the encoding itself if that is no longer,
// as for any that a wallet has encoded in the usual way, or if the transaction is of some other kind than the SDK's.
func signedContent(encoded []byte, tx sdk.Tx, descriptors protodesc.Resolver) (content []byte) {
	defer func() {
		if recover() != nil { // the ante handler meets the same panic, and says what it comes to
			content = encoded
		}
	}()
	var raw txtypes.TxRaw
	whole, ok := tx.(authsigning.SigVerifiableTx)
	if !ok || raw.Unmarshal(encoded) != nil {
		return encoded
	}
	signatures, err := whole.GetSignaturesV2()
	if err != nil || len(signatures) == 0 || len(signatures) != len(raw.Signatures) {
		return encoded
	}
	modes, coversBytes := make([]*txtypes.ModeInfo, len(signatures)), false
	for i, signature := range signatures {
		data := verified(signature.Data)
		coversBytes = coversBytes || signsBytes(data)
		modes[i], raw.Signatures[i] = authtx.SignatureDataToModeInfoAndSig(data)
	}
	if !coversBytes && reencode(&raw, modes, descriptors) != nil || raw.Size() >= len(encoded) {
		return encoded
	}
	if content, err = raw.Marshal(); err != nil {
		return encoded
	}
	return content
}

// verified drops what follows the signatures that a multisig's bit array names. The SDK never looks at those.
func verified(data signing.SignatureData) signing.SignatureData {
	multi, ok := data.(*signing.MultiSignatureData)
	if !ok {
		return data
	}
	kept := &signing.MultiSignatureData{BitArray: multi.BitArray}
	for i := 0; i < 8*len(multi.BitArray.GetElems()) && len(kept.Signatures) < len(multi.Signatures); i++ {
		if multi.BitArray.GetIndex(i) {
			kept.Signatures = append(kept.Signatures, verified(multi.Signatures[len(kept.Signatures)]))
		}
	}
	return kept
}

// signsBytes reports whether a signature covers the body and the auth info as they are encoded, and not only what they mean.
func signsBytes(data signing.SignatureData) bool {
	switch data := data.(type) {
	case *signing.SingleSignatureData:
		return data.SignMode == signing.SignMode_SIGN_MODE_DIRECT || data.SignMode == signing.SignMode_SIGN_MODE_TEXTUAL
	case *signing.MultiSignatureData:
		return slices.ContainsFunc(data.Signatures, signsBytes)
	}
	return false
}

// reencode writes the body and the auth info with each field once, and without the tip, which nothing signs or reads.
func reencode(raw *txtypes.TxRaw, modes []*txtypes.ModeInfo, descriptors protodesc.Resolver) (err error) {
	var body txtypes.TxBody
	var auth txtypes.AuthInfo
	if err := body.Unmarshal(raw.BodyBytes); err != nil {
		return err
	}
	if err := auth.Unmarshal(raw.AuthInfoBytes); err != nil {
		return err
	}
	packed := slices.Clone(body.Messages)
	for i, signer := range auth.SignerInfos {
		if signer.ModeInfo = modes[i]; signer.PublicKey != nil {
			packed = append(packed, signer.PublicKey)
		}
	}
	for _, message := range packed {
		if message.Value, err = reencodeAny(message.TypeUrl, message.Value, descriptors); err != nil {
			return err
		}
	}
	if raw.BodyBytes, err = body.Marshal(); err != nil {
		return err
	}
	raw.AuthInfoBytes, err = (&txtypes.AuthInfo{SignerInfos: auth.SignerInfos, Fee: auth.Fee}).Marshal()
	return err
}

// reencodeAny goes by the descriptor, as amino JSON does. A message's Go type would write out empty fields, and keep the bytes of an Any within it.
func reencodeAny(url string, value []byte, descriptors protodesc.Resolver) ([]byte, error) {
	found, err := descriptors.FindDescriptorByName(protoreflect.FullName(url[strings.LastIndexByte(url, '/')+1:]))
	descriptor, ok := found.(protoreflect.MessageDescriptor)
	if !ok {
		return value, err
	}
	message := dynamicpb.NewMessage(descriptor)
	if err := proto.Unmarshal(value, message); err != nil {
		return nil, err
	}
	if err := reencodeWithin(message, descriptors); err != nil {
		return nil, err
	}
	return proto.MarshalOptions{Deterministic: true}.Marshal(message)
}

func reencodeWithin(message protoreflect.Message, descriptors protodesc.Resolver) error {
	fields := message.Descriptor().Fields()
	if message.Descriptor().FullName() == "google.protobuf.Any" {
		url, value := fields.ByName("type_url"), fields.ByName("value")
		inner, err := reencodeAny(message.Get(url).String(), message.Get(value).Bytes(), descriptors)
		message.Set(value, protoreflect.ValueOfBytes(inner))
		return err
	}
	var within []protoreflect.Message
	for i := range fields.Len() {
		switch field := fields.Get(i); {
		case field.Message() == nil || field.IsMap() || !message.Has(field): // the SDK allows no map in a message
		case field.IsList():
			for list, j := message.Get(field).List(), 0; j < list.Len(); j++ {
				within = append(within, list.Get(j).Message())
			}
		default:
			within = append(within, message.Get(field).Message())
		}
	}
	for _, inner := range within {
		if err := reencodeWithin(inner, descriptors); err != nil {
			return err
		}
	}
	return nil
}
