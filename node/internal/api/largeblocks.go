package api

import (
	"slices"
	"sync"

	"github.com/cometbft/cometbft/crypto/merkle"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

const (
	// A block is worth keeping from largeBlock transactions on.
	largeBlock = 100
	// keptBytes bounds the encoded size of those that are kept, but for the newest. With their proofs they take about three times that.
	keptBytes = 16 << 20
)

// largeBlocks is the block store as clients read it. It keeps the large blocks that they last asked for, with their transactions' proofs.
//
// All of a block's wallets are answered at once, and then look their transactions up. For each, CometBFT and the SDK read and hash
// the whole block three times, so a block of n transactions would cost n². See journal/bug-V179-a-blocks-lookups.md.
type largeBlocks struct {
	comet.Blocks

	mu   sync.Mutex
	kept []*keptBlock // the last asked for is last
}

// A keptBlock is shared, so nobody may change what it gives.
type keptBlock struct {
	meta   *cmttypes.BlockMeta
	block  func() *cmttypes.Block
	proofs func() (root []byte, _ []*merkle.Proof)
}

func (l *largeBlocks) LoadBlock(height int64) *cmttypes.Block {
	block, _ := l.load(height)
	return block
}

// load returns a nil block if the store lacks it.
func (l *largeBlocks) load(height int64) (block *cmttypes.Block, k *keptBlock) {
	meta := l.LoadBlockMeta(height) // each time, since the block may have been pruned
	if meta == nil {
		return nil, nil
	}
	k = &keptBlock{meta: meta, block: sync.OnceValue(func() *cmttypes.Block { return l.Blocks.LoadBlock(height) })}
	k.proofs = sync.OnceValues(k.prove)
	if meta.NumTxs < largeBlock {
		return k.block(), k
	}
	k = l.keep(k)
	defer func() {
		if block == nil { // also after a panic, so that one failed read is not the answer for good
			l.forget(k)
		}
	}()
	return k.block(), k
}

// keep returns the one that is kept already for the same block, if there is any.
func (l *largeBlocks) keep(k *keptBlock) *keptBlock {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.kept, func(other *keptBlock) bool { return other.meta.BlockID.Equals(k.meta.BlockID) }); i >= 0 {
		k = l.kept[i]
		l.kept = slices.Delete(l.kept, i, i+1)
	}
	first, bytes := len(l.kept), k.meta.BlockSize
	for ; first > 0 && bytes+l.kept[first-1].meta.BlockSize <= keptBytes; first-- {
		bytes += l.kept[first-1].meta.BlockSize
	}
	l.kept = append(slices.Delete(l.kept, 0, first), k)
	return k
}

func (l *largeBlocks) forget(k *keptBlock) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.kept = slices.DeleteFunc(l.kept, func(other *keptBlock) bool { return other == k })
}

func (k *keptBlock) prove() ([]byte, []*merkle.Proof) {
	var hashes [][]byte
	for _, tx := range k.block().Txs {
		hashes = append(hashes, tx.Hash())
	}
	return merkle.ProofsFromByteSlices(hashes)
}

// proof is empty if the store lacks the block, as CometBFT's is.
func (l *largeBlocks) proof(height int64, index uint32) cmttypes.TxProof {
	block, k := l.load(height)
	if block == nil {
		return cmttypes.TxProof{}
	}
	root, proofs := k.proofs()
	return cmttypes.TxProof{RootHash: root, Data: block.Txs[index], Proof: *proofs[index]}
}

// txRoute is CometBFT's, with the proofs that are kept.
func (l *largeBlocks) txRoute(env *rpccore.Environment) func(*rpctypes.Context, []byte, bool) (*coretypes.ResultTx, error) {
	return func(call *rpctypes.Context, hash []byte, prove bool) (*coretypes.ResultTx, error) {
		found, err := env.Tx(call, hash, false)
		if err == nil && prove {
			found.Proof = l.proof(found.Height, found.Index)
		}
		return found, err
	}
}
