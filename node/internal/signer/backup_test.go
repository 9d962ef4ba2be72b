package signer

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// A folder stands in for a file that can't be written, since permissions don't bind root.
func TestAPrecommitIsWithheldWhileAStaleKeepsakeRemains(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sign state backup")
	obstacle := filepath.Join(path, "obstacle")
	require.NoError(t, os.MkdirAll(obstacle, 0o700))
	g, err := New(Config{ChainID: "chain", Signer: types.NewMockPV(), BackupFile: path})
	require.NoError(t, err)

	require.NoError(t, g.signVote("chain", &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 1}))
	precommit := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 1}
	require.ErrorIs(t, g.signVote("chain", precommit), errStaleBackup)
	require.Empty(t, precommit.Signature)

	require.NoError(t, os.Remove(obstacle))
	require.NoError(t, g.signVote("chain", precommit), "it still can't be written, but now it can be removed")
	require.NotEmpty(t, precommit.Signature)
	require.NoFileExists(t, path)
}

// After a wipe, the backup would be taken to show that the key had not proposed in that round.
func TestAProposalIsWithheldWhileAStaleBackupRemains(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sign state backup")
	require.NoError(t, os.MkdirAll(filepath.Join(path, "obstacle"), 0o700))
	g, err := New(Config{ChainID: "chain", Signer: types.NewMockPV(), BackupFile: path})
	require.NoError(t, err)
	g.policy.standing = sure

	proposal := &cmtproto.Proposal{Type: cmtproto.ProposalType, Height: 1, PolRound: -1}
	require.ErrorIs(t, g.SignProposal("chain", proposal), errStaleBackup)
	require.Empty(t, proposal.Signature)
}

// On a chain with vote extensions, no node counts a precommit that lacks its own.
func TestAPrecommitThatOnlyTheBackupRemembersKeepsItsExtension(t *testing.T) {
	config := Config{ChainID: "chain", Signer: types.NewMockPV(), BackupFile: filepath.Join(t.TempDir(), "sign state backup")}
	g, err := New(config)
	require.NoError(t, err)
	block := cmtproto.BlockID{Hash: make([]byte, 32), PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: make([]byte, 32)}}
	longer := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 1, BlockID: block, Extension: make([]byte, 6<<10)}
	precommit := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 2, BlockID: block, Extension: make([]byte, 4<<10)}
	for _, vote := range []*cmtproto.Vote{longer, precommit, {Type: cmtproto.PrevoteType, Height: 2, Round: 1}} {
		require.NoError(t, g.signVote("chain", vote))
	}

	g, err = New(config)
	require.NoError(t, err)
	require.Len(t, g.held.earlier, 2)
	require.Empty(t, g.held.earlier[0].ExtensionSignature)
	require.Equal(t, precommit.Extension, g.held.earlier[1].Extension)
	require.NotEmpty(t, g.held.earlier[1].ExtensionSignature)
	require.Equal(t, precommit.ExtensionSignature, g.held.earlier[1].ExtensionSignature)
}

// Containers change the owner or mode of every file at each start. And a crash can keep the time of a write without its bytes.
func TestABackupThatWasOnlyTouchedIsNotTakenForACopy(t *testing.T) {
	t.Parallel()
	config := Config{ChainID: "chain", Signer: types.NewMockPV(), BackupFile: filepath.Join(t.TempDir(), "sign state backup")}
	g, err := New(config)
	require.NoError(t, err)
	require.NoError(t, g.signVote("chain", &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 1}))
	time.Sleep(1100 * time.Millisecond)
	require.NoError(t, os.Chown(config.BackupFile, os.Getuid(), os.Getgid()))
	require.NoError(t, os.Chtimes(config.BackupFile, time.Now(), time.Now()))

	g, err = New(config)
	require.NoError(t, err)
	require.Equal(t, Position{1, 0, stepPrevote}, g.policy.kept)
	require.False(t, g.policy.lostStateLately(1))
}

func TestAnOldBackupIsNoticedWhereFilesHaveNoTimesOfBirth(t *testing.T) {
	written := stamp{changed: timeAt(0)}
	require.True(t, written.fits(stamp{changed: written.changed.Add(time.Second)}))
	require.False(t, written.fits(stamp{changed: written.changed.Add(time.Minute)}))

	written.born = "born 1"
	require.True(t, written.fits(stamp{written.born, written.changed.Add(time.Minute)}), "with one, a change does not count")
}

