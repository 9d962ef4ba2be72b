package signer_test

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/abci/example/kvstore"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtcfg "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/signer"
)

// No proposal gets through. Three keys are at three different places when a fourth goes for good, and all lose their consensus logs.
func TestAQuorumThatLosesItsLogsInALaterRoundFindsThatAgain(t *testing.T) {
	a, b, c, d := fourEquals(t)
	from := func(round int32, kind cmtproto.SignedMsgType) delay {
		return func(vote *cmtproto.Vote) bool {
			return vote == nil || vote.Round > round || vote.Round == round && vote.Type >= kind
		}
	}
	a.startDelayed(time.Second, from(2, cmtproto.PrevoteType))
	b.startDelayed(time.Second, from(2, cmtproto.PrecommitType))
	c.startDelayed(time.Second, from(2, cmtproto.PrevoteType))
	d.startDelayed(time.Second, from(1, cmtproto.PrecommitType))
	b.awaitSigned(2, 3)
	d.awaitSigned(1, 3)
	stop(a, b, c, d)
	for _, v := range []*node{b, c, d} {
		require.NoError(t, os.Remove(v.config().Consensus.WalFile()))
	}
	start(b, c, d)
	require.Eventually(t, func() bool { return d.height() >= contested }, stallLimit, poll, "three of four are up: %v", doubts{d.network})
	require.Empty(t, d.doubleSigns())
}

// rollBackHard does what `rollback --hard` does to CometBFT's stores. The application keeps nothing.
func (n *node) rollBackHard() {
	blocks, err := cmtcfg.DefaultDBProvider(&cmtcfg.DBContext{ID: "blockstore", Config: n.config()})
	require.NoError(n.t, err)
	defer blocks.Close()
	states, err := cmtcfg.DefaultDBProvider(&cmtcfg.DBContext{ID: "state", Config: n.config()})
	require.NoError(n.t, err)
	defer states.Close()
	_, _, err = sm.Rollback(store.NewBlockStore(blocks), sm.NewStore(states, sm.StoreOptions{}), true)
	require.NoError(n.t, err)
}

// The keys have voted above the block that is removed, so that it can be decided again only as it was.
func TestAWholeSetThatRemovesItsLastBlockCommitsItAgain(t *testing.T) {
	removeTheLastBlockAndCommitItAgain(t, func(*node) {})
}

// The block at which a chain adopts the library is voted on under the former binary, which keeps no copy of it.
func TestAWholeSetCommitsAgainABlockThatItSignedWithoutAGuard(t *testing.T) {
	removeTheLastBlockAndCommitItAgain(t, func(v *node) {
		kept, _ := filepath.Glob(filepath.Join(v.home, "config", "prevoted", fmt.Sprint(contested-1, "-*")))
		require.NotEmpty(t, kept)
		for _, file := range kept {
			require.NoError(t, os.Remove(file))
		}
		v.startDelayed(8*time.Second, noPrecommits)
		stop(v)
	})
}

// The keys have precommitted the next block too, which is then only in their consensus logs.
func TestAWholeSetThatLosesItsFoldersAndItsLastBlockGoesOn(t *testing.T) {
	removeTheLastBlockAndCommitItAgain(t, func(v *node) {
		require.NoError(t, os.RemoveAll(filepath.Join(v.home, "config", "prevoted")))
		require.NoError(t, signer.BeforeRollback(v.config()))
	})
}

func removeTheLastBlockAndCommitItAgain(t *testing.T, beforeRollback func(*node)) {
	n := newNetwork(t, true, 1, 1)
	n.backups, n.genesis.ConsensusParams.Version.App = true, kvstore.AppVersion // a rollback takes the version from there
	for _, v := range n.nodes {
		v.startDelayed(8*time.Second, noPrecommits)
	}
	for _, v := range n.nodes {
		v.awaitSigned(0, 3)
	}
	witness := n.nodes[0]
	removed := witness.comet.BlockStore().LoadBlockMeta(contested - 1).BlockID
	stop(n.nodes...)
	for _, v := range n.nodes {
		beforeRollback(v)
		v.rollBackHard()
	}
	start(n.nodes...)
	require.Eventually(t, func() bool { return witness.height() > contested }, stallLimit, poll, "all are up: %v", doubts{n})
	require.Equal(t, removed, witness.comet.BlockStore().LoadBlockMeta(contested-1).BlockID)
	require.Empty(t, n.doubleSigns())
}

