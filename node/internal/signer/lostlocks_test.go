package signer_test

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/abci/example/kvstore"
	cmtcfg "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/libs/log"
	cmtnode "github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	cmtconsensus "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/signer"
)

const (
	// contested is the height at which messages are delayed.
	contested = 5
	// stallLimit is that of promise 4.7.
	stallLimit = time.Minute
)

// A delay says which messages of the contested height have yet to reach a node. It is given nil for a proposal or a block part.
type delay func(vote *cmtproto.Vote) bool

type delaying struct {
	*consensus.Reactor
	delays delay
}

func (r delaying) Receive(e p2p.Envelope) {
	var late bool
	switch m := e.Message.(type) {
	case *cmtconsensus.Vote:
		late = m.Vote.Height == contested && r.delays(m.Vote)
	case *cmtconsensus.Proposal:
		late = m.Proposal.Height == contested && r.delays(nil)
	case *cmtconsensus.BlockPart:
		late = m.Height == contested && r.delays(nil)
	}
	if !late {
		r.Reactor.Receive(e)
	}
}

// startDelayed is start, with delays, which may be nil, and a timer for proposals.
func (n *node) startDelayed(proposalTime time.Duration, delays delay) {
	cfg, logger := n.config(), log.NewNopLogger()
	cfg.Consensus.TimeoutPropose = proposalTime
	protected, err := signer.Open(cfg, chainID, logger)
	require.NoError(n.t, err)
	protected.Signer = tapped{protected.Signer, n}
	n.guard, err = signer.New(protected)
	require.NoError(n.t, err)
	n.comet, err = cmtnode.NewNode(cfg, n.guard, n.nodeKey, proxy.NewLocalClientCreator(kvstore.NewInMemoryApplication()),
		func() (*types.GenesisDoc, error) { return n.genesis, nil }, openStore,
		cmtnode.DefaultMetricsProvider(cfg.Instrumentation), logger)
	require.NoError(n.t, err)
	require.NoError(n.t, n.guard.Attach(n.comet))
	if delays != nil {
		cmtnode.CustomReactors(map[string]p2p.Reactor{"CONSENSUS": delaying{n.comet.ConsensusReactor(), delays}})(n.comet)
	}
	n.run()
}

// fourEquals returns four honest validators, of which the first proposes at the contested height.
func fourEquals(t *testing.T) (a, b, c, d *node) {
	n := newNetwork(t, true, 1, 1, 1, 1)
	n.backups = true
	i := n.proposer(0)
	return n.nodes[i], n.nodes[(i+1)%4], n.nodes[(i+2)%4], n.nodes[(i+3)%4]
}

// proposer is the index of the node whose turn a round of the contested height is, among equals.
func (n *network) proposer(round int32) int {
	var validators []*types.Validator
	for _, v := range n.nodes {
		validators = append(validators, types.NewValidator(v.key.PubKey(), 1))
	}
	proposer := types.NewValidatorSet(validators).CopyIncrementProposerPriority(contested - 1 + round).Proposer
	return slices.IndexFunc(n.nodes, func(v *node) bool { return v.key.PubKey().Equals(proposer.PubKey) })
}

// nothingFrom delays proposals, parts, and the votes of some validators.
func nothingFrom(voters ...*node) delay {
	return func(vote *cmtproto.Vote) bool {
		return vote == nil || slices.ContainsFunc(voters, func(v *node) bool { return slices.Equal(v.key.PubKey().Address(), vote.ValidatorAddress) })
	}
}

func noPrecommits(vote *cmtproto.Vote) bool { return vote.GetType() == cmtproto.PrecommitType }

func (n *node) awaitSigned(round int32, step int8) {
	n.t.Helper()
	require.Eventually(n.t, func() bool {
		last := n.lastSigned()
		return last.Height == contested && (last.Round > round || last.Round == round && last.Step >= step)
	}, deadline, poll, "%v", doubts{n.network})
}

// commitAlone has a, b and c precommit a block. Only a hears of the quorum and commits. d hears nothing of a. Then all stop.
func commitAlone(t *testing.T) (saved types.BlockID, b, c, d *node) {
	a, b, c, d := fourEquals(t)
	a.startDelayed(8*time.Second, nil)
	b.startDelayed(8*time.Second, noPrecommits)
	c.startDelayed(8*time.Second, noPrecommits)
	d.startDelayed(time.Second, nothingFrom(a))
	require.Eventually(t, func() bool { return a.height() == contested }, deadline, poll)
	d.awaitSigned(1, 2)
	saved = a.comet.BlockStore().LoadSeenCommit(contested).BlockID
	stop(a, b, c, d)
	return saved, b, c, d
}

