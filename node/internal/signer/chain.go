package signer

import (
	"bytes"
	"fmt"
	"iter"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/lastblock"
	"example.org/changeover/node/internal/threshold"
)

// commitsToRecall is how far back a node reads its commits when it starts, or
// when it has synced faster than the guard ticks.
const commitsToRecall = 256

// lateAfter is how long after the pause between blocks the next is late.
const lateAfter = time.Second

// chain is the guard's window on its own node.
type chain struct {
	self      types.Address
	consensus *comet.Consensus
	syncing   func() bool
	blocks    *comet.BlockStore
	// See [Guard.startedAt].
	started, fresh time.Time

	recalled int64 // the last height whose commit went into the record of signatures
	supplied int64 // see [chain.supply]

	lateness lateness
}

// A lateness times a height on the steady clock, since CometBFT notes its start only by the wall clock, which may be set.
type lateness struct {
	pause time.Duration // the longest between blocks
	start time.Time
	began time.Duration
}

func (l *lateness) isLate(start, wall time.Time, steady time.Duration) bool {
	if !start.Equal(l.start) {
		l.start, l.began = start, steady+min(start.Sub(wall), l.pause)
	}
	return steady-l.began > lateAfter
}

func (c *chain) view() view {
	following := !c.syncing()
	state := c.consensus.GetState()
	height := max(state.LastBlockHeight+1, state.InitialHeight)
	round := c.consensus.GetRoundState()
	v := view{
		Now: time.Now(), Started: c.started, Height: height,
		Validators: state.Validators.Validators, Next: state.NextValidators.Validators,
		NextProposer: address(state.NextValidators.GetProposer().Address),
		Voted:        votersAt(height, round, c.fresh),
		EverVoted:    votersAt(height, round, time.Time{}),
		Following:    following,
		Genesis:      state.LastBlockHeight == 0,
		NewSet:       state.LastValidators.Size() > 0 && lastblock.IsLast(state.LastValidators, state.Validators),
		LastBlock:    lastblock.IsLast(state.Validators, state.NextValidators),
		Extended:     state.ConsensusParams.ABCI.VoteExtensionsEnabled(height),
		Late:         c.lateness.isLate(round.StartTime, time.Now(), time.Since(launched)) && round.Height == height,
		Idle:         round.Step == comet.RoundStepNewRound,
		Locked:       round.LockedBlock != nil || round.Step == comet.RoundStepCommit,
		// A block's time is that of the votes for its parent, so it can't be
		// later than our start unless the block was made after it.
		Moved: state.LastBlockTime.After(c.fresh),

		Turn: Position{Height: round.Height, Round: round.Round}, Prevoted: map[int32][]byte{},
		AwaitsOwnPrevote: round.Step == comet.RoundStepPrevote && arePastPrevoting(round),
	}
	if round.Step >= comet.RoundStepPrevote {
		v.Turn.Step = stepPrevote
	}
	if round.Proposal != nil {
		v.Proposed = round.Proposal.BlockID.ToProto()
	}
	for r := range round.Round + 1 {
		if block, agreed := round.Votes.Prevotes(r).TwoThirdsMajority(); agreed {
			v.Prevoted[r] = block.Hash
		}
	}
	return v
}

// arePastPrevoting counts a precommit in the place of a prevote, which may have been lost with its node.
func arePastPrevoting(state *comet.RoundState) bool {
	prevotes, precommits := state.Votes.Prevotes(state.Round), state.Votes.Precommits(state.Round)
	var past, total int64
	for i, validator := range state.Validators.Validators {
		if total += validator.VotingPower; prevotes.GetByIndex(int32(i)) != nil || precommits.GetByIndex(int32(i)) != nil {
			past += validator.VotingPower
		}
	}
	return threshold.Quorum(past, total) // as consensus counts, whoever lies
}

// votersAt lists those who have voted at a height since a time.
func votersAt(height int64, round *comet.RoundState, since time.Time) map[address]bool {
	voters := map[address]bool{}
	for vote := range votesOf(round) {
		if vote.Height == height && vote.Timestamp.After(since) {
			voters[address(vote.ValidatorAddress)] = true
		}
	}
	return voters
}

