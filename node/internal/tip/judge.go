package tip

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/catchup"
	"example.org/changeover/node/internal/remote"
	"example.org/changeover/node/internal/threshold"
)

// A block is late, and then overdue, this long after the pause that validators make between blocks.
const lateAfter, overdueAfter = time.Second, 2 * time.Second

// Sources are what a snapshot is judged from.
type Sources struct {
	Comet   *comet.Node
	States  comet.StateStore
	Timers  *cmtconfig.ConsensusConfig
	Peers   *catchup.Reactor
	Servers remote.Servers
	Rounds  *comet.Consensus
	// Consensus takes a message as the consensus reactor does.
	Consensus func(p2p.Envelope)
	// Self is the address of the node's consensus key.
	Self cmttypes.Address
	// Reached is a height that the chain is known to have reached, from outside the node's data.
	Reached       int64
	InitialHeight int64
	// These report whether a quorum, or a third of the power, has said within some time that a height is still open.
	Undecided, Stalled func(height int64, within, lead time.Duration) bool
	// Synchronised, if set, stands in for the kernel's word on its clock.
	Synchronised func() bool
}

type judge struct {
	Sources
	attached time.Time
	clock    *catchup.Clock
	verdict  atomic.Pointer[catchup.Verdict] // the last
	survey   *survey
	inHand   atomic.Pointer[inHand]
	// synchronised is renewed by [Tip.Run], so that no query makes a system call.
	synchronised atomic.Bool
}

// Attach gives the tip its sources. Until then the node is [Behind].
func (t *Tip) Attach(sources Sources) {
	j := &judge{Sources: sources, attached: time.Now(), clock: &t.clock, survey: newSurvey(len(sources.Servers))}
	if j.Synchronised == nil {
		j.Synchronised = kernelIsSynchronised
	}
	t.clock.Recall(t.Last().Height, j.held)
	j.verdict.Store(new(catchup.Verdict))
	t.judge.Store(j)
}

// Now is judged afresh for each caller, so that the first request after a pause is not answered on what was true before it.
func (t *Tip) Now() Snapshot {
	at := t.last.Load()
	last := at.Block
	now := Snapshot{Block: last, Vouched: at.vouched(), Halted: at.halted, Late: true, Overdue: true, promptly: at.signed > 0 && at.signed >= last.Height-1}
	j := t.judge.Load()
	if j == nil {
		return now
	}
	now.Surveyed = j.survey.completeAt(last.Height) // before the view, which then has whatever the answers proved
	now.View = j.view(last)
	verdict := catchup.Judge(now.View, *j.verdict.Load())
	j.verdict.Store(&verdict)
	now.Standing, now.inHand = verdict.Standing, j.inHandSince(last.Height, now.View.Executing)
	sinceDue := time.Since(now.due())
	now.Late = sinceDue >= lateAfter || now.View.Slow() || now.Standing < Current
	now.Overdue = sinceDue > overdueAfter || now.Standing < Current
	return now
}

// due is when the next block should come. The validators may pause for longer than the node's own setting.
func (s Snapshot) due() time.Time { return s.Committed.Add(max(s.View.Pace, s.View.BlockInterval)) }

func (j *judge) view(last Block) catchup.View {
	now := time.Now()
	view := catchup.View{
		Now:           now,
		Stepped:       now.Round(0).Sub(j.attached.Round(0)) - now.Sub(j.attached),
		Self:          j.Self,
		Height:        last.Height,
		Reached:       j.Reached,
		BlockInterval: j.Timers.TimeoutCommit,
		BlockSyncing:  j.Comet.ConsensusReactor().WaitSync(),
		Executing:     j.Comet.BlockStore().Height() > last.Height,
		Synchronised:  j.synchronised.Load(),
	}
	view = j.clock.Complete(j.Peers.Complete(view), func() (catchup.Arrival, bool) { return j.arrivalOf(last) })
	next := max(last.Height+1, j.InitialHeight)
	view.Stalled = j.Stalled(next, catchup.BlockSlack, view.Lead)
	view.Undecided = view.Stalled && j.Undecided(next, catchup.BlockSlack, view.Lead)
	return view
}

// arrivalOf dates a block by its own commit, as the next block will be. Its own time is that of its parent's.
func (j *judge) arrivalOf(block Block) (catchup.Arrival, bool) {
	if block.Committed.IsZero() {
		return catchup.Arrival{}, false
	}
	commit := j.Comet.BlockStore().LoadSeenCommit(block.Height)
	state, err := j.States.Load()
	if commit == nil || err != nil || state.LastBlockHeight > block.Height {
		return catchup.Arrival{}, false
	}
	signers := state.LastValidators
	if state.LastBlockHeight < block.Height { // CometBFT saves its state after the application has
		signers = state.Validators
	}
	_, self := signers.GetByAddress(j.Self)
	needed := self != nil && threshold.Veto(self.VotingPower, signers.TotalVotingPower()) // no liar matters: the key is our own
	decided, err := comet.MedianTime(commit, signers)
	return catchup.Arrival{
		Proposed: block.Time, Decided: decided, Committed: block.Committed, Needed: needed, Prompt: commit.Round == 0, Idle: j.mayHaveIdled(block.Height),
		Unheard: self != nil && !needed && !j.isInCommit(block.Height-1),
	}, err == nil
}

// isInCommit reports whether the block after a height carries this node's precommit for it.
func (j *judge) isInCommit(height int64) bool {
	commit := j.Comet.BlockStore().LoadBlockCommit(height)
	return commit != nil && slices.ContainsFunc(commit.Signatures, func(s cmttypes.CommitSig) bool { return bytes.Equal(s.ValidatorAddress, j.Self) })
}

// held describes a block of an earlier process, by the next one.
func (j *judge) held(height int64) (catchup.Arrival, bool) {
	blocks := j.Comet.BlockStore()
	block, next := blocks.LoadBlockMeta(height), blocks.LoadBlockMeta(height+1)
	if block == nil || next == nil {
		return catchup.Arrival{}, false
	}
	return catchup.Arrival{Proposed: block.Header.Time, Decided: next.Header.Time, Idle: j.mayHaveIdled(height)}, true
}

// mayHaveIdled follows CometBFT, which makes a block at once if that has a new app hash to show, whatever create_empty_blocks says.
func (j *judge) mayHaveIdled(height int64) bool {
	before, block := j.Comet.BlockStore().LoadBlockMeta(height-1), j.Comet.BlockStore().LoadBlockMeta(height)
	return before == nil || block == nil || bytes.Equal(before.Header.AppHash, block.Header.AppHash)
}
