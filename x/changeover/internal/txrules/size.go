package txrules

import (
	"slices"
	"strings"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	authsigning "github.com/cosmos/cosmos-sdk/x/auth/signing"
	authtx "github.com/cosmos/cosmos-sdk/x/auth/tx"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"example.org/changeover/internal/module/family"
)

// textual is SIGN_MODE_TEXTUAL, whose name SDK 0.55 has dropped.
const textual signing.SignMode = 2

// signedContent is the shortest encoding of a transaction that its signatures allow, and so the same for every
// copy of it. An ante handler charges for the length of this. It is the encoding itself if that is no longer,
// as for any that a wallet has encoded in the usual way, or if the transaction is of some other kind than the SDK's.
func signedContent(encoded []byte, tx sdk.Tx, registry codectypes.InterfaceRegistry) (content []byte) {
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
	signatures, err := family.SignaturesOf(whole)
	if err != nil || len(signatures) == 0 || len(signatures) != len(raw.Signatures) {
		return encoded
	}
	modes, coversBytes := make([]*txtypes.ModeInfo, len(signatures)), false
	for i, signature := range signatures {
		data := verified(signature.Data)
		coversBytes = coversBytes || signsBytes(data)
		modes[i], raw.Signatures[i] = authtx.SignatureDataToModeInfoAndSig(data)
	}
	if !coversBytes && reencode(&raw, modes, registry) != nil || raw.Size() >= len(encoded) {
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
		return data.SignMode == signing.SignMode_SIGN_MODE_DIRECT || data.SignMode == textual
	case *signing.MultiSignatureData:
		return slices.ContainsFunc(data.Signatures, signsBytes)
	}
	return false
}

// reencode writes the body and the auth info with each field once, and without the tip, which nothing signs or reads.
func reencode(raw *txtypes.TxRaw, modes []*txtypes.ModeInfo, registry codectypes.InterfaceRegistry) (err error) {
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
		message.Value = reencodeAny(message.TypeUrl, message.Value, registry, 1)
	}
	if raw.BodyBytes, err = body.Marshal(); err != nil {
		return err
	}
	raw.AuthInfoBytes, err = (&txtypes.AuthInfo{SignerInfos: auth.SignerInfos, Fee: auth.Fee}).Marshal()
	return err
}

// deepest is the most Anys within each other that are counted. Each takes a copy of all that it holds, and the SDK unpacks only ten.
const deepest = 16

// reencodeAny goes by the descriptor, as amino JSON does. A message's Go type would write out empty fields, and keep the bytes of an Any within it.
//
// What it cannot read counts for nothing. The SDK's decoders take more than this one, such as text that is not UTF-8,
// so a stranger could otherwise have all of a copy's padding charged by spoiling a little of it.
func reencodeAny(url string, value []byte, registry codectypes.InterfaceRegistry, depth int) []byte {
	// Only registered types are the same in every build of a chain. Descriptors are whatever a program happens to link.
	if _, err := registry.Resolve(url); err != nil || depth > deepest {
		return nil
	}
	found, _ := registry.FindDescriptorByName(protoreflect.FullName(typeNameIn(url)))
	descriptor, ok := found.(protoreflect.MessageDescriptor)
	if !ok {
		return nil
	}
	message := dynamicpb.NewMessage(descriptor)
	if !merge(value, message, protowire.DefaultRecursionLimit) {
		return nil
	}
	reencodeWithin(message, registry, depth)
	value, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		return nil
	}
	return value
}

// merge decodes as generated code does, in which a later member of a oneof replaces an earlier one. [proto.Unmarshal] would keep both.
func merge(encoded []byte, into protoreflect.Message, levels int) (ok bool) {
	for len(encoded) > 0 {
		number, kind, size := protowire.ConsumeField(encoded)
		if size < 0 || levels == 0 {
			return false
		}
		field := into.Descriptor().Fields().ByNumber(number)
		if field == nil || field.Message() == nil || field.IsMap() || kind != protowire.BytesType {
			ok = proto.UnmarshalOptions{Merge: true, AllowPartial: true, DiscardUnknown: true}.Unmarshal(encoded[:size], into.Interface()) == nil
		} else {
			_, _, tag := protowire.ConsumeTag(encoded)
			value, _ := protowire.ConsumeBytes(encoded[tag:])
			ok = merge(value, placeFor(field, into), levels-1)
		}
		if encoded = encoded[size:]; !ok {
			return false
		}
	}
	return true
}

// placeFor returns the message that takes the next occurrence of a field.
func placeFor(field protoreflect.FieldDescriptor, in protoreflect.Message) protoreflect.Message {
	if field.IsList() {
		return in.Mutable(field).List().AppendMutable().Message()
	}
	if field.ContainingOneof() != nil {
		in.Clear(field)
	}
	return in.Mutable(field).Message()
}

// typeNameIn is all of a URL that amino JSON reads.
func typeNameIn(url string) string { return url[strings.LastIndexByte(url, '/')+1:] }

func reencodeWithin(message protoreflect.Message, registry codectypes.InterfaceRegistry, depth int) {
	fields := message.Descriptor().Fields()
	if message.Descriptor().FullName() == "google.protobuf.Any" {
		url, value := fields.ByName("type_url"), fields.ByName("value")
		message.Set(url, protoreflect.ValueOfString("/"+typeNameIn(message.Get(url).String())))
		message.Set(value, protoreflect.ValueOfBytes(reencodeAny(message.Get(url).String(), message.Get(value).Bytes(), registry, depth+1)))
		return
	}
	for i := range fields.Len() {
		switch field := fields.Get(i); {
		case field.Message() == nil || field.IsMap() || !message.Has(field): // the SDK allows no map in a message
		case field.IsList():
			for list, j := message.Get(field).List(), 0; j < list.Len(); j++ {
				reencodeWithin(list.Get(j).Message(), registry, depth)
			}
		default:
			reencodeWithin(message.Get(field).Message(), registry, depth)
		}
	}
}