// No guard has run, and the former binary's command keeps nothing. The sign state has the precommit, and the consensus log the block.
func TestABlockThatTheFormerBinaryRemovedIsCommittedAgain(t *testing.T) {
	removeABlockThatNoGuardSaw(t, false, func(*node) {})
}

// A remote signer leaves no sign state by which the command could know the key.
func TestAHardRollbackKeepsABlockThatARemoteSignerSignedWithoutAGuard(t *testing.T) {
	removeABlockThatNoGuardSaw(t, true, func(v *node) { require.NoError(t, signer.BeforeRollback(v.config())) })
}

// The precommit, too, is then only in the consensus log.
func TestABlockThatTheFormerBinaryRemovedIsCommittedAgainWithARemoteSigner(t *testing.T) {
	removeABlockThatNoGuardSaw(t, true, func(*node) {})
}

// So is its extension, wherever the key is.
func TestABlockThatTheFormerBinaryRemovedIsCommittedAgainWithVoteExtensions(t *testing.T) {
	removeABlockThatNoGuardSaw(t, false, func(*node) {}, func(n *network) { n.genesis.ConsensusParams.ABCI.VoteExtensionsEnableHeight = 1 })
}

func removeABlockThatNoGuardSaw(t *testing.T, remote bool, beforeRollback func(*node), options ...func(*network)) {
	n := newNetwork(t, true, 1)
	for _, option := range options {
		option(n)
	}
	n.backups, n.genesis.ConsensusParams.Version.App = true, kvstore.AppVersion
	v := n.nodes[0]
	key := privval.NewFilePV(v.key, "", filepath.Join(t.TempDir(), "state.json"))
	begin := func() {
		if remote {
			v.signRemotely(key)
		}
		start(v)
	}
	v.stock, v.pause = true, 2*time.Second // so that it stops between two heights
	begin()
	v.advance(2)
	height := v.height()
	removed := v.comet.BlockStore().LoadBlockMeta(height).BlockID
	stop(v)
	if remote {
		require.NoError(t, os.Remove(v.config().PrivValidatorStateFile())) // which CometBFT would not have written
	}
	beforeRollback(v)
	v.rollBackHard()

	v.stock, v.pause = false, 0
	begin()
	require.Eventually(t, func() bool { return v.height() > height }, stallLimit, poll, "it is up: %v", doubts{n})
	require.Equal(t, removed, v.comet.BlockStore().LoadBlockMeta(height).BlockID)
	require.Empty(t, n.doubleSigns())
}

// The next block is the set's last, which the hold keeps from consensus.
func TestASetThatLosesItsFoldersAndRollsBackWhileItHoldsItsLastBlockGoesOn(t *testing.T) {
	n := newNetwork(t, true, 1, 1, 0)
	old, next := n.nodes[:2], n.nodes[2]
	const last = 5
	app := handingOver{last: new(atomic.Int64), updates: []abci.ValidatorUpdate{abci.Ed25519ValidatorUpdate(next.key.PubKey().Bytes(), 1)}}
	app.last.Store(last)
	for _, v := range old {
		app.updates = append(app.updates, abci.Ed25519ValidatorUpdate(v.key.PubKey().Bytes(), 0))
	}
	for _, v := range old {
		v.startWithHold(app, false)
	}
	for _, v := range old {
		require.Eventually(t, func() bool { return v.lastSigned().Height == last && v.lastSigned().Step == 3 }, deadline, poll)
	}
	stop(old...)
	for _, v := range old {
		require.NoError(t, os.RemoveAll(filepath.Join(v.home, "config", "prevoted")))
		require.NoError(t, signer.BeforeRollback(v.config()))
		v.rollBackHard()
	}

	for _, v := range n.nodes {
		v.startWithHold(app, false)
	}
	require.Eventually(t, func() bool { return next.height() > last }, stallLimit, poll, "all are up: %v", doubts{n})
	require.Empty(t, n.doubleSigns())
}
