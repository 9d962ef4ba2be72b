package lastblock

import (
	"sync"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/threshold"
)

// witnesses are the next validators that are known to have one last block. Every node gathers and passes on their
// word, whether or not it holds the block back, since it may be the only way from some of them to one that does.
type witnesses struct {
	chainID string
	height  int64
	next    *cmttypes.ValidatorSet

	// mu is not the reactor's, whose holder may be waiting while a block is executed.
	mu       sync.Mutex
	receipts []*Receipt
	// votes are of the height after, and came while consensus was still at this one. No peer would send them again.
	votes []sentVote

	receipted, known map[string]bool // by address
	voted            map[voteSlot]bool
}

type voteSlot struct {
	validator int32
	kind      cmtproto.SignedMsgType
	// Anyone can strip a precommit of its extension, and only the block before says for sure whether it needs one.
	extended bool
}

func newWitnesses(chainID string, height int64, next *cmttypes.ValidatorSet) *witnesses {
	return &witnesses{
		chainID: chainID, height: height, next: next,
		receipted: map[string]bool{}, known: map[string]bool{}, voted: map[voteSlot]bool{},
	}
}

// suffice reports whether a third of the next set has the block. Every quorum of that set then has one of them in it,
// so the block lasts as long as the chain can. Beside liars with under a third, one honest validator still has the block.
func (w *witnesses) suffice() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return areAThird(w.next, w.known)
}

func areAThird(set *cmttypes.ValidatorSet, validators map[string]bool) bool {
	var power int64
	for _, validator := range set.Validators {
		if validators[string(validator.Address)] {
			power += validator.VotingPower
		}
	}
	return threshold.OneHonest(power, set.TotalVotingPower())
}

// takeReceipt returns an error for a forgery, which no honest node passes on.
func (w *witnesses) takeReceipt(receipt *Receipt) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if receipt.Height != w.height || w.receipted[string(receipt.Validator)] || areAThird(w.next, w.receipted) {
		return nil
	}
	if err := receipt.verify(w.chainID, w.next); err != nil {
		return err
	}
	w.receipts = append(w.receipts, receipt)
	w.receipted[string(receipt.Validator)], w.known[string(receipt.Validator)] = true, true
	return nil
}

// takeVote keeps each next validator's first prevote and precommit at the height after.
func (w *witnesses) takeVote(vote *cmttypes.Vote, sent p2p.Envelope) {
	w.mu.Lock()
	defer w.mu.Unlock()
	slot := voteSlot{vote.ValidatorIndex, vote.Type, len(vote.ExtensionSignature) > 0}
	if vote.Height != w.height+1 || w.voted[slot] || !isSigned(vote, w.chainID, w.next) {
		return
	}
	if !slot.extended || vote.VerifyExtension(w.chainID, w.next.Validators[vote.ValidatorIndex].PubKey) == nil {
		w.votes = append(w.votes, sentVote{vote, sent})
		w.voted[slot], w.known[string(vote.ValidatorAddress)] = true, true
	}
}

// hasVoted reports whether a next validator's vote at the height after has been seen.
func (w *witnesses) hasVoted(index int32) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.voted[voteSlot{index, cmtproto.PrevoteType, false}] || w.voted[voteSlot{index, cmtproto.PrecommitType, false}] ||
		w.voted[voteSlot{index, cmtproto.PrecommitType, true}]
}

// word returns what there is to pass on. Neither list is ever changed in place.
func (w *witnesses) word() ([]*Receipt, []sentVote) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.receipts, w.votes
}

// yieldVotes gives up the votes, once consensus can use them.
func (w *witnesses) yieldVotes() (votes []sentVote) {
	w.mu.Lock()
	defer w.mu.Unlock()
	votes, w.votes = w.votes, nil
	return votes
}

func isSigned(vote *cmttypes.Vote, chainID string, set *cmttypes.ValidatorSet) bool {
	_, validator := set.GetByIndex(vote.ValidatorIndex)
	return validator != nil && vote.Verify(chainID, validator.PubKey) == nil
}
