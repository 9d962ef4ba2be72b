package signer

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
	changeover "example.org/changeover/x/changeover/types"
)

func TestNoWaitLetsAStandbySign(t *testing.T) {
	h := newTenant(t, otherHome, keyNumber(9))
	h.view.Heights = map[string]int64{"peer": 100}
	h.stall()
	require.ErrorIs(t, h.vote(), errLeasedAway)
	h.say(present, 5)
	h.pass(2 * longEnough)
	require.ErrorIs(t, h.vote(), errLeasedAway)
	h.view.Late = false
	require.True(t, h.blocks(longWithoutALease))
	require.Error(t, h.vote(), "though its claims reach no block")

	h.stall()
	require.Equal(t, "no_lease", h.guard.Status().Cause)
	require.NoError(t, h.guard.override(order{h.guard.Status().Override, h.view.Now}))
	h.pass(1)
	require.NoError(t, h.vote())
}

func TestAStandbyDoesNotVoteAhead(t *testing.T) {
	for home, votes := range map[string]bool{string(thisHome): true, string(otherHome): false} {
		h := newTenant(t, []byte(home), keyNumber(0))
		h.view, h.peer = newHolder(t).view, bulletin{}
		h.pass(2 * unguardedTicks)
		err := h.guard.SignAhead(&cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 11}, nil, nil)
		require.Equal(t, votes, err == nil, err)
	}
}

func TestAStandbyThatGetsTheLeaseInTheOldSetsLastBlockDoesNotContradictAVoteAhead(t *testing.T) {
	for home, votes := range map[string]bool{string(thisHome): true, string(otherHome): false} {
		h := newTenant(t, []byte(home), keyNumber(9))
		require.True(t, h.blocks(3))
		h.give(h.lease.self)
		h.view.NewSet = true
		h.stall()
		require.Equal(t, votes, h.vote() == nil)
	}
}

// broken refuses as a signer does whose hardware is away.
type broken struct{ types.PrivValidator }

func (broken) SignProposal(string, *cmtproto.Proposal) error {
	return errors.New("no answer from the hardware")
}

func TestAStandbySignsInAStallOnlyIfItsSignerHasTheHoldersVotes(t *testing.T) {
	votedAt := func(at Position) types.PrivValidator {
		key := keyWithMemory(t)
		require.NoError(t, key.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: at.Height, Round: at.Round}))
		return key
	}
	granting := keyWithMemory(t)
	require.NoError(t, granting.SignProposal(simChain, (&changeover.HeartbeatKeyGrant{Height: 99}).Proposal()))
	proposedIn := func(round int32) types.PrivValidator {
		key := keyWithMemory(t)
		require.NoError(t, key.SignProposal(simChain, &cmtproto.Proposal{Type: cmtproto.ProposalType, Height: 100, Round: round, BlockID: blockNumber(1)}))
		return key
	}
	seen := Position{99, 0, stepPrecommit}
	for name, c := range map[string]struct {
		signer types.PrivValidator
		shared bool
	}{
		"the holder's":                   {votedAt(seen), true},
		"the holder's, and further on":   {votedAt(Position{Height: 100, Round: 2}), true},
		"the holder's, after a proposal": {proposedIn(0), true},
		"one with a stall's warrant":     {proposedIn(1), false},
		"its own":                        {keyWithMemory(t), false},
		"its own, which once voted":      {votedAt(Position{Height: 40}), false},
		"one that another standby uses":  {granting, false},
		"one that fails":                 {broken{votedAt(seen)}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newTenant(t, otherHome, keyNumber(9))
			h.config.VotedSince, h.view.Heights = openOn(t, c.signer).VotedSince, map[string]int64{"peer": 100}
			h.restart()
			h.show(seen)
			h.stall()
			require.Equal(t, c.shared, h.vote() == nil, h.why)
		})
	}
}

