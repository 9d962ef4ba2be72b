package pool

import (
	"slices"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/copies"
)

// isCopied reports, under the lock, whether a copy of an entry holds one of its claims here, or was run by a recent block.
func (p *Pool) isCopied(e *entry, c claim) bool {
	rival := p.queue.lane(c.account, 0).at(c.sequence)
	return slices.ContainsFunc(copies.SealsOf(e.tx), p.seals.Has) || rival != nil && copies.IsCopy(rival.tx, e.tx)
}

// unorderedCopyWaits is for an entry that has no claim by which to find its rival.
func (p *Pool) unorderedCopyWaits(e *entry) bool {
	return e.class == unordered && p.unordered.HasCopy(e.tx, func(key cmttypes.TxKey) bool { return p.get(ID(key)) != nil })
}
