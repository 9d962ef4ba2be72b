package pool

import (
	"slices"

	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"

	"example.org/changeover/node/internal/mempool/typed"
)

// longestAddress is that of bech32 in its standard.
const longestAddress = 90

// warm reads what a well-signed payment's check and execution are likely to, before either has the application's lock.
// Stock IAVL takes a dozen reads of its database to find a key that is not in its cache, and the chunked store unpacks a chunk.
// A wrong guess costs only its time.
func (v *view) warm(s *skimmed) {
	defer func() { _ = recover() }() // the state may have been pruned meanwhile
	if v.balances == nil || s.class != payments {
		return
	}
	// The bank's MsgSend begins with these three, and so do most messages that pay.
	message := typed.Fields(s.firstMessage)
	_, to, coin := message.Bytes(1), message.Bytes(2), message.Bytes(3)
	denom := coin.Bytes(1)
	state := v.ctx.MultiStore()
	for _, fee := range s.fee[:min(1, len(s.fee))] {
		v.readBalance(state, []byte(s.claims[0].account), []byte(fee.Denom))
	}
	if len(to) > longestAddress {
		return
	}
	if _, recipient, err := bech32.DecodeAndConvert(string(to)); err == nil {
		state.GetKVStore(v.accounts).Get(accountKey(string(recipient)))
		v.readBalance(state, []byte(s.claims[0].account), denom)
		v.readBalance(state, recipient, denom)
	}
}

func (l *ledger) readBalance(state storetypes.MultiStore, of sdk.AccAddress, denom []byte) {
	state.GetKVStore(l.balances).Get(slices.Concat(banktypes.BalancesPrefix.Bytes(), []byte{byte(len(of))}, of, denom))
}