// The key was idle when the copy was made, so none of its files has a recent signature. Once it has signed, the backup is no copy.
func TestAKeyRestoredFromAnOldCopyCountsAsHavingForgottenThoughItRestarts(t *testing.T) {
	h, data, config, copied := newHearing(t, Position{}), t.TempDir(), t.TempDir(), t.TempDir()
	h.startOn(data, config, Position{})
	require.NoError(t, h.guard.signVote(simChain, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 1}))
	time.Sleep(20 * time.Millisecond) // a file system's clock is coarse
	require.NoError(t, os.CopyFS(copied, os.DirFS(config)))

	h.startOn(data, copied, Position{1, 0, stepPrevote})
	h.pass(1)
	require.Equal(t, TellsCopies(copied), h.lostStateLately(10))
	require.NoError(t, h.guard.signVote(simChain, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 10}))
	h.startOn(data, copied, prevote)
	require.Equal(t, TellsCopies(copied), h.lostStateLately(10))
	require.False(t, h.lostStateLately(13))
}

func TestItIsTheLockFileBesideTheSignStateThatTellsWhetherThatIsACopy(t *testing.T) {
	copyOf := func(folder string) string {
		time.Sleep(20 * time.Millisecond) // a file system's clock is coarse
		copied := t.TempDir()
		require.NoError(t, os.CopyFS(copied, os.DirFS(folder)))
		return copied
	}
	h, data, config := newHearing(t, Position{}), t.TempDir(), t.TempDir()
	sign := func(height int64) {
		require.NoError(t, h.guard.signVote(simChain, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: height}))
		require.NoError(t, writeSignState(filepath.Join(data, "state.json"), h.guard.signStateBackup.last[stepPrevote-1]))
	}
	h.startOn(data, config, Position{})
	h.guard.begin()
	template := copyOf(config)
	sign(1)
	first := Position{1, 0, stepPrevote}
	h.startOn(data, template, first)
	require.False(t, h.history == partialHistory, "only its config is laid out anew")
	h.startOn(copyOf(data), config, first)
	require.False(t, h.history == partialHistory, "its true backup vouches for the copy")

	h.startOn(data, copyOf(config), first)
	sign(9)
	h.startOn(copyOf(data), config, Position{9, 0, stepPrevote})
	require.Equal(t, TellsCopies(data), h.history == partialHistory, "a backup that was left behind vouches for nothing")
}

func TestAKeyThatWasRestoredOnOneChainHasForgottenNothingOnAnother(t *testing.T) {
	h, data, config, copied := newHearing(t, Position{}), t.TempDir(), t.TempDir(), t.TempDir()
	h.startOn(data, config, Position{})
	require.NoError(t, h.guard.signVote(simChain, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 1}))
	time.Sleep(20 * time.Millisecond) // a file system's clock is coarse
	require.NoError(t, os.CopyFS(copied, os.DirFS(config)))
	h.startOn(data, copied, Position{1, 0, stepPrevote})
	h.pass(1)
	require.NoError(t, h.guard.signVote(simChain, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 10}))

	next, err := New(Config{ChainID: "the next", Signer: h.guard.signer, BackupFile: filepath.Join(copied, "backup.json")})
	require.NoError(t, err)
	require.False(t, next.policy.lostStateLately(1))
}

// A link has the time of birth of its file, so it would not be taken for a copy.
func TestABackupThatIsRestoredFromAHardLinkIsNotOld(t *testing.T) {
	config := Config{ChainID: "chain", Signer: types.NewMockPV(), BackupFile: filepath.Join(t.TempDir(), "sign state backup")}
	g, err := New(config)
	require.NoError(t, err)
	require.NoError(t, g.signVote("chain", &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 1}))
	link := config.BackupFile + ".link"
	require.NoError(t, os.Link(config.BackupFile, link))
	for height := range int64(3) {
		time.Sleep(20 * time.Millisecond) // a file system's clock is coarse
		require.NoError(t, g.signVote("chain", &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 2 + height}))
	}
	require.NoError(t, os.Rename(link, config.BackupFile))

	g, err = New(config)
	require.NoError(t, err)
	require.True(t, g.policy.kept.Height == 4 || g.policy.lostStateLately(2) || !TellsCopies(config.BackupFile))
}
