package fastexec

import (
	"bytes"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
	authsigning "github.com/cosmos/cosmos-sdk/x/auth/signing"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
)

// plainTx is a transaction with one message and one signer, who pays its fee, and with no deadline or options.
type plainTx struct {
	bytes    []byte
	signer   signer // for whom the signature is good
	name     string // the signer's address, spelt out
	sequence uint64
	memo     int
	fee      sdk.Coins
	gas      uint64
	priority int64
	events   []abci.Event // the ante handler's

	message        sdk.Msg
	action, module string
	handler        baseapp.MsgServiceHandler
}

// plainTx returns nil for any other transaction. It may panic, as the SDK does at a malformed fee granter.
func (o *Ordinary) plainTx(encoded []byte, whole sdk.Tx, by signer) *plainTx {
	tx, ok := whole.(interface {
		authsigning.Tx
		ante.HasExtensionOptionsTx
	})
	if !ok || tx.ValidateBasic() != nil || len(tx.GetExtensionOptions()) > 0 || tx.FeeGranter() != nil ||
		tx.GetTimeoutHeight() > 0 || tx.GetUnordered() || !tx.GetTimeoutTimeStamp().IsZero() && tx.GetTimeoutTimeStamp().Unix() != 0 {
		return nil
	}
	signatures, err := tx.GetSignaturesV2()
	if err != nil || len(signatures) != 1 {
		return nil
	}
	single, isSingle := signatures[0].Data.(*signing.SingleSignatureData)
	key, isPlain := signatures[0].PubKey.(*secp256k1.PubKey)
	fee, gas, message := tx.GetFee(), tx.GetGas(), tx.GetMsgs()[0]
	if !isSingle || !isChargedInFull(encoded, single) || !isPlain || !bytes.Equal(key.Key, by.key.Key) || len(fee) != 1 || !fee[0].Amount.IsInt64() || gas == 0 {
		return nil
	}
	p := &plainTx{
		bytes: encoded, signer: by, name: by.address.String(), sequence: signatures[0].Sequence, memo: len(tx.GetMemo()),
		fee: fee, gas: gas, priority: fee[0].Amount.Int64() / int64(gas), message: message, action: sdk.MsgTypeURL(message),
	}
	p.module, p.events = sdk.GetModuleNameFromTypeURL(p.action), anteEvents(p, o.collectorName(), single.Signature)
	return p
}

// isChargedInFull is false if a block may charge for fewer bytes than the transaction has, as it does for those that no signature covers.
func isChargedInFull(encoded []byte, signature *signing.SingleSignatureData) bool {
	var raw txtypes.TxRaw
	return signature.SignMode == signing.SignMode_SIGN_MODE_DIRECT && raw.Unmarshal(encoded) == nil && raw.Size() == len(encoded)
}

// admit follows the decorators of the SDK's ante handler, in their order.
func (d *draft) admit(p *plainTx) bool {
	paramReads := 3 + min(1, p.memo) // for the size, the count of signatures, their cost, and a memo
	var params authtypes.Params
	encoded := d.read(d.auth, authtypes.ParamsKey, paramReads)
	if encoded == nil || params.Unmarshal(encoded) != nil || uint64(p.memo) > params.MaxMemoCharacters || params.TxSigLimit == 0 {
		return false
	}
	d.charge(params.TxSizeCostPerByte, len(p.bytes))
	d.charge(params.SigVerifyCostSecp256k1, 1)

	address := p.signer.address
	account, isPlain := d.account(address, 3).(*authtypes.BaseAccount) // for the fee, for locked coins, and for its key
	collector, isModule := d.account(d.collector, 1).(*authtypes.ModuleAccount)
	if !isPlain || !isModule || account.Address != p.name || account.AccountNumber != p.signer.number || account.Sequence != p.sequence ||
		collector.Address != d.collectorName() || !d.has(accountKey(d.collector)) || !d.send(address, d.collector, p.fee) {
		return false
	}
	if account.PubKey == nil && (account.SetPubKey(p.signer.key) != nil || !d.setAccount(address, account)) {
		return false
	}
	d.read(d.auth, accountKey(address), 3) // for the signature's cost, for its sequence, and to advance that
	key, hasPlainKey := account.GetPubKey().(*secp256k1.PubKey)
	account.Sequence++
	return hasPlainKey && bytes.Equal(key.Key, p.signer.key.Key) && d.setAccount(address, account)
}
