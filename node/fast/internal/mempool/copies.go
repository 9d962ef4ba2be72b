package mempool

import (
	"errors"
	"hash/maphash"
	"slices"

	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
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

const (
	longestPlainSignature = 65 // a list of one is longer
	deepestMultisig       = 8
)

// sealsOf has a seal for each key that has signed for the first signer. A copy's first is always among them.
func (p *Pool) sealsOf(tx []byte) []seal {
	var raw txtypes.TxRaw
	if raw.Unmarshal(tx) != nil || len(raw.Signatures) == 0 {
		return []seal{seal(maphash.Bytes(p.seed, tx))}
	}
	return p.appendSeals(nil, raw.Signatures[0], deepestMultisig)
}

// appendSeals looks within a multisig's signature, since anyone can spell that list otherwise, or shorten it to the threshold.
func (p *Pool) appendSeals(seals []seal, signature []byte, depth int) []seal {
	var list cryptotypes.MultiSignature
	if depth == 0 || len(signature) <= longestPlainSignature || list.Unmarshal(signature) != nil || len(list.Signatures) == 0 {
		return append(seals, seal(maphash.Bytes(p.seed, signature)))
	}
	for _, inner := range list.Signatures {
		seals = p.appendSeals(seals, inner, depth-1)
	}
	return seals
}

// isCopied reports, under the lock, whether a copy of an entry holds one of its claims here, or was run by a recent block.
func (p *Pool) isCopied(e *entry, c claim) bool {
	own, rival := p.sealsOf(e.tx), p.queue.lane(c.account, 0).at(c.sequence)
	return slices.ContainsFunc(own, p.seals.Has) || rival != nil && slices.Contains(own, p.sealsOf(rival.tx)[0])
}
