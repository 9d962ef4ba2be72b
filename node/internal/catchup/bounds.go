package catchup

import (
	"fmt"

	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/undecoded"
)

const (
	// leastBlockBytes is allowed whatever the chain's limit. It is not CometBFT's default, which grew to 53 MB in 0.40.
	leastBlockBytes = 21 << 20
	// extensionsBytes is room for the votes and their extensions, which come with a block.
	extensionsBytes = 8 << 20

	// A block may have freeItems, or one for every so many of its bytes. A signature, a validator and a signed transaction each take as much.
	freeItems, itemBytes = 1 << 17, 64
)

var (
	txsPath     = undecoded.Path{3, 1, 2, 1}
	commitPaths = []undecoded.Path{{3, 1, 4, 4}, {3, 2, 4}}
	// evidencePaths are within the block's list of evidence.
	evidencePaths = undecoded.EvidenceLists(3, 1, 3)
)

// limitBlocks bounds what a stranger's connection gathers before anything has seen it. The peer must not have started.
// Should a true block be beyond a stranger's limits, it comes from a configured peer, or in parts through consensus.
func (r *Reactor) limitBlocks(peer p2p.Peer) {
	if r.listed(peer.ID()) {
		return
	}
	state, _ := r.states.Load() // without it, the least holds
	most := state.ConsensusParams.Block.MaxBytes
	if most < 0 {
		most = cmttypes.MaxBlockSizeBytes
	}
	most = max(most, leastBlockBytes) // since the chain may have raised its limit by now
	if !comet.LimitMessages(peer, comet.BlockSyncChannel, int(most)+extensionsBytes) {
		r.Logger.Error("Cannot limit the size of a peer's blocks", "peer", peer.ID())
	}
}

// FilterMsgBytes counts a block's lists before it is decoded, and lets in the blocks that CometBFT does not know were asked for.
func (r *Reactor) FilterMsgBytes(channel byte, peer p2p.Peer, message []byte) error {
	if isStockAnswer(message) {
		return nil
	}
	r.mu.Lock()
	state := r.peers[peer]
	// Block sync asks two peers for a block, and forgets that once it has applied the first copy.
	expected := state != nil && (state.open != 0 || state.told != Report{} || state.dismissed || state.supplies.Load())
	listed := state != nil && state.report.Listed
	r.mu.Unlock()
	if err := checkLists(message, listed); err != nil || expected {
		return err
	}
	return r.BlockSyncReactor.FilterMsgBytes(channel, peer, message)
}

// checkLists takes any valid block from a configured peer, even one that its proposer has filled with empty transactions.
func checkLists(message []byte, listed bool) error {
	atMost := func(most int, what string, paths ...undecoded.Path) error {
		items, err := undecoded.Count(message, paths...)
		if items > most {
			return fmt.Errorf("a block has %d %s, where at most %d are taken", items, what, most)
		}
		return err
	}
	for _, path := range commitPaths {
		if err := atMost(cmttypes.MaxVotesCount, "signatures in a commit", path); err != nil {
			return err
		}
	}
	if listed {
		return atMost(max(freeItems, len(message)/undecoded.LeastEvidenceItem), "items in its evidence", evidencePaths...)
	}
	return atMost(max(freeItems, len(message)/itemBytes), "transactions and items of evidence", append([]undecoded.Path{txsPath}, evidencePaths...)...)
}