// requireNoRival accepts a stall, or the same block.
func requireNoRival(t *testing.T, saved types.BlockID, witness *node) {
	t.Helper()
	for end := time.Now().Add(40 * time.Second); witness.height() < contested && time.Now().Before(end); {
		time.Sleep(poll)
	}
	require.Empty(t, witness.doubleSigns())
	if commit := witness.comet.BlockStore().LoadSeenCommit(contested); commit != nil {
		require.Equal(t, saved.Hash.String(), commit.BlockID.Hash.String(), "height %d has two committed blocks", contested)
	}
	t.Log(doubts{witness.network})
}

// tearLog leaves the consensus log as a loss of power can: all that was synced is whole, and
// of one more record the length and the first half reached the disk, and the rest is zeros.
func (n *node) tearLog() {
	path := n.config().Consensus.WalFile()
	written, err := os.ReadFile(path)
	require.NoError(n.t, err)
	var last []byte
	for rest := written; len(rest) > 0; rest = rest[len(last):] {
		last = rest[:8+binary.BigEndian.Uint32(rest[4:])]
	}
	torn := slices.Clone(last)
	clear(torn[8+(len(torn)-8)/2:])
	require.NoError(n.t, os.WriteFile(path, slices.Concat(written, torn), 0o600))
}

// checkData does what the node does at each start, before it opens a database.
func (n *node) checkData() {
	findings, err := datadir.New(n.data(), nil).Repair(true)
	require.NoError(n.t, err)
	for _, finding := range findings {
		n.t.Log(n.name, finding.Entry, finding.Err, finding.Remedy)
	}
}

func TestValidatorsThatMendTheirDataDoNotCommitARivalBlock(t *testing.T) {
	t.Parallel()
	for name, mishap := range map[string]func(*node){
		"control: a torn log, left to CometBFT": (*node).tearLog,
		"a torn log":                            func(n *node) { n.tearLog(); n.checkData() },
		"no log":                                func(n *node) { require.NoError(n.t, os.Remove(n.config().Consensus.WalFile())) },
		"a log that does not fit the order":     (*node).shiftProposers,
		"a damaged database": func(n *node) {
			require.NoError(n.t, datadir.New(n.data(), nil).MarkUnusable())
			n.checkData()
		},
	} {
		t.Run(name, func(t *testing.T) {
			saved, b, c, d := commitAlone(t)
			mishap(b)
			mishap(c)
			start(b, c, d)
			requireNoRival(t, saved, d)
		})
	}
}

// shiftProposers changes the order as a mend of it might, so that the proposals in the log are refused when it is replayed.
func (n *node) shiftProposers() {
	db, err := cmtcfg.DefaultDBProvider(&cmtcfg.DBContext{ID: "state", Config: n.config()})
	require.NoError(n.t, err)
	defer db.Close()
	states := sm.NewStore(db, sm.StoreOptions{})
	state, err := states.Load()
	require.NoError(n.t, err)
	state.Validators.IncrementProposerPriority(1)
	state.NextValidators.IncrementProposerPriority(1)
	require.NoError(n.t, states.Bootstrap(state))
}

func requireResumesWith(t *testing.T, saved types.BlockID, witness *node) {
	t.Helper()
	require.Eventually(t, func() bool { return witness.height() >= contested }, stallLimit, poll, "three of four are up: %v", doubts{witness.network})
	requireNoRival(t, saved, witness)
}

// The block is only in the logs of two that have fetched their state again, and CometBFT replays neither.
func TestValidatorsThatMendTheirDataProposeTheBlockThatTheyAreLockedOn(t *testing.T) {
	saved, b, c, d := commitAlone(t)
	for _, mended := range []*node{b, c} {
		require.NoError(t, datadir.New(mended.data(), nil).MarkUnusable())
		mended.checkData()
		require.NoError(t, os.RemoveAll(filepath.Join(mended.home, "config", "prevoted")))
	}
	start(b, c, d)
	requireResumesWith(t, saved, d)
}

func TestAWipedValidatorThatAloneIsLockedDoesNotStallAQuorum(t *testing.T) {
	wipeTheOnlyLock(t, func(*node) {})
}

