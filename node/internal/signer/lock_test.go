package signer

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// A home is the disk of a key that signs at height 10, with no consensus to keep its lock.
type home struct {
	*Guard
	t            *testing.T
	data, config string
}

func newHome(t *testing.T) *home {
	h := &home{t: t, data: t.TempDir(), config: t.TempDir()}
	h.restart()
	return h
}

func (h *home) restart() {
	state := filepath.Join(h.data, "state.json")
	last, _ := readSignState(state, simChain, keyNumber(0).PubKey())
	var err error
	h.Guard, err = New(Config{
		ChainID: simChain, Signer: privval.NewFilePV(keyNumber(0), "", state), CallKey: keyNumber(0),
		LastSigned: last.At, SignStateFile: state, BackupFile: filepath.Join(h.config, "backup.json"),
	})
	require.NoError(h.t, err)
	h.policy.recall(view{Height: 10})
	h.policy.standing, h.policy.overridden, h.policy.clearedAt = cleared, true, 10
}

func blockNumber(n byte) cmtproto.BlockID {
	if n == 0 {
		return cmtproto.BlockID{}
	}
	hash := bytes.Repeat([]byte{n}, 32)
	return cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}
}

func (h *home) vote(kind cmtproto.SignedMsgType, round int32, block byte) error {
	return h.SignVote(simChain, &cmtproto.Vote{Type: kind, Height: 10, Round: round, BlockID: blockNumber(block)})
}

// prevoted returns what the guard signs by itself, once it has seen consensus prevote in a round.
func (h *home) prevoted(round int32, quorums map[int32][]byte) cmtproto.BlockID {
	v := view{Height: 10, Turn: Position{10, round, stepPrevote}, Prevoted: quorums}
	votes := h.tick(v, nil, func(*seenSignatures) {}).votes
	require.Len(h.t, votes, 1)
	return votes[0].BlockID
}

func TestALockLastsAsLongAsEitherFolder(t *testing.T) {
	for name, mishap := range map[string]func(*home){
		"a restart":          func(*home) {},
		"the data is lost":   func(h *home) { h.data = t.TempDir() },
		"the config is lost": func(h *home) { h.config = t.TempDir() },
	} {
		for _, overwritten := range []bool{false, true} {
			h := newHome(t)
			require.NoError(t, h.vote(cmtproto.PrecommitType, 0, 1))
			if overwritten {
				require.NoError(t, h.vote(cmtproto.PrecommitType, 1, 0))
			}
			mishap(h)
			h.restart()
			require.ErrorIs(t, h.vote(cmtproto.PrevoteType, 2, 0), errLocked, name)
			require.ErrorIs(t, h.vote(cmtproto.PrevoteType, 2, 2), errLocked, name)
			require.Equal(t, blockNumber(1), h.prevoted(2, nil), name)
		}
	}
}

func TestOnlyALaterQuorumForSomethingElseReleasesALock(t *testing.T) {
	h := newHome(t)
	require.NoError(t, h.vote(cmtproto.PrecommitType, 1, 1))
	require.ErrorIs(t, h.vote(cmtproto.PrevoteType, 3, 2), errLocked)
	require.Equal(t, blockNumber(1), h.prevoted(3, map[int32][]byte{0: blockNumber(2).Hash, 2: blockNumber(1).Hash}))
	require.ErrorIs(t, h.vote(cmtproto.PrevoteType, 4, 2), errLocked)
	require.Equal(t, blockNumber(2), h.prevoted(4, map[int32][]byte{3: nil}))

	h.restart()
	require.NoError(t, h.vote(cmtproto.PrevoteType, 5, 3))
	require.NoError(t, h.vote(cmtproto.PrecommitType, 5, 3))
	require.ErrorIs(t, h.vote(cmtproto.PrevoteType, 6, 1), errLocked)
}

func TestThatAKeyForgotOutlastsARestartAndASecondWipe(t *testing.T) {
	h := newHome(t)
	h.policy.witness.seenSignatures.note(keyNumber(0).PubKey().Address(), signedProof(t, keyNumber(0), simChain, precommit))
	h.policy.recall(view{Height: 10})
	h.policy.standing = cleared
	require.NoError(t, h.vote(cmtproto.PrevoteType, 1, 2))
	for _, h.data = range []string{h.data, t.TempDir()} {
		h.restart()
		require.True(t, h.policy.lostStateLately(10))
		require.False(t, h.policy.lostStateLately(11+recentHeights))
	}
}

func TestAKeyThatStartsFromACopyOfItsHomeCountsAsHavingForgotten(t *testing.T) {
	h := newHome(t)
	require.NoError(t, h.vote(cmtproto.PrevoteType, 0, 1))
	require.NoError(t, os.Rename(h.config, h.config+"-moved"))
	h.config += "-moved"
	h.restart()
	require.False(t, h.policy.lostStateLately(10))

	original, copied := filepath.Join(h.config, "backup.json"), t.TempDir()
	require.Eventually(t, func() bool { // births are timed coarsely
		h.config = filepath.Join(copied, "config")
		return os.RemoveAll(h.config) == nil && os.CopyFS(h.config, os.DirFS(filepath.Dir(original))) == nil &&
			(identity(original) == "" || identity(original) != identity(filepath.Join(h.config, "backup.json")))
	}, orderLife, tickInterval)
	h.restart()
	require.Equal(t, identity(original) != "", h.policy.lostStateLately(10))
}

func TestAnEarlierVoteIsCastThoughTheKeyIsInDoubt(t *testing.T) {
	h := newHome(t)
	require.NoError(t, h.vote(cmtproto.PrecommitType, 0, 1))
	require.NoError(t, h.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 11}))
	h.data = t.TempDir()
	h.restart()
	h.policy.doubt(errLostState)
	votes := h.tick(view{Height: 10, Following: true}, nil, func(*seenSignatures) {}).votes
	require.Len(t, votes, 1)
	require.Equal(t, precommit, votePosition(votes[0]))
}

func TestAnOverrideGivesUpALockOnlyWhereAThirdHasForgotten(t *testing.T) {
	for why, want := range map[error]error{errNoQuorum: errLocked, errTooMany: nil} {
		h := newHome(t)
		require.NoError(t, h.vote(cmtproto.PrecommitType, 0, 1))
		h.data = t.TempDir()
		h.restart()
		h.policy.doubt(why)
		h.view = view{Height: 10, Following: true, Validators: []*types.Validator{types.NewValidator(keyNumber(0).PubKey(), 1)}}
		require.NoError(t, h.override(order{After: precommit.String()}))
		require.ErrorIs(t, h.vote(cmtproto.PrevoteType, 1, 2), want)
	}
}
