package signer_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/privval"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testsigner"
	"example.org/changeover/node/internal/signer"
)

func TestAFreshChainStartsAndResumesAfterEveryNodeHasStopped(t *testing.T) {
	n := newNetwork(t, true, 1, 1, 1, 1)
	n.backups = true
	start(n.nodes...)
	n.nodes[0].advance(5)
	stop(n.nodes...)

	start(n.nodes[:3]...) // so each of them is needed
	n.nodes[0].advance(5)
	require.Empty(t, n.doubleSigns())
}

func TestASoleValidatorNeedsNobody(t *testing.T) {
	only := newNetwork(t, true, 1).nodes[0]
	start(only)
	only.advance(3)
	stop(only)
	start(only)
	only.advance(3)
	require.Empty(t, only.doubleSigns())
}

func TestARemoteSignerIsGuardedToo(t *testing.T) {
	only := newNetwork(t, true, 1).nodes[0]
	for range 2 {
		socket := filepath.Join(t.TempDir(), "s")
		only.remote = "unix://" + socket
		dialer := privval.NewSignerDialerEndpoint(log.NewNopLogger(), privval.DialUnixFn(socket), privval.SignerDialerEndpointConnRetries(10_000))
		server := testsigner.NewServer(dialer, chainID, cmttypes.NewMockPVWithParams(only.key, false, false))
		require.NoError(t, server.Start())
		start(only)
		only.advance(3)
		stop(only)
		require.NoError(t, server.Stop())
	}
}

// rollBackEveryValidator leaves only the last node, which has no power, up to date.
func rollBackEveryValidator(n *network) (validators []*node) {
	validators, witness := n.nodes[:len(n.nodes)-1], n.nodes[len(n.nodes)-1]
	start(n.nodes...)
	witness.advance(3)
	stop(validators...)
	var restores []func()
	for _, v := range validators {
		restores = append(restores, v.backUp())
	}
	start(validators...)
	witness.advance(10)
	stop(validators...)
	for _, restore := range restores {
		restore()
	}
	return validators
}

func TestWithoutTheGuardRestoredValidatorsSignTwice(t *testing.T) {
	n := newNetwork(t, false, 1, 1, 0)
	start(rollBackEveryValidator(n)...)
	require.Eventually(t, func() bool { return len(n.doubleSigns()) > 0 }, deadline, poll)
}

func TestRestoredValidatorsCatchUpAndStallRatherThanSignTwice(t *testing.T) {
	n := newNetwork(t, true, 1, 1, 0)
	validators := rollBackEveryValidator(n)
	start(validators...)
	for _, v := range validators {
		require.Eventually(t, func() bool {
			return strings.Contains(fmt.Sprint(v.guard.Doubt()), "a third or more") || len(n.doubleSigns()) > 0 ||
				strings.Contains(fmt.Sprint(v.guard.Doubt()), "this key signed at") && v.height() == n.nodes[2].height()
		}, deadline, poll)
	}
	require.Never(t, func() bool { return len(n.doubleSigns()) > 0 }, 3*time.Second, poll)
}

func TestRestoredValidatorsWithNobodyToAskAreStoppedByTheirKeepsakes(t *testing.T) {
	n := newNetwork(t, true, 1, 1, 0)
	n.backups = true
	validators := rollBackEveryValidator(n)
	stop(n.nodes[2])
	start(validators...)
	for _, v := range validators {
		require.Eventually(t, func() bool { return strings.Contains(fmt.Sprint(v.guard.Doubt()), "this key signed at") }, deadline, poll)
	}
	require.Empty(t, n.doubleSigns())
}

// The chain stalls, and the only other node that saw the last vote of the one to be wiped stops for good.
func TestAVoteThatOnlyTheKeepsakeKnowsIsCastAgainAndNotSignedAgain(t *testing.T) {
	n := newNetwork(t, true, 3, 3, 2, 2)
	n.backups = true
	start(n.nodes...)
	wiped, witness := n.nodes[2], n.nodes[3]
	wiped.advance(5)
	stop(n.nodes[:2]...)
	require.Eventually(t, func() bool { return witness.holdsLastVoteOf(wiped) }, deadline, poll)
	stop(wiped, witness)
	wiped.wipe()

	start(n.nodes[:3]...)
	n.nodes[0].advance(5)
	require.Empty(t, n.doubleSigns())
}

// Only two nodes learn that a block is decided, and they vote at the next height. One is wiped, and the other stops for good.
func TestACommitThatOnlyTheBackupKnowsIsCastAgain(t *testing.T) {
	t.Parallel()
	t.Run("without vote extensions", func(t *testing.T) { loseACommit(t, 0, false) })
	t.Run("with them", func(t *testing.T) { loseACommit(t, 1, false) })
}

