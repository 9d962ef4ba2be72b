// Package rounds times CometBFT's consensus. It waits for no proposer that is dead or far behind, and for no round that is lost. It waits longer
// while the node is slow, and pauses less while the chain is busy. Any timing is safe: only how soon a block comes rests on this.
// See journal/never-wait-for-the-dead.md.
package rounds

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/recent"
	"example.org/changeover/node/internal/pulse"
)

// Rounds is safe for concurrent use. Its fields may be set until consensus starts.
type Rounds struct {
	// Demand, if set, is how much waits for a block: from 0 for nothing, to 1 for enough to outweigh what any block costs.
	Demand func() float64
	// Without Demand, Waiting counts the mempool's transactions, if it is set, and Checking reports whether any are in line for the application.
	Waiting  func() int
	Checking func() bool
	// Lost is told of each round that the node leaves with no block decided.
	Lost func(height int64, round int32, proposer cmttypes.Address, why Reason)
	// Own is shown each of the node's own messages, before consensus takes it in.
	Own func(*consensusproto.Message)

	self      cmttypes.Address
	timers    *cmtconfig.ConsensusConfig
	blocks    wholeBlocks
	pulses    func(cmttypes.Address) pulse.Life
	offenders *recent.Set[string] // by address
	// news holds a token once a wait should be looked at again.
	news chan struct{}

	mu       sync.Mutex
	first    int64 // the height at which consensus started
	height   int64
	round    int32
	proposer cmttypes.Address
	gaveUp   Reason              // on that round, if the node has
	votes    map[string]lastVote // by address
	pace     pace
	// commits is how long the node took to save and execute each of its last blocks.
	commits [4]time.Duration
}

type wholeBlocks interface {
	LoadBlockMeta(height int64) *cmttypes.BlockMeta
	LoadBlock(height int64) *cmttypes.Block
}

func newRounds(self cmttypes.Address, timers *cmtconfig.ConsensusConfig, blocks wholeBlocks, pulses func(cmttypes.Address) pulse.Life) *Rounds {
	return &Rounds{
		Own: func(*consensusproto.Message) {}, Lost: func(int64, int32, cmttypes.Address, Reason) {}, Checking: func() bool { return false },
		self: self, timers: timers, blocks: blocks, pulses: pulses, offenders: recent.New[string](cmttypes.MaxVotesCount), news: make(chan struct{}, 1),
		votes: map[string]lastVote{}, pace: pace{usual: timers.TimeoutCommit, reserve: fullReserve},
	}
}

// Attach takes over the timer and the log of a consensus that is not running yet.
func Attach(state *comet.Consensus, timers *cmtconfig.ConsensusConfig, blocks comet.Blocks, self cmttypes.Address, pulses func(cmttypes.Address) pulse.Life) (*Rounds, error) {
	log, err := comet.WALOf(state)
	if err != nil {
		return nil, err
	}
	r, stock := newRounds(self, timers, blocks, pulses), comet.NewTimeoutTicker()
	state.SetTimeoutTicker(newTicker(stock.ScheduleTimeout, r.news, func() {
		*log = &quickLog{WAL: *log, own: r.Own}
		r.startAt(state.GetRoundState().Height)
	}, func(w waiting) Ending { return r.end(w, state.GetRoundState()) }))
	return r, comet.Overhear(state, "rounds", r.stepped, r.Saw)
}

func (r *Rounds) startAt(height int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.first, r.height = height, height
	r.pace.resume(r.intervalsUpTo(height-1, r.pace.memory()))
}

func (r *Rounds) stepped(state *comet.RoundState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if state.Height != r.height || state.Round != r.round {
		if state.Height == r.height {
			r.Lost(r.height, r.round, r.proposer, cmp.Or(r.gaveUp, outvoted))
		}
		r.round, r.gaveUp = state.Round, ""
	}
	r.proposer = state.Validators.GetProposer().Address
	switch {
	case state.Step == comet.RoundStepPrevote && state.Proposal != nil:
		r.pace.validators = state.Validators.Size()
		r.pace.noteProposal(state.Proposal.Timestamp)
	case r.first != 0 && state.Height > r.height:
		r.height, r.commits[state.Height%int64(len(r.commits))] = state.Height, time.Since(state.CommitTime)
		maps.DeleteFunc(r.votes, func(_ string, vote lastVote) bool { return vote.height < r.height-2 })
		go r.noteOffenders(state.Height - 1)
	}
}

// slack is what a proposer is allowed for being as short of cores, or of disk, as this node is.
func (r *Rounds) slack() time.Duration {
	const most = 4 // of timeout_propose, since the node may have been paused
	return min(2*slices.Max(r.commits[:]), most*r.timers.TimeoutPropose)
}