// b alone hears a's prevote, and locks. Then a is gone, and b is wiped, with its copy of the block. Only c has that.
func wipeTheOnlyLock(t *testing.T, befallsC func(*node)) {
	t.Helper()
	a, b, c, d := fourEquals(t)
	noneOfA := func(vote *cmtproto.Vote) bool { return vote != nil && nothingFrom(a)(vote) }
	a.startDelayed(8*time.Second, func(vote *cmtproto.Vote) bool { return vote != nil })
	b.startDelayed(8*time.Second, func(vote *cmtproto.Vote) bool {
		return vote != nil && (vote.Type == cmtproto.PrecommitType || nothingFrom(d)(vote))
	})
	c.startDelayed(3*time.Second, noneOfA)
	var prompt atomic.Bool
	d.startDelayed(time.Second, func(vote *cmtproto.Vote) bool { return !prompt.Load() && nothingFrom(a)(vote) })
	c.awaitSigned(1, 2)
	d.awaitSigned(1, 2)
	stop(a, b)
	prompt.Store(true)
	b.wipe()
	require.NoError(t, os.RemoveAll(filepath.Join(b.home, "config", "prevoted")))
	befallsC(c)
	start(b)
	require.Eventually(t, func() bool { return d.height() >= contested }, stallLimit, poll, "three of four are up: %v", doubts{d.network})
	require.Empty(t, d.doubleSigns())
}

func TestAStallEndsThoughNoRunningNodeHasTheLockedBlock(t *testing.T) {
	t.Parallel()
	t.Run("the logs are deleted", func(t *testing.T) {
		saved, b, c, d := commitAlone(t)
		require.NoError(t, os.Remove(b.config().Consensus.WalFile()))
		require.NoError(t, os.Remove(c.config().Consensus.WalFile()))
		start(b, c, d)
		requireResumesWith(t, saved, d)
	})
	t.Run("it is decided, so nobody proposes again", func(t *testing.T) {
		a, b, c, d := fourEquals(t)
		a.startDelayed(8*time.Second, nil)
		b.startDelayed(8*time.Second, noPrecommits)
		c.startDelayed(8*time.Second, noPrecommits)
		d.startDelayed(8*time.Second, func(vote *cmtproto.Vote) bool { return vote == nil })
		require.Eventually(t, func() bool { return a.height() == contested && d.roundState().Step == cstypes.RoundStepCommit }, deadline, poll)
		saved := a.comet.BlockStore().LoadSeenCommit(contested).BlockID
		stop(a, b, c, d)
		require.NoError(t, os.Remove(b.config().Consensus.WalFile()))
		require.NoError(t, os.Remove(c.config().Consensus.WalFile()))
		start(b, c, d)
		requireResumesWith(t, saved, d)
	})
	t.Run("only one that is not locked may propose it", func(t *testing.T) {
		wipeTheOnlyLock(t, func(c *node) {
			stop(c)
			require.NoError(t, os.Remove(c.config().Consensus.WalFile()))
			start(c)
		})
	})
}

// c alone locks in the first round, and b alone in the second, on another block. Then a is gone,
// and b is wiped, and with it a's second prevote, without which c is not released.
func TestTwoKeysLockedOnDifferentBlocksDoNotStallAQuorum(t *testing.T) {
	a, b, c, d := fourEquals(t)
	if c == c.nodes[c.proposer(1)] {
		b, c = c, b
	}
	var prompt, secondRound atomic.Bool
	from := func(voter *node, round int32, vote *cmtproto.Vote) bool {
		return vote != nil && vote.Round == round && nothingFrom(voter)(vote)
	}
	a.startDelayed(8*time.Second, func(vote *cmtproto.Vote) bool { return from(c, 0, vote) || vote != nil && vote.Round > 0 })
	b.startDelayed(8*time.Second, func(vote *cmtproto.Vote) bool {
		return from(c, 0, vote) || vote != nil && vote.Round == 1 && vote.Type == cmtproto.PrecommitType
	})
	c.startDelayed(3*time.Second, func(vote *cmtproto.Vote) bool { return !prompt.Load() && from(a, 1, vote) })
	d.startDelayed(time.Second, func(vote *cmtproto.Vote) bool {
		if vote.GetType() == cmtproto.PrecommitType {
			secondRound.Store(true)
		}
		return !prompt.Load() && (vote == nil && !secondRound.Load() || from(c, 0, vote) || from(a, 1, vote))
	})
	c.awaitSigned(2, 2)
	d.awaitSigned(2, 2)
	stop(a, b)
	prompt.Store(true)
	b.wipe()
	start(b)
	require.Eventually(t, func() bool { return d.height() >= contested }, stallLimit, poll, "three of four are up: %v", doubts{d.network})
}