// moveTo starts the tenant on a disk, with a copy of whatever files it has.
func (h *tenant) moveTo(home []byte) {
	folder := h.t.TempDir()
	if h.config.SignStateFile != "" {
		require.NoError(h.t, os.CopyFS(folder, os.DirFS(filepath.Dir(h.config.SignStateFile))))
	}
	h.config.SignStateFile, h.config.BackupFile = filepath.Join(folder, "state.json"), filepath.Join(folder, "backup.json")
	h.config.Home, h.config.LastSigned = home, h.remembered
	h.restart()
}

func TestAHomeThatMovedIsTheHolderOnlyIfItCameWholeFromACleanStop(t *testing.T) {
	for name, c := range map[string]struct {
		before func(*tenant)
		holds  bool
	}{
		"a clean stop":            {func(h *tenant) { h.guard.end() }, true},
		"two moves and a crash":   {func(h *tenant) { h.guard.end(); h.moveTo([]byte("a third")); h.restart(); h.guard.end() }, true},
		"a crash":                 {func(*tenant) {}, false},
		"a copy after a restart":  {func(h *tenant) { h.guard.end(); h.restart() }, false},
		"another p2p key":         {func(h *tenant) { h.guard.end(); h.config.P2P = []byte("another") }, false},
		"no sign state":           {func(h *tenant) { h.guard.end(); h.remembered = Position{} }, false},
		"the original has signed": {func(h *tenant) { h.guard.end(); h.show(Position{h.height, 0, stepPrecommit}) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newTenant(t, nil, keyNumber(0))
			h.config.P2P = []byte("moved")
			h.moveTo(thisHome)
			h.take()
			h.config.LastSigned = h.remembered
			c.before(h)
			h.moveTo(otherHome)
			h.view.Height, h.height = h.height+1, h.height+1
			h.stall()
			require.Equal(t, c.holds, h.vote() == nil, h.why)
		})
	}
}

func TestAHomeWhoseP2PKeyIsLaidOutAnewIsStillTheHolder(t *testing.T) {
	for key, holds := range map[string]bool{"the same": TellsCopies(t.TempDir()), "a clone's": false} {
		h := newTenant(t, nil, keyNumber(0))
		h.config.P2P = []byte("the same")
		h.moveTo(thisHome)
		h.take()
		h.config.Home, h.config.P2P, h.config.LastSigned = otherHome, []byte(key), h.remembered
		h.view.Height, h.height = h.height+1, h.height+1
		h.restart()
		h.stall()
		require.Equal(t, holds, h.vote() == nil, h.why)
	}
}

func TestAnEarlierLifesClaimDoesNotMakeAStandbyOfItsHome(t *testing.T) {
	h := newTenant(t, nil, keyNumber(0))
	h.moveTo(thisHome)
	require.True(t, h.blocks(2))
	pending := h.lease.self
	h.restart()
	h.stall()
	h.give(pending)
	require.NoError(t, h.vote())
}

func TestACloneThatHasSeenItsOriginalVoteStops(t *testing.T) {
	h := newTenant(t, thisHome, keyNumber(0))
	vote := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 99, Timestamp: h.view.Now.Add(1), ValidatorAddress: h.voice.pub.Address()}
	require.NoError(t, h.guard.signer.SignVote(simChain, vote))
	h.witness.seenSignatures.noteVote(vote)
	h.stall()
	require.True(t, hasFoundItsKeyInUse(h.guard))
	require.Error(t, h.vote())
}

func TestTheHoldersRestartsDoNotLengthenAStandbysWait(t *testing.T) {
	h := newTenant(t, nil, keyNumber(9))
	h.take()
	for range 5 {
		h.give(holderOf(otherHome))
		require.False(t, h.blocks(changeover.LeaseTerm))
	}
	require.True(t, h.blocks(changeover.LeaseTerm))
}

