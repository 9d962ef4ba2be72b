package pool

import (
	"bytes"
	"slices"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"

	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/signed"
)

const plainKeyURL = "/cosmos.crypto.secp256k1.PubKey"

// Anything longer is left to the SDK's decoder, which checks what it is about to read. The generated code that
// skims has no limit on depth, so signers' modes within each other would overflow the stack, and end the process.
const longestSkimmed, longestAuthInfo = 1 << 20, 4 << 10

// skimmed is a payment with one plain signature, read only as far as its envelope. That takes a tenth of the time of the SDK's decoder.
//
// Its messages are not read, so it is taken for a payment of the account whose key signed it. If they name another signer a block
// will refuse it, as it would one that cannot pay its fee. So only a trusted peer's payments are skimmed.
type skimmed struct {
	*entry
	raw txtypes.TxRaw
	key secp256k1.PubKey
	// Neither of these has been checked.
	firstMessage []byte
	fee          sdk.Coins
}

// skim returns nil for any other transaction.
func skim(tx []byte) *skimmed {
	if s := skimAny(tx); s != nil && s.class == payments {
		return s
	}
	return nil
}

// skimAny also reads a transaction with the protocol's messages.
func skimAny(tx []byte) *skimmed {
	s := &skimmed{}
	var body txtypes.TxBody
	var auth txtypes.AuthInfo
	if len(tx) > longestSkimmed || s.raw.Unmarshal(tx) != nil || len(s.raw.AuthInfoBytes) > longestAuthInfo {
		return nil
	}
	if body.Unmarshal(s.raw.BodyBytes) != nil || auth.Unmarshal(s.raw.AuthInfoBytes) != nil ||
		len(s.raw.Signatures) != 1 || len(auth.SignerInfos) != 1 || auth.Fee == nil || body.Unordered || len(body.Messages) == 0 ||
		len(body.ExtensionOptions)+len(body.NonCriticalExtensionOptions) > 0 {
		return nil
	}
	signer := auth.SignerInfos[0]
	if signer.ModeInfo.GetSingle().GetMode() != signing.SignMode_SIGN_MODE_DIRECT || signer.PublicKey.GetTypeUrl() != plainKeyURL ||
		s.key.Unmarshal(signer.PublicKey.Value) != nil || len(s.key.Key) != secp256k1.PubKeySize {
		return nil
	}
	s.entry = &entry{tx: tx, class: payments, gas: auth.Fee.GasLimit, claims: []claim{{string(s.key.Address()), signer.Sequence}}}
	s.firstMessage, s.fee = body.Messages[0].Value, auth.Fee.Amount
	if slices.ContainsFunc(body.Messages, func(message *codectypes.Any) bool { return mempool.IsProtocol(message.TypeUrl) }) {
		s.class = protocolTxs
	}
	return s
}

// signerIn returns the signer's account, if the signature is that account's.
func (s *skimmed) signerIn(v *view) (_ signer, ok bool) {
	defer func() { _ = recover() }() // the state may have been pruned meanwhile
	account, exists := v.signer(v.ctx.MultiStore(), s.claims[0].account)
	if !exists || account.hasKey && !bytes.Equal(account.key, s.key.Key) {
		return account, false
	}
	document := txtypes.SignDoc{BodyBytes: s.raw.BodyBytes, AuthInfoBytes: s.raw.AuthInfoBytes, ChainId: v.ctx.ChainID(), AccountNumber: account.number}
	message, err := document.Marshal()
	return account, err == nil && signed.Verify(s.key.Key, message, s.raw.Signatures[0])
}

// skimsAsAnother reports whether skimming would admit a transaction in the name of an account that is not its signer's.
// Its sequence is then that account's too, so a full check stops at the sequence, which is held against nobody.
func (p *Pool) skimsAsAnother(e *entry) bool {
	s := skim(e.tx)
	if s == nil || slices.Equal(s.claims, e.claims) {
		return false
	}
	_, isSigned := s.signerIn(p.view.Load())
	return isSigned
}

// admitSkimmed admits a payment on its signature alone. If it has not judged it, a full check must.
func (p *Pool) admitSkimmed(in incoming) (judged bool, _ error) {
	s := skim(in.tx)
	if s == nil {
		return false, nil
	}
	slot := p.checkSlotOf(s.entry) // only to bound how many are checked at once
	slot.mu.Lock()
	defer slot.mu.Unlock()
	v := p.view.Load()
	if next := v.sequence(s.claims[0].account); next > s.claims[0].sequence { // as is all that a peer holds after a pause
		return true, Invalid{mismatch(next, s.claims[0])}
	}
	account, ok := s.signerIn(v)
	if !ok {
		return false, nil
	}
	s.id, s.told, s.height = in.id, in.told, v.height()
	err := p.place(s.entry, v, []uint64{account.sequence}, fromPeer, true)
	if err == nil {
		p.peers.spread(s.entry)
	}
	return true, err
}
