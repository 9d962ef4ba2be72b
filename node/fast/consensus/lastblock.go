package consensus

import (
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
)

const (
	relayEvery = 5 * time.Millisecond
	// partsTime is how long a peer that has the quorum gets for fetching the block. Nodes that have
	// gone on to another round offer it no parts until they commit, so they cannot wait for ever.
	partsTime = 10 * time.Second
	// complainAfter is a wait that only an absent next set explains.
	complainAfter = 5 * time.Second
)

// lastBlock keeps a node from committing a set's last block before a validator of the next set has.
//
// Otherwise that block's quorum could be known only to nodes that are about to go, and go with them: a saved
// block that nobody can commit again, and the end of the chain. So every node but the next validators holds back the
// precommits that would complete the quorum, passes them on to its peers, and counts them once some peer has the block.
// There is no time limit, since without the next set the chain can go no further anyway.
type lastBlock struct {
	self      cmttypes.Address
	consensus consensusState
	peers     func() []*peer
	deliver   func(p2p.Envelope)
	log       cmtlog.Logger
	holding   chan struct{}

	mu      sync.Mutex
	chain   sm.State          // before the latest height that a precommit has come for
	ballots map[int32]*ballot // nil unless the node is waiting at that height
	decided time.Time         // when a peer was first seen to have the quorum
}

// consensusState is CometBFT's. Each method waits while a block is executed.
type consensusState interface {
	GetLastHeight() int64
	GetState() sm.State
	GetRoundState() *cstypes.RoundState
}

// isLast reports whether the next block's validators cannot commit it without those whom it removes.
func isLast(chain sm.State) bool {
	var staying int64
	next := map[string]bool{}
	for _, validator := range chain.NextValidators.Validators {
		next[string(validator.Address)] = true
	}
	for _, validator := range chain.Validators.Validators {
		if next[string(validator.Address)] {
			staying += validator.VotingPower
		}
	}
	return 3*staying <= 2*chain.Validators.TotalVotingPower()
}

// holds reports whether a peer's message is kept from consensus, to be delivered later.
func (l *lastBlock) holds(message *consensusproto.Vote, e p2p.Envelope, now time.Time) bool {
	sent := message.GetVote()
	if sent.GetType() != cmtproto.PrecommitType || len(sent.BlockID.Hash) == 0 {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.waitsAt(sent.Height) || l.handedOn(now) {
		return false
	}
	vote, err := cmttypes.VoteFromProto(sent)
	state := l.consensus.GetRoundState()
	if err != nil || vote.ValidateBasic() != nil || state.Height != vote.Height || vote.Round > state.Round+1 {
		return false
	}
	if !l.ballot(vote.Round).holds(vote, e, state, now) {
		return false
	}
	if from, ok := e.Src.Get(cmttypes.PeerStateKey).(*consensus.PeerState); ok {
		from.SetHasVote(vote)
	}
	select {
	case l.holding <- struct{}{}:
	default:
	}
	return true
}

func (l *lastBlock) height() int64 { return l.chain.LastBlockHeight + 1 }

// waitsAt looks at the sets once for each height.
func (l *lastBlock) waitsAt(height int64) bool {
	if height > l.height() && height == l.consensus.GetLastHeight()+1 {
		l.chain, l.ballots, l.decided = l.consensus.GetState(), nil, time.Time{}
		if isLast(l.chain) && !l.chain.NextValidators.HasAddress(l.self) {
			l.ballots = map[int32]*ballot{}
		}
	}
	return l.ballots != nil && height == l.height()
}

func (l *lastBlock) ballot(round int32) *ballot {
	if l.ballots[round] == nil {
		newVotes := cmttypes.NewVoteSet
		if l.chain.ConsensusParams.ABCI.VoteExtensionsEnabled(l.height()) {
			newVotes = cmttypes.NewExtendedVoteSet
		}
		self, _ := l.chain.Validators.GetByAddress(l.self)
		l.ballots[round] = &ballot{
			round: round, validators: l.chain.Validators, self: self, passed: map[int32]bool{}, held: map[int32]p2p.Envelope{},
			votes: newVotes(l.chain.ChainID, l.height(), round, cmtproto.PrecommitType, l.chain.Validators),
		}
	}
	return l.ballots[round]
}

// handedOn takes any peer's word: one that is not a next validator has waited for one in its turn.
func (l *lastBlock) handedOn(now time.Time) bool {
	for _, p := range l.peers() {
		at := p.state().GetRoundState()
		if at.Height > l.height() {
			return true
		}
		if at.Height == l.height() && at.Step == cstypes.RoundStepCommit && l.decided.IsZero() {
			l.decided = now
		}
	}
	return !l.decided.IsZero() && now.Sub(l.decided) > partsTime
}

func (l *lastBlock) run(quit <-chan struct{}) {
	for {
		select {
		case <-quit:
			return
		case <-l.holding:
		}
		complaint := time.AfterFunc(complainAfter, func() {
			l.log.Error("This set's last block is signed, and waits until a validator of the next set can be reached: keep this node running")
		})
		for waiting := true; waiting; {
			var free []p2p.Envelope
			free, waiting = l.tend(time.Now())
			for _, e := range free {
				l.deliver(e)
			}
			select {
			case <-quit:
				waiting = false
			case <-time.After(relayEvery):
			}
		}
		complaint.Stop()
	}
}

// tend passes on what is held. It returns the votes that consensus may now have, and whether any are left.
func (l *lastBlock) tend(now time.Time) (free []p2p.Envelope, waiting bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	state := l.consensus.GetRoundState()
	if state.Height != l.height() || l.handedOn(now) {
		for _, b := range l.ballots {
			for _, e := range b.held {
				free = append(free, e)
			}
		}
		l.ballots = nil
	}
	for _, b := range l.ballots {
		if free = append(free, b.spare(state, now)...); len(b.held) > 0 {
			waiting = true
			votes := b.known(state)
			for _, p := range l.peers() {
				p.relay(votes)
			}
		}
	}
	return free, waiting
}
