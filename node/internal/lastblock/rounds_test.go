package lastblock

import (
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// deserted is a network whose old set has gone just before its last block, so that the test can sign in its place.
// No node has seen a vote at that height, and each stays in its first round.
type deserted struct {
	*network
	chain sm.State
	parts *cmttypes.PartSet
	block cmttypes.BlockID
}

// newDeserted runs these members, each a peer of those before it.
func newDeserted(n *network, members ...*member) *deserted {
	for i, m := range members {
		n.start(m, members[:i]...)
	}
	for i, old := range n.old {
		old.leaves = true
		n.start(old, append(n.old[:i:i], members...)...)
	}
	for _, m := range members {
		require.Eventually(n, func() bool { return !m.reactor().WaitSync() && m.reactor().consensus.GetLastHeight() == lastHeight-1 }, patience, time.Millisecond)
	}
	for _, old := range n.old {
		require.NoError(n, old.Switch().Stop())
	}
	d := &deserted{network: n, chain: members[0].reactor().consensus.GetState()}
	block, err := d.chain.MakeBlock(lastHeight, nil, members[0].BlockStore().LoadSeenCommit(lastHeight-1), nil, d.chain.Validators.GetProposer().Address)
	require.NoError(n, err)
	d.parts, err = block.MakePartSet(cmttypes.BlockPartSizeBytes)
	require.NoError(n, err)
	d.block = cmttypes.BlockID{Hash: block.Hash(), PartSetHeader: d.parts.Header()}
	return d
}

func (d *deserted) precommit(old *member, round int32) *cmttypes.Vote {
	index, _ := d.chain.Validators.GetByAddress(old.key.PubKey().Address())
	vote := cmttypes.MakeVoteNoError(d.T, cmttypes.NewMockPVWithParams(old.key, false, false), "chain", index, lastHeight, round, cmtproto.PrecommitType, d.block, time.Now())
	vote.ExtensionSignature = nil
	return vote
}

// hold returns the member's, which it begins if it has not yet.
func (m *member) hold() *hold {
	r := m.reactor()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.look()
	return r.hold
}

// leaveCopy writes what a member would have in an earlier life. The set's first validator had precommitted alone in each earlier round.
func (d *deserted) leaveCopy(m *member, decided int32) {
	h := newHold(d.chain, nil)
	state := &cstypes.RoundState{Round: decided, Votes: cstypes.NewHeightVoteSet("chain", lastHeight, d.chain.Validators), ProposalBlockParts: d.parts}
	for round := range decided + 1 {
		for _, old := range d.old {
			if vote := d.precommit(old, round); round == decided || vote.ValidatorIndex == 0 {
				h.keeps(vote, p2p.Envelope{}, state, time.Now())
			}
		}
	}
	h.gather(state)
	require.Len(d, h.copy(state).messages, len(d.old)+int(d.parts.Total()), "votes of other rounds could crowd the quorum out")
	require.NoError(d, h.copy(state).write(filepath.Join(m.Config().RootDir, "last_block.bin")))
}

// unscreened is a peer that the screen has yet to meet. What it notes of the true one belongs to that connection's goroutine.
type unscreened struct {
	p2p.Peer
	noted any
}

func (u *unscreened) Set(_ string, value any) { u.noted = value }

func (u *unscreened) Get(key string) any {
	if key == peerKey || key == cmttypes.PeerStateKey {
		return u.Peer.Get(key)
	}
	return u.noted
}

// hear gives a member votes, all from one peer.
func (d *deserted) hear(m *member, from *member, votes ...*cmttypes.Vote) {
	var source p2p.Peer
	require.Eventually(d, func() bool {
		source = m.Switch().Peers().Get(p2p.PubKeyToID(from.key.PubKey()))
		return source != nil
	}, patience, time.Millisecond)
	source = &unscreened{Peer: source}
	for _, vote := range votes {
		m.reactor().Receive(p2p.Envelope{Src: source, ChannelID: consensus.VoteChannel, Message: &consensusproto.Vote{Vote: vote.ToProto()}})
	}
}

// receipts gives a member the word of some next validators.
func (d *deserted) receipts(m *member, of ...*member) {
	for _, next := range of {
		receipt, err := next.signer().receipt("chain", lastHeight, d.chain.NextValidators)
		require.NoError(d, err)
		require.NoError(d, m.reactor().takeReceipt(receipt))
	}
}

// The votes of the earlier rounds are gone, so nothing brings any node to the round of the quorum.
func TestOneCopyOfTheLastBlockIsEnoughInWhicheverRoundItWasDecided(t *testing.T) {
	t.Parallel()
	for _, round := range []int32{1, 2, 40} {
		t.Run(fmt.Sprint("round ", round), func(t *testing.T) {
			n := newNetwork(t)
			next := n.fourNext()[:3]
			d := newDeserted(n, next...)
			d.leaveCopy(next[0], round)
			next[0].reactor().recall(next[0].hold())
			n.await(lastHeight+1, next...)
		})
	}
}

// As after the old set has lost its consensus logs: every node learns of the quorum, and none has the block in memory.
func TestAHeldBlockThatOnlyAGuardHasReachesTheNextSet(t *testing.T) {
	n := newNetwork(t)
	next := n.fourNext()
	members := []*member{next[0], next[1], next[2], n.sentry}
	d := newDeserted(n, members...)
	n.sentry.prevoted.Store(d.parts)
	d.hear(n.sentry, next[0], d.precommit(n.old[0], 0), d.precommit(n.old[1], 0))
	n.await(lastHeight+1, members...)
}

// Receipts are small, so a peer may have those of a third and not the block. It sends them as soon as the node is back.
func TestACopyIsCommittedThoughReceiptsEndedTheHoldBeforeItWasRead(t *testing.T) {
	n := newNetwork(t)
	next := n.fourNext()
	d := newDeserted(n, next[0])
	next[0].reactor().starting.Lock() // as while consensus replays its log
	d.leaveCopy(next[0], 0)
	h := next[0].hold()
	d.receipts(next[0], next[:2]...)
	next[0].reactor().starting.Unlock()
	next[0].reactor().recall(h)
	n.await(lastHeight, next[0])
}

// Consensus takes votes for only two far rounds from one peer. It drops the third, which the hold has let it have.
func TestAVoteThatConsensusHadNoRoomForIsCountedWhenTheHoldEnds(t *testing.T) {
	n := newNetwork(t)
	next := n.fourNext()
	d := newDeserted(n, next[0], n.sentry)
	d.hear(n.sentry, next[0], d.precommit(n.old[0], 3), d.precommit(n.old[0], 4), d.precommit(n.old[0], 5), d.precommit(n.old[1], 5))
	d.receipts(n.sentry, next[1:3]...)
	require.Eventually(t, func() bool { return n.sentry.reactor().consensus.GetRoundState().Step == cstypes.RoundStepCommit }, patience, time.Millisecond)
}

// Consensus drops a round's proposal as it enters the next, though that be only to commit the same block. No peer sends it again.
func TestABlockThatWasProposedInAnEarlierRoundIsCommittedWhenTheHoldEnds(t *testing.T) {
	n := newNetwork(t)
	next := n.fourNext()
	d := newDeserted(n, n.sentry)
	held, proposal := n.sentry.reactor(), cmttypes.NewProposal(lastHeight, 0, -1, d.block)
	for _, old := range n.old {
		if old.key.PubKey().Equals(d.chain.Validators.GetProposer().PubKey) {
			proposal.Signature, _ = old.key.Sign(cmttypes.ProposalSignBytes("chain", proposal.ToProto()))
		}
	}
	require.NoError(t, held.consensus.SetProposalAndBlock(proposal, nil, d.parts, "a peer"))
	require.Eventually(t, func() bool { return held.consensus.GetRoundState().ProposalBlock != nil }, patience, time.Millisecond)

	if vote := d.precommit(n.old[0], 1); !held.KeepsOwn(vote) {
		held.deliver([]p2p.Envelope{unsent(vote)})
	}
	require.True(t, held.KeepsOwn(d.precommit(n.old[1], 1)))
	d.receipts(n.sentry, next[:2]...)
	n.await(lastHeight, n.sentry)
}

// It drops a vote if that validator has opened too many far rounds, and has room once another's has opened this one.
func TestAPeerInAnEarlierRoundIsSentAQuorumAgainAndNothingLess(t *testing.T) {
	d := newDeparting(t, 1, 1, 1, 1)
	sentAfter := func(wait time.Duration) (votes int) {
		d.wire.sent = nil
		d.after(wait)
		for _, message := range d.wire.sent {
			if _, isVote := message.(*consensusproto.Vote); isVote {
				votes++
			}
		}
		return votes
	}
	for index := int32(1); index <= 3; index++ {
		require.Zero(t, sentAfter(0))
		vote := cmttypes.MakeVoteNoError(t, d.keys[index], "chain", index, lastHeight, 7, cmtproto.PrecommitType, theBlock, d.now)
		vote.ExtensionSignature = nil
		d.keeps(vote, p2p.Envelope{}, &d.round, d.now)
	}
	require.Equal(t, 3, sentAfter(0))
	require.Zero(t, sentAfter(0))
	require.Equal(t, 3, sentAfter(repeatTime))
}

// A sentry sends it once, as soon as the node is at the last block. If it were dropped, its signer could vote there again.
func TestAVoteAtTheNextHeightIsKeptThoughItIsTheFirstThatTheNodeHears(t *testing.T) {
	n := newNetwork(t)
	next := n.fourNext()
	var shown atomic.Int64
	next[0].shown = func(vote *cmtproto.Vote) { shown.Store(vote.Height) }
	d := newDeserted(n, next[0], n.sentry)
	vote := d.prevoteAfter(next[0], 0)
	d.hear(next[0], n.sentry, vote)
	next[0].hold()
	require.True(t, next[0].reactor().witnesses.Load().hasVoted(vote.ValidatorIndex))
	require.EqualValues(t, lastHeight+1, shown.Load(), "or an override would let it vote there again")
}

func (d *deserted) prevoteAfter(next *member, round int32) *cmttypes.Vote {
	index, _ := d.chain.NextValidators.GetByAddress(next.key.PubKey().Address())
	return cmttypes.MakeVoteNoError(d.T, cmttypes.NewMockPVWithParams(next.key, false, false), "chain", index, lastHeight+1, round, cmtproto.PrevoteType, theBlock, time.Now())
}

// The key's own vote is all that the hold lacks, and the guard is busy, as with a slow signer.
func TestAVoteOfTheNodesOwnKeyEndsNoHoldBeforeTheGuardHasSeenIt(t *testing.T) {
	n := newNetwork(t)
	next := n.fourNext()
	var seen atomic.Bool
	next[0].shown = func(*cmtproto.Vote) {
		time.Sleep(100 * time.Millisecond)
		seen.Store(true)
	}
	d := newDeserted(n, next[0], n.sentry)
	d.receipts(next[0], next[1])
	require.NotNil(t, next[0].hold())
	d.hear(next[0], n.sentry, d.prevoteAfter(next[0], 0))
	require.Nil(t, next[0].hold())
	require.True(t, seen.Load())
}

// The hold keeps only a key's first prevote. An override must not go by that one.
func TestTheGuardIsShownItsKeysVotesOfLaterRoundsAndNoForgery(t *testing.T) {
	n := newNetwork(t)
	next := n.fourNext()
	var round atomic.Int32
	next[0].shown = func(vote *cmtproto.Vote) { round.Store(max(round.Load(), vote.Round)) }
	d := newDeserted(n, next[0], n.sentry)
	d.hear(next[0], n.sentry, d.prevoteAfter(next[0], 0), d.prevoteAfter(next[0], 2), d.prevoteAfter(next[1], 3))
	forged := d.prevoteAfter(next[0], 0)
	forged.Round = 4
	require.True(t, next[0].reactor().keeps(forged.ToProto(), unsent(forged)), "as from a listed peer, which is not screened")
	require.EqualValues(t, 2, round.Load())
}