// One validator of four is gone. Another had prevoted when it lost power, and no other has heard that.
func TestOneTornConsensusLogDoesNotStallAQuorum(t *testing.T) {
	t.Parallel()
	for name, mishap := range map[string]func(*node){
		"control: left to CometBFT": (*node).tearLog,
		"checked by the node":       func(n *node) { n.tearLog(); n.checkData() },
		"lost":                      func(n *node) { require.NoError(n.t, os.Remove(n.config().Consensus.WalFile())) },
	} {
		t.Run(name, func(t *testing.T) {
			a, b, c, d := fourEquals(t)
			a.startDelayed(8*time.Second, nil)
			b.startDelayed(8*time.Second, nil)
			c.startDelayed(time.Second, nothingFrom(a, b))
			d.startDelayed(time.Second, nothingFrom(a, b))
			for _, v := range []*node{b, c, d} {
				v.awaitSigned(0, 2)
			}
			stop(a, b, c, d)
			mishap(b)
			start(b, c, d)
			require.Eventually(t, func() bool { return d.height() >= contested }, stallLimit, poll, "three of four are up: %v", doubts{d.network})
		})
	}
}

// Two of four lose their data at one height, one after the other. The guard is to count both.
func TestAValidatorThatLostItsLockStillCountsAfterARestart(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"control: it keeps running": false, "it is restarted": true} {
		t.Run(name, func(t *testing.T) {
			saved, b, c, d := commitAlone(t)
			b.wipe()
			var prompt atomic.Bool
			nobodyLearnsMore := func(vote *cmtproto.Vote) bool { // of the first block, and the second round does not end
				ofA := vote != nil && !nothingFrom(b, c, d)(vote)
				return !prompt.Load() && (vote == nil || ofA || vote.Round > 0 && vote.Type == cmtproto.PrecommitType)
			}
			for _, v := range []*node{b, c, d} {
				v.startDelayed(time.Second, nobodyLearnsMore)
			}
			for _, v := range []*node{b, c, d} {
				v.awaitSigned(1, 3) // only a quarter has lost its sign state, so b may
			}

			stop(c)
			c.wipe()
			if restarts {
				stop(b)
			}
			prompt.Store(true)
			if restarts {
				start(b)
			}
			start(c)
			requireNoRival(t, saved, d)
		})
	}
}

// The proposer is gone. Another validator prevotes nil and stops, and the last two precommit nil. It is the only one to lose anything.
func TestAValidatorWipedAfterItsPrevoteEndsTheStall(t *testing.T) {
	t.Parallel()
	for name, wiped := range map[string]bool{"control: it keeps its disk": false, "it is wiped": true} {
		t.Run(name, func(t *testing.T) {
			a, b, c, d := fourEquals(t)
			a.startDelayed(time.Second, nil)
			var prompt atomic.Bool
			untilThen := func(vote *cmtproto.Vote) bool { return !prompt.Load() && nothingFrom(a)(vote) }
			b.startDelayed(time.Second, untilThen)
			d.startDelayed(time.Second, untilThen)
			c.startDelayed(time.Second, nothingFrom(a, b, d))
			b.awaitSigned(0, 3)
			d.awaitSigned(0, 3)
			stop(a, c)
			prompt.Store(true)
			if wiped {
				c.wipe()
			}
			c.startDelayed(cmtcfg.DefaultConsensusConfig().TimeoutPropose, nil)
			require.Eventually(t, func() bool { return d.height() >= contested }, stallLimit, poll, "three of four are up: %v", doubts{d.network})
		})
	}
}

// The first keeps its precommit and the block to itself, and shows the commit to the others as they restart.
func TestValidatorsThatAreShownACommitAndNeverItsBlockCommitTheirOwnCopy(t *testing.T) {
	a, b, c, d := fourEquals(t)
	a.startDelayed(8*time.Second, nil)
	b.startDelayed(8*time.Second, noPrecommits)
	c.startDelayed(8*time.Second, noPrecommits)
	d.startDelayed(time.Second, nothingFrom(a))
	require.Eventually(t, func() bool { return a.height() == contested }, deadline, poll)
	commit := a.comet.BlockStore().LoadSeenCommit(contested)
	stop(a, b, c, d)
	b.proof, c.proof, d.proof = commit, commit, commit
	start(b, c, d)
	require.Eventually(t, func() bool { return d.height() > contested }, stallLimit, poll, "the stall goes on: %v", doubts{d.network})
	requireNoRival(t, commit.BlockID, d)
}
