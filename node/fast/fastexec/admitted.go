package fastexec

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/node/internal/mempool/typed"
)

// largestKept bounds the memory of [admitted] to some 10 MB.
const largestKept = 1 << 10

var admittedSeed = maphash.MakeSeed()

// admitted has the messages that the pool has lately decoded, and found to need no other signer than their transaction's.
// To do that again takes a third as long as to execute an IBC transfer. Each transaction has the place that its hash gives.
type admitted [1 << 12]atomic.Pointer[decodedTx]

type decodedTx struct {
	bytes    []byte
	messages []sdk.Msg
}

func (a *admitted) placeOf(tx *typed.Tx) *atomic.Pointer[decodedTx] {
	return &a[maphash.Bytes(admittedSeed, tx.Signature)%uint64(len(a))]
}

// keep is for messages that nobody else will use.
func (a *admitted) keep(tx *typed.Tx, messages []sdk.Msg) {
	if len(tx.Bytes) <= largestKept {
		a.placeOf(tx).Store(&decodedTx{tx.Bytes, messages})
	}
}

// take gives a transaction's messages only once, since a handler may change them, and only if no check has. It may return nil.
func (a *admitted) take(tx *typed.Tx) []sdk.Msg {
	place := a.placeOf(tx)
	kept := place.Load()
	if kept == nil || !bytes.Equal(kept.bytes, tx.Bytes) || !place.CompareAndSwap(kept, nil) {
		return nil
	}
	rest := kept.messages
	for _, sent := range tx.Messages() {
		_, holdsMore := rest[0].(codectypes.UnpackInterfacesMessage) // than its encoding shows
		if encoded, err := proto.Marshal(rest[0]); holdsMore || err != nil || !bytes.Equal(encoded, sent) {
			return nil
		}
		rest = rest[1:]
	}
	return kept.messages
}