// signatures collects what the node has seen signed since the last call, and
// what was signed just above the heights at which stragglers stand: they may be
// validators that left the set before this node started.
func (c *chain) signatures(stragglers []int64) func(*seenSignatures) {
	var commits []*types.Commit
	tip := c.blocks.Height()
	// The last tip is read again, because its commit gains the late votes with the next block.
	for h := max(c.recalled, tip-commitsToRecall, 1); h <= tip && tip > c.recalled; h++ {
		commits = append(commits, c.commit(h))
	}
	c.recalled = tip
	for _, h := range stragglers {
		if h > 0 && h < tip-commitsToRecall {
			commits = append(commits, c.commit(h+1))
		}
	}
	round := c.consensus.GetRoundState()
	return func(l *seenSignatures) {
		for _, commit := range commits {
			l.noteCommit(commit)
		}
		noteRound(l, round)
	}
}

// commit reaches pruned heights too, on a node whose archive stands behind its block store.
func (c *chain) commit(height int64) *types.Commit {
	if commit := c.blocks.LoadBlockCommit(height); commit != nil {
		return commit
	}
	return c.blocks.LoadSeenCommit(height)
}

// seenCommit has the vote extensions, if the chain has them. It reads only the block store, so it may be called while consensus waits.
func (c *chain) seenCommit(height int64) *types.ExtendedCommit {
	if commit := c.blocks.LoadBlockExtendedCommit(height); commit != nil {
		return commit
	}
	if commit := c.blocks.LoadSeenCommit(height); commit != nil {
		return commit.WrappedExtendedCommit()
	}
	return nil
}

// votesOf yields the votes that consensus holds, for the last height and this one.
func votesOf(state *comet.RoundState) iter.Seq[*types.Vote] {
	sets := []*types.VoteSet{state.LastCommit}
	// A validator's last vote is in the latest round that it reached, and
	// consensus keeps votes for up to one round ahead of its own.
	const roundsToRecall = 8
	for round := max(0, state.Round-roundsToRecall); round <= state.Round+1; round++ {
		sets = append(sets, state.Votes.Prevotes(round), state.Votes.Precommits(round))
	}
	return func(yield func(*types.Vote) bool) {
		for _, set := range sets {
			for i := range int32(set.Size()) {
				if vote := set.GetByIndex(i); vote != nil && !yield(vote) {
					return
				}
			}
		}
	}
}

func noteRound(l *seenSignatures, state *comet.RoundState) {
	for vote := range votesOf(state) {
		l.noteVote(vote.ToProto())
	}
	if state.Proposal != nil && state.Validators.Proposer != nil {
		l.note(state.Validators.Proposer.Address, proposalProof(l.chainID, state.Proposal.ToProto()))
	}
}

// A keeper is a consensus reactor that keeps some votes back, as package lastblock's does.
type keeper interface {
	KeepsOwn(*types.Vote) bool
	HasAsked(peer p2p.Peer, height int64) bool
}

// cast gives consensus a vote that the guard held, unless the height has been decided meanwhile.
func (c *chain) cast(signed *cmtproto.Vote, through p2p.Reactor) error {
	state := c.consensus.GetState()
	// Files that outlived an export have the commit below the first height, and CometBFT panics at that before it verifies anything.
	if signed.Height <= state.LastBlockHeight || signed.Height < state.InitialHeight {
		return nil
	}
	signed.ValidatorIndex, _ = state.Validators.GetByAddress(signed.ValidatorAddress)
	if !state.ConsensusParams.ABCI.VoteExtensionsEnabled(signed.Height) {
		signed.Extension, signed.ExtensionSignature = nil, nil
	}
	vote, err := types.VoteFromProto(signed)
	if err != nil {
		return err
	}
	if k, ok := through.(keeper); ok && k.KeepsOwn(vote) {
		return nil
	}
	var from p2p.ID
	if !bytes.Equal(vote.ValidatorAddress, c.self) || vote.Round > c.consensus.GetRoundState().Round {
		// Consensus takes votes for only two rounds beyond its own from one source.
		from = p2p.ID(fmt.Sprint("kept from round ", vote.Round))
	}
	_, err = c.consensus.AddVote(vote, from)
	return err
}
