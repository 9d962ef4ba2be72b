package fastexec

import (
	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/node/internal/mempool/typed"
)

// A Payment describes a message of the chain's own that moves one coin, so that it too can be executed without the SDK.
//
// Its fields must be the sender, who signs it (1), the recipient (2) and the coin (3), as in the bank's MsgSend, and then at most
// some bytes (4). Its handler must call BlockedAddr, IsSendEnabledCoins and SendCoins, once each, on the bank that
// was given to [Ante]. It must emit no events of its own, and do nothing else but what Then does. Any difference would fork the chain.
type Payment struct {
	Message, Response sdk.Msg
	// MaxAttached is the most bytes that ValidateBasic allows in field 4. It must refuse nothing else but a bad address or coin.
	MaxAttached int
	// Then does the rest of the handler's work, if there is any, and returns the encoded response. If it returns false,
	// or panics, the transaction leaves no trace, and the SDK executes it.
	Then func(Stores, Paid) (response []byte, ok bool)
}

// Paid is a payment's message. Each field is as it was encoded, which is canonically, and must not be changed.
type Paid struct {
	Sender, Recipient, Coin, Attached []byte
	// Height is that of the block.
	Height int64
}

// Stores are those of any module but x/auth and x/bank. They charge gas as the SDK's do, and keep the slices that they are given.
type Stores interface {
	Get(store storetypes.StoreKey, key []byte) []byte
	Set(store storetypes.StoreKey, key, value []byte)
}

// kind is a type of message that has been listed.
type kind struct {
	url, module string
	payment     *Payment // nil if only its handler can execute it
	responseURL string
}

// signedTx has messages of listed kinds, which only the transaction's signer has to sign.
type signedTx struct {
	typed.Tx
	name   []byte // the signer's address, spelt out
	number uint64 // of the account for which the signature is good
	kind   *kind  // of the first message

	// The rest is set for a payment.
	paid Paid
	to   typed.Address
	coin typed.Coin
}

// readPayment reports whether a message is a canonical payment by the transaction's signer.
func (r *rules) readPayment(tx *signedTx, message typed.Fields) bool {
	if tx.kind.payment == nil {
		return false
	}
	tx.paid = Paid{Sender: message.Bytes(1), Recipient: message.Bytes(2), Coin: message.Bytes(3), Attached: message.Bytes(4)}
	from, isSender := r.spelling.read(tx.paid.Sender)
	to, isRecipient := r.spelling.read(tx.paid.Recipient)
	coin, isCoin := typed.ParseCoin(tx.paid.Coin)
	tx.name, tx.to, tx.coin = tx.paid.Sender, to, coin
	return len(message) == 0 && isSender && isRecipient && isCoin && from == tx.Signer && tx.paysOwnFee() && len(tx.paid.Attached) <= tx.kind.payment.MaxAttached
}

func (tx *signedTx) paysOwnFee() bool { return tx.Payer == nil || string(tx.Payer) == string(tx.name) }

// pay follows a payment's handler, and returns the transaction's data. It returns nil if the handler would fail, unless for want of gas.
func (r *rules) pay(l *ledger, tx *signedTx, index int) (data []byte) {
	if r.blocked[string(tx.paid.Recipient)] || !l.isSendable(r.bank, tx.coin.Denom) || !l.move(tx.Signer, tx.to, &tx.coin) {
		return nil
	}
	if !l.hasAccount(tx.to) && !l.openAccount(r.accounts, tx.to, index) {
		return nil
	}
	var response []byte
	if then := tx.kind.payment.Then; then != nil {
		var ok bool
		tx.paid.Height = l.ctx.BlockHeight()
		if response, ok = then(l, tx.paid); !ok {
			return nil
		}
	}
	var room [128]byte
	packed := typed.AppendBytes(typed.AppendBytes(room[:0], 1, tx.kind.responseURL), 2, response)
	return typed.AppendBytes(make([]byte, 0, typed.SizeOfBytes(len(packed))), 2, packed) // a TxMsgData
}