func TestAStandbyThatHearsTheHolderDoesNotSpeakForTheKey(t *testing.T) {
	h := newTenant(t, otherHome, keyNumber(9))
	h.say(present|leased, 0)
	h.stall()
	require.Zero(t, h.voice.last.Says)
	require.Equal(t, "no_lease", h.guard.Status().Cause)
}

func TestAStandbyAsksForNoSecondWarrantWhileTheHolderVotes(t *testing.T) {
	h := newTenant(t, otherHome, keyNumber(9))
	for range 30 {
		vote := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: h.view.Height, Timestamp: h.view.Now.Add(1), ValidatorAddress: h.voice.pub.Address()}
		require.NoError(t, h.guard.signer.SignVote(simChain, vote))
		h.witness.seenSignatures.noteVote(vote)
		h.view.Heights = map[string]int64{"peer": h.view.Height + 1}
		first := h.voice.warrant
		h.blocks(1)
		if first != nil {
			require.Same(t, first, h.voice.warrant)
			h.voice.rival = (&warrant{Height: first.Height + 1}).at()
		}
	}
	require.True(t, h.voice.replaced())
}

// A distant holder's votes may come late, or be hidden by the standby's own warrant.
func TestAStandbyClaimsNothingJustAfterTheHolderHasProposed(t *testing.T) {
	h := newTenant(t, otherHome, keyNumber(9))
	proposal := &cmtproto.Proposal{Type: cmtproto.ProposalType, Height: h.view.Height, Timestamp: h.view.Now.Add(1)}
	require.NoError(t, h.guard.signer.SignProposal(simChain, proposal))
	h.witness.seenSignatures.note(h.voice.pub.Address(), proposalProof(simChain, proposal))
	require.False(t, h.blocks(duplicateHeights) || h.lease.claimed)
	h.blocks(1)
	require.True(t, h.lease.due)
	require.True(t, h.blocks(1), "its warrant took the signer's room before the last block")
}

// restartOn gives the tenant a remote signer.
func (h *tenant) restartOn(key types.PrivValidator) {
	opened := openOn(h.t, key)
	h.config.Signer, h.config.LastSigned = &recorded{PrivValidator: key, path: h.config.SignStateFile}, h.remembered
	h.config.VotedSince, h.config.HasSigned = opened.VotedSince, opened.HasSigned
	h.restart()
}

// newSharer is a standby in a stall, whose signer has the holder's last vote.
func newSharer(t *testing.T) (*tenant, types.PrivValidator) {
	h, key := newTenant(t, otherHome, keyNumber(9)), keyWithMemory(t)
	require.NoError(t, key.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 99}))
	h.view.Heights = map[string]int64{"peer": 100}
	h.moveTo(thisHome)
	h.config.WarrantFile = filepath.Join(t.TempDir(), "warrant.json")
	h.restartOn(key)
	h.show(Position{99, 0, stepPrecommit})
	h.stall()
	require.False(t, h.standsBy())
	return h, key
}

func TestASignerWithACopyOfTheHoldersSignStateIsNotSharedOnceTheHolderVotesAgain(t *testing.T) {
	h, _ := newSharer(t)
	h.view.Height, h.height, h.view.Heights["peer"] = 115, 115, 115
	h.show(Position{114, 0, stepPrecommit})
	h.stall()
	require.ErrorIs(t, h.vote(), errLeasedAway)
}

func TestAStandbyThatRestartsInAStallSignsOnlyIfItStillHasTheHoldersSigner(t *testing.T) {
	for name, c := range map[string]struct{ voted, same bool }{
		"after its warrant": {false, true}, "after its vote": {true, true}, "on another signer": {false, false}, "on another after its vote": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, key := newSharer(t)
			require.NotNil(t, h.voice.warrant, "which has replaced the holder's vote")
			if c.voted {
				require.NoError(t, h.vote())
			}
			if !c.same {
				key = keyWithMemory(t)
			}
			for range 2 {
				h.restartOn(key)
				h.stall()
				require.Equal(t, c.same, h.permit(Position{100, 1, stepPrevote}) == nil, h.why)
			}
		})
	}
}

