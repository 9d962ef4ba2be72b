package lastblock

import (
	"math/big"
	"slices"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/threshold"
)

const (
	// receiptTime is how long receipts are waited for, before peers are asked for votes instead.
	receiptTime = 2 * time.Second
	// roundsAhead bounds the rounds beyond the node's own that one validator's votes can make it keep count of.
	roundsAhead = 4
)

// IsLast reports whether a set cannot commit a block without those whom the next set drops.
func IsLast(set, next *cmttypes.ValidatorSet) bool {
	stays := map[string]bool{}
	for _, validator := range next.Validators {
		stays[string(validator.Address)] = true
	}
	var staying int64
	for _, validator := range set.Validators {
		if stays[string(validator.Address)] {
			staying += validator.VotingPower
		}
	}
	return !threshold.Quorum(staying, set.TotalVotingPower()) // no liar matters: both sets are committed
}

// IsHeld reports whether a third of the power changes hands after a block, whoever keeps a seat. It is true of every last block.
// Otherwise any quorum for the block has over a third of the next set's power too, and so that set has the block already.
func IsHeld(set, next *cmttypes.ValidatorSet) bool {
	times := func(a, b int64) *big.Int { return new(big.Int).Mul(big.NewInt(a), big.NewInt(b)) }
	later := map[string]int64{}
	for _, validator := range next.Validators {
		later[string(validator.Address)] = validator.VotingPower
	}
	total, nextTotal, kept := set.TotalVotingPower(), next.TotalVotingPower(), new(big.Int)
	for _, validator := range set.Validators {
		shares := []*big.Int{times(3*validator.VotingPower, nextTotal), times(3*later[string(validator.Address)], total)}
		kept.Add(kept, slices.MinFunc(shares, (*big.Int).Cmp))
	}
	return kept.Cmp(times(2*total, nextTotal)) <= 0
}

// hold is the precommits that a node keeps from its own consensus at one last block.
type hold struct {
	chain   comet.State // before the block
	self    int32       // in the block's set, or -1
	ballots map[int32]*ballot
	ahead   map[int32]int // rounds that each validator has opened early
	since   time.Time     // when the first vote was held
	// recalled is set once it has been given what an earlier life saved.
	recalled bool

	block      cmttypes.BlockID  // once it has a quorum
	parts      *cmttypes.PartSet // of that block
	partsAsked time.Time
	guardAsked bool
}

func newHold(chain comet.State, self cmttypes.Address) *hold {
	index, _ := chain.Validators.GetByAddress(self)
	return &hold{chain: chain, self: index, ballots: map[int32]*ballot{}, ahead: map[int32]int{}}
}

func (h *hold) height() int64 { return nextHeight(h.chain) }

// nextHeight allows for a chain whose first block is not 1.
func nextHeight(chain comet.State) int64 { return max(chain.LastBlockHeight+1, chain.InitialHeight) }

// keeps takes a precommit for a block at the hold's height, and reports whether consensus must not have it now.
func (h *hold) keeps(vote *cmttypes.Vote, e p2p.Envelope, state *comet.RoundState, now time.Time) bool {
	if state.Height > h.height() { // the node's own vote has just decided it, and these are another set's votes
		return false
	}
	if h.ballots[vote.Round] == nil {
		if !isSigned(vote, h.chain.ChainID, h.chain.Validators) {
			return false // for consensus to refuse
		}
		if vote.Round > state.Round+1 {
			if h.ahead[vote.ValidatorIndex]++; h.ahead[vote.ValidatorIndex] > roundsAhead {
				return true
			}
		}
		h.ballots[vote.Round] = newBallot(h.chain, vote.Round, h.self)
	}
	return h.ballots[vote.Round].holds(vote, e, state, now)
}

// tend passes on what is held, and returns the votes that turn out to make no quorum.
func (h *hold) tend(state *comet.RoundState, peers []*peer, now time.Time) (spared []p2p.Envelope) {
	for _, b := range h.ballots {
		if spared = append(spared, b.spare(state, now)...); len(b.held)+len(b.rivals) == 0 {
			continue
		}
		if h.since.IsZero() {
			h.since = now
		}
		votes := b.known(state)
		_, decided := b.decided(state)
		for _, p := range peers {
			p.relay(votes, decided, now)
		}
	}
	if h.gather(state); h.parts == nil || h.waited(now) < partsTime {
		return spared
	}
	whole, asks := h.hasBlock(), now.Sub(h.partsAsked) >= partsTime
	if asks {
		h.partsAsked = now
	}
	for _, p := range peers {
		switch p.sendParts(h.height(), h.parts); {
		case !whole && asks:
			p.askForParts(state, h.parts)
		case whole && h.waited(now) > receiptTime: // not before: a peer that is asked for votes sends no more parts
			p.askForVotes(h.height() + 1)
		}
	}
	return spared
}

func (h *hold) waited(now time.Time) time.Duration {
	if h.since.IsZero() {
		return 0
	}
	return now.Sub(h.since)
}

// end returns every vote that consensus lacks. A quorum comes last: votes of a later round would take consensus out of its commit.
func (h *hold) end(state *comet.RoundState) []p2p.Envelope {
	var others, quorums []p2p.Envelope
	for _, b := range h.ballots {
		if _, decided := b.decided(state); decided {
			quorums = append(quorums, b.uncounted(state)...)
		} else {
			others = append(others, b.uncounted(state)...)
		}
	}
	return append(others, quorums...)
}