func TestAStallEndsThoughNoRunningNodeHasTheLastCommit(t *testing.T) {
	t.Parallel()
	t.Run("nothing is left but the last signatures", func(t *testing.T) { loseACommit(t, 0, true) })
}

func loseACommit(t *testing.T, extensionsFrom int64, backupToo bool) {
	t.Helper()
	const decided = 3
	n := newNetwork(t, true, 3, 3, 2, 2)
	n.backups, n.genesis.ConsensusParams.ABCI.VoteExtensionsEnableHeight = true, extensionsFrom
	behind, wiped := n.nodes[1], n.nodes[2]
	behind.undecided = decided
	start(n.nodes[1:]...)
	require.Eventually(t, func() bool { return wiped.lastSigned().Height > decided }, deadline, poll)
	require.EqualValues(t, decided-1, behind.height())
	stop(n.nodes...)
	wiped.wipe()
	if backupToo {
		files, err := filepath.Glob(filepath.Join(wiped.home, "config", "*"))
		require.NoError(t, err)
		for _, file := range files {
			if name := filepath.Base(file); name != "last_signatures.json" && name != "priv_validator_key.json" {
				require.NoError(t, os.RemoveAll(file))
			}
		}
	}

	behind.undecided = 0
	start(n.nodes[:3]...)
	if backupToo {
		require.Eventually(t, func() bool { return behind.height() >= decided }, stallLimit, poll, "%v", doubts{n})
	}
	behind.advance(5)
	require.Empty(t, n.doubleSigns())
}

func TestAWipedValidatorRejoinsAMovingChain(t *testing.T) {
	n := newNetwork(t, true, 1, 1, 1, 1)
	start(n.nodes...)
	wiped := n.nodes[3]
	wiped.advance(5)
	stop(wiped)
	wiped.wipe()
	start(wiped)
	require.Eventually(t, func() bool { return wiped.guard.Doubt() == nil }, deadline, poll)

	stop(n.nodes[0]) // so the wiped one is needed
	wiped.advance(5)
	require.Empty(t, n.doubleSigns())
}

// Two of four stop, so the chain stalls with the other two having prevoted. One of those is then wiped.
func TestAValidatorWipedDuringAStallHelpsToEndIt(t *testing.T) {
	n := newNetwork(t, true, 1, 1, 1, 1)
	start(n.nodes...)
	witness, wiped := n.nodes[0], n.nodes[1]
	witness.advance(5)
	stop(n.nodes[2:]...)
	require.Eventually(t, func() bool { return witness.holdsLastVoteOf(wiped) }, deadline, poll)
	stop(wiped)
	wiped.wipe()

	start(wiped, n.nodes[2])
	witness.advance(5)
	require.Empty(t, n.doubleSigns())
}

func (n *node) lastSigned() privval.FilePVLastSignState {
	return privval.LoadFilePV(n.config().PrivValidatorKeyFile(), n.config().PrivValidatorStateFile()).LastSignState
}

func (n *node) roundState() *cstypes.RoundState {
	env, err := n.comet.ConfigureRPC()
	require.NoError(n.t, err)
	return env.ConsensusState.(*consensus.State).GetRoundState()
}

func (n *node) holdsLastVoteOf(other *node) bool {
	state, last := n.roundState(), other.lastSigned()
	for _, votes := range []*cmttypes.VoteSet{state.Votes.Prevotes(last.Round), state.Votes.Precommits(last.Round)} {
		if vote := votes.GetByAddress(other.key.PubKey().Address()); vote != nil && bytes.Equal(vote.Signature, last.Signature) {
			return true
		}
	}
	return false
}

// restoreWhole has a chain's only validator go on, and then puts back the home that it had.
func restoreWhole(t *testing.T, putBack func(old, home string)) {
	t.Helper()
	n := newNetwork(t, true, 1)
	n.backups = true
	only, old := n.nodes[0], filepath.Join(t.TempDir(), "home")
	start(only)
	only.advance(3)
	stop(only)
	require.NoError(t, os.CopyFS(old, os.DirFS(only.home)))
	start(only)
	only.advance(3)
	stop(only)
	only.wipe()
	putBack(old, only.home)
	only.requireToStall()
}

func (n *node) requireToStall() {
	n.t.Helper()
	start(n)
	require.Eventually(n.t, func() bool { return n.guard.Status().Cause == "a_third_forgot" || len(n.doubleSigns()) > 0 }, deadline, poll)
	require.Empty(n.t, n.doubleSigns())
}

