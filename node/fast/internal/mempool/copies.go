package mempool

import (
	"errors"
	"hash/maphash"

	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
)

// The SDK's signatures do not cover every byte of a transaction. So anyone who has seen one can make a copy with another hash.

// ErrCopied takes the place of "wrong sequence", on which a wallet would pay again.
var ErrCopied = errors.New("a copy of the transaction, with its signature and another hash, has taken its place. " +
	"That may still take effect, or may have already: look at the account before paying again")

func isPadded(tx []byte) bool {
	var raw txtypes.TxRaw
	return raw.Unmarshal(tx) == nil && len(raw.Signatures) > 0 && raw.Size() < len(tx)
}

// seal is what a transaction shares with its copies. Should two others share one, a client gets an error instead of a code.
type seal uint64

func (p *Pool) sealOf(tx []byte) seal {
	var raw txtypes.TxRaw
	if raw.Unmarshal(tx) != nil || len(raw.Signatures) == 0 {
		return seal(maphash.Bytes(p.seed, tx))
	}
	return seal(maphash.Bytes(p.seed, raw.Signatures[0]))
}

// isCopied reports, under the lock, whether a copy of an entry holds one of its claims here, or was run by a recent block.
func (p *Pool) isCopied(e *entry, c claim) bool {
	own, rival := p.sealOf(e.tx), p.queue.lane(c.account, 0).at(c.sequence)
	return p.seals.Has(own) || rival != nil && p.sealOf(rival.tx) == own
}