// votedUnderTheLastRelease is a home that last lacked a signature at one height, voted at 100 under the lease of 50, and is upgraded at 101.
func votedUnderTheLastRelease(t *testing.T, lacked int64) *tenant {
	h := newTenant(t, otherHome, keyNumber(0))
	h.config.P2P = []byte("its own")
	h.moveTo(thisHome)
	h.pass(1)
	h.overridden, h.standing = true, cleared // 0.2.0 needed no override
	require.NoError(t, h.vote())
	var l lock
	if lacked != 0 {
		l.Lost = signedProof(t, keyNumber(0), simChain, Position{lacked, 0, stepPrecommit})
	}
	require.NoError(t, h.guard.lockFiles.write(l))
	h.config.LastSigned = h.remembered
	h.view.Height, h.height = h.height+1, h.height+1
	h.restart()
	h.restart()
	h.stall()
	return h
}

func TestAStandbyOfTheLastReleaseThatNotedNoVoteOfTheHoldersIsNotTheHolder(t *testing.T) {
	require.Error(t, votedUnderTheLastRelease(t, 0).vote(), "both vote")
	require.Error(t, votedUnderTheLastRelease(t, 99).vote(), "both vote")
}

func TestAStandbyTakesOverThoughItsSignerWasAwayWhenAskedWhoseItIs(t *testing.T) {
	h, key := newTenant(t, otherHome, keyNumber(9)), keyWithMemory(t)
	require.NoError(t, key.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 99}))
	link := &restarting{PrivValidator: rpcSigner{key}, away: true}
	h.config.Signer, h.config.VotedSince, h.view.Heights = key, votedSince(link, simChain), map[string]int64{"peer": 100} // only the question is not retried
	h.restart()
	h.show(Position{99, 0, stepPrecommit})
	h.stall()
	link.away = false
	h.stall()
	require.NoError(t, h.vote())
}

// An rpcSigner refuses as one does over a connection.
type rpcSigner struct{ types.PrivValidator }

func (s rpcSigner) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	if err := s.PrivValidator.SignProposal(chainID, proposal); err != nil {
		return &privval.RemoteSignerError{Description: err.Error()}
	}
	return nil
}

type restarting struct {
	types.PrivValidator
	away bool
}

func (s *restarting) GetPubKey() (crypto.PubKey, error) {
	if s.away {
		return nil, privval.ErrConnectionTimeout
	}
	return s.PrivValidator.GetPubKey()
}

func (s *restarting) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	if s.away {
		return privval.ErrConnectionTimeout
	}
	return s.PrivValidator.SignProposal(chainID, proposal)
}

func TestOnlyTheHolderRenewsAnOldWarrant(t *testing.T) {
	h := newTenant(t, nil, keyNumber(9))
	h.take()
	renews := func() bool {
		former := h.voice.warrant
		h.blocks(40)
		_ = h.vote()
		return h.voice.warrant != former
	}
	require.False(t, renews())
	h.voice.warrant.Time -= int64(2 * time.Hour)
	require.True(t, renews())
	h.give(holderOf(otherHome))
	h.voice.warrant.Time -= int64(2 * time.Hour)
	require.False(t, renews())
}

func TestAStandbyTakesOverThoughTheHoldersLastSignatureWasAGrant(t *testing.T) {
	if knownbug.Open(t, "G91", "it does not take over") {
		return
	}
	h, key := newTenant(t, otherHome, keyNumber(9)), keyWithMemory(t)
	require.NoError(t, key.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 99}))
	require.NoError(t, key.SignProposal(simChain, (&changeover.HeartbeatKeyGrant{Height: 99}).Proposal()))
	h.view.Heights = map[string]int64{"peer": 100}
	h.moveTo(thisHome)
	h.restartOn(key)
	h.show(Position{99, 0, stepPrecommit})
	h.stall()
	require.NoError(t, h.vote(), "it does not take over")
}
