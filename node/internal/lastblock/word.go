package lastblock

import (
	"os"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
)

// giveWord is a next validator's part. It signs a receipt as soon as the block is on disk, which is before it is executed.
// No receipt crosses a stock node, so if the hold lasts it signs a vote too.
func (r *Reactor) giveWord(w *witnesses) {
	if !r.awaitOnDisk(w.height) {
		return
	}
	saved, receipted, voted := time.Now(), false, false
	for {
		receipted = receipted || r.giveReceipt(w)
		held := r.blocks.Height() < w.height && !w.suffice()
		if held && !voted && time.Since(saved) >= receiptTime {
			voted = r.voteAhead(w)
		}
		if receipted && (voted || !held) || r.blocks.Height() > w.height || !r.sleep(atLeisure) {
			return
		}
	}
}

// awaitCommit asks for the parts that consensus lacks, and removes the copy once the block store has taken its place.
func (r *Reactor) awaitCommit(height int64) {
	for r.sleep(partsTime) {
		if r.blocks.Height() >= height {
			r.copying.Lock()
			defer r.copying.Unlock()
			if votes, _ := readCopy(r.copyFile); len(votes) == 0 || votes[0].Height <= height { // the next block may be a last one too
				_ = os.Remove(r.copyFile) // it only takes room
			}
			return
		}
		if state := r.consensus.GetRoundState(); state.Step == comet.RoundStepCommit && state.ProposalBlockParts != nil {
			for _, p := range r.peers() {
				p.askForParts(state, state.ProposalBlockParts)
			}
		}
	}
}

// awaitOnDisk reports whether the reactor is still running once the block is in the block store, or its copy is written.
func (r *Reactor) awaitOnDisk(height int64) bool {
	for r.blocks.Height() < height && !r.saved.Load().isWholeAt(height) {
		if !r.sleep(briskly) {
			return false
		}
	}
	return true
}

func (r *Reactor) giveReceipt(w *witnesses) bool {
	receipt, err := r.signer.receipt(w.chainID, w.height, w.next)
	if err != nil {
		r.Logger.Info("Cannot yet tell the last validator set that this validator has its last block", "err", err)
		return false
	}
	_ = w.takeReceipt(receipt) // it has been verified
	r.gave(w, false)
	return true
}

// voteAhead prevotes for nothing in the first round of the next height. That needs no state, and stock nodes pass it on.
func (r *Reactor) voteAhead(w *witnesses) (done bool) {
	if r.signer.Guard.WentOnAt(w.height + 1) { // so the hold has ended once already
		r.gave(w, true)
		return true
	}
	index, _ := w.next.GetByAddress(r.signer.Address)
	if w.hasVoted(index) { // in an earlier life, of which the guard may know nothing
		return true
	}
	signed := &cmtproto.Vote{
		Type: cmtproto.PrevoteType, Height: w.height + 1, Timestamp: time.Now().UTC(), ValidatorAddress: r.signer.Address, ValidatorIndex: index,
	}
	block := r.saved.Load()
	if !block.isWholeAt(w.height) { // the hold has just ended
		return false
	}
	txs, err := block.transactions()
	if err != nil || r.signer.Guard.SignAhead(signed, block.commit, txs) != nil {
		return false
	}
	if vote, err := cmttypes.VoteFromProto(signed); err == nil {
		w.takeVote(vote, unsent(vote))
	}
	r.gave(w, false)
	return true
}

// gave passes on the node's own word, and ends its hold if that was all that it lacked.
func (r *Reactor) gave(w *witnesses, regardless bool) {
	wait.Ring(r.news) // first, since the lock may be held for as long as a block is executed
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.hold != nil && r.hold.height() == w.height && (regardless || w.suffice()) {
		r.release()
	}
}
