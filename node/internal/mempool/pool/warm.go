package pool

import (
	"github.com/cosmos/cosmos-sdk/types/bech32"

	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/typed"
)

// longestAddress is that of bech32 in its standard.
const longestAddress = 90

// warm reads what a well-signed payment's check and execution are likely to, before either has the application's lock.
// Stock IAVL takes a dozen reads of its database to find a key that is not in its cache, and the chunked store unpacks a chunk.
// A wrong guess costs only its time.
func (v *view) warm(tx *typed.Tx) {
	defer func() { _ = recover() }() // the state may have been pruned meanwhile
	if v.balances == nil || mempool.MayBeProtocol(tx.Bytes) {
		return
	}
	sender := string(tx.Signer[:])
	if len(tx.Fee.Denom) > 0 {
		v.balance(purse{sender, string(tx.Fee.Denom)})
	}
	for _, message := range tx.Messages() {
		// The bank's MsgSend begins with these three, and so do most messages that pay.
		_, to, coin := message.Bytes(1), message.Bytes(2), message.Bytes(3)
		if len(to) > longestAddress {
			return
		}
		if _, recipient, err := bech32.DecodeAndConvert(string(to)); err == nil {
			denom := string(coin.Bytes(1))
			v.ctx.MultiStore().GetKVStore(v.accounts).Get(accountKey(string(recipient)))
			v.balance(purse{sender, denom})
			v.balance(purse{string(recipient), denom})
		}
		break
	}
}