func TestASetRestoredFromCopiesOfItsHomesDoesNotSignTwice(t *testing.T) {
	if !signer.TellsCopies(t.TempDir()) {
		t.Log("this file system keeps no times of birth")
		return
	}
	restoreWhole(t, func(old, home string) {
		require.NoError(t, os.RemoveAll(home))
		require.NoError(t, os.Rename(old, home))
	})
}

func TestASetWhoseConfigWasCopiedBeforeItsDataDoesNotSignTwice(t *testing.T) {
	if !signer.TellsCopies(t.TempDir()) {
		t.Log("this file system keeps no times of birth")
		return
	}
	n := newNetwork(t, true, 1)
	n.backups = true
	only, old := n.nodes[0], t.TempDir()
	for _, folder := range []string{"config", "data", ""} {
		start(only)
		only.advance(5)
		stop(only)
		if folder != "" {
			require.NoError(t, os.CopyFS(filepath.Join(old, folder), os.DirFS(filepath.Join(only.home, folder))))
		}
	}
	only.home = old
	only.requireToStall()
}

// Its config was saved before it first signed, or the operator has left that file out.
func TestASetThatIsRestoredWithoutItsSignStateBackupsDoesNotSignTwice(t *testing.T) {
	if !signer.TellsCopies(t.TempDir()) {
		t.Log("this file system keeps no times of birth")
		return
	}
	n := newNetwork(t, true, 1)
	n.backups = true
	only, old := n.nodes[0], t.TempDir()
	save := func(folder string) {
		require.NoError(t, os.CopyFS(filepath.Join(old, folder), os.DirFS(filepath.Join(only.home, folder))))
	}
	run := func() {
		start(only)
		only.advance(5)
		stop(only)
	}
	save("config")
	run()
	save("data")
	run()
	only.home = old
	only.requireToStall()
}

func TestASetWhoseFilesAreOverwrittenInPlaceDoesNotSignTwice(t *testing.T) {
	if !signer.TellsCopies(t.TempDir()) {
		t.Log("this file system keeps no times of birth")
		return
	}
	restoreWhole(t, func(old, home string) {
		require.NoError(t, os.Rename(filepath.Join(old, "data"), filepath.Join(home, "data")))
		for _, name := range []string{"last_signatures.json", "signing_lock.json"} {
			from, to := filepath.Join(old, "config", name), filepath.Join(home, "config", name)
			content, err := os.ReadFile(from)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(to, content, 0o600))
			require.NoError(t, os.Chtimes(to, time.Unix(1, 0), time.Unix(1, 0))) // as cp -p sets them back
		}
	})
}

func TestAChainWhoseEveryValidatorForgotResumesOnAnOverride(t *testing.T) {
	if !signer.TellsCopies(t.TempDir()) {
		t.Log("this file system keeps no times of birth")
		return
	}
	n := newNetwork(t, true, 1)
	n.backups = true
	only := n.nodes[0]
	start(only)
	only.advance(3)
	stop(only)
	moved := t.TempDir()
	require.NoError(t, os.CopyFS(moved, os.DirFS(only.home)))
	only.home = moved
	only.requireToStall()
	require.NoError(t, signer.Override(t.Context(), only.config(), only.guard.Status().Override))
	only.advance(4)
	require.Empty(t, n.doubleSigns())
}

// The chain goes on in another folder, so the first is as a snapshot would bring it back, with its files' times.
// One peer that saw more is enough. Package node shows the same of one server.
func TestASetRestoredFromSnapshotsDoesNotSignTwiceIfItReachesOnePeer(t *testing.T) {
	n := newNetwork(t, true, 1, 0)
	n.backups = true
	only, witness := n.nodes[0], n.nodes[1]
	start(only, witness)
	only.advance(3)
	stop(only)
	snapshot := only.home
	only.home = t.TempDir()
	require.NoError(t, os.CopyFS(only.home, os.DirFS(snapshot)))
	for _, copied := range []string{"config/last_signatures.json", "config/signing_lock.json", "data/signing_lock.json"} {
		require.NoError(t, os.RemoveAll(filepath.Join(only.home, copied))) // or this life would be taken for the restored one
	}
	start(only)
	only.advance(3)
	witness.advance(3)
	stop(only)
	only.home = snapshot
	start(only)
	require.Eventually(t, func() bool { return only.height() == witness.height() || len(n.doubleSigns()) > 0 }, deadline, poll)
	require.Never(t, func() bool { return len(n.doubleSigns()) > 0 }, 6*time.Second, poll) // longer than a validator listens
}
