package lastblock

import (
	"os"
	"testing"
	"time"

	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// awaitCopy waits until the file has so many votes and parts.
func (n *network) awaitCopy(m *member, votes, parts int) {
	n.Helper()
	require.Eventually(n, func() bool {
		hasVotes, hasParts := readCopy(m.reactor().copyFile)
		return len(hasVotes) == votes && len(hasParts) == parts
	}, patience, time.Millisecond, "what the node holds is not on its disk")
}

func TestAQuorumIsOnDiskBeforeItsBlockComes(t *testing.T) {
	n := newNetwork(t)
	next := n.fourNext()
	d := newDeserted(n, n.sentry, next[0])
	d.hear(n.sentry, next[0], d.precommit(n.old[0], 0), d.precommit(n.old[1], 0))
	n.awaitCopy(n.sentry, len(n.old), 0)
	part, err := d.parts.GetPart(0).ToProto()
	require.NoError(t, err)
	require.Eventually(t, func() bool { return n.sentry.reactor().parts.Load() != nil }, patience, time.Millisecond)
	takePart(n.sentry.reactor().parts.Load(), &consensusproto.BlockPart{Part: *part})
	n.awaitCopy(n.sentry, len(n.old), 1)

	d.receipts(n.sentry, next[1:3]...)
	n.await(lastHeight, n.sentry)
	require.Eventually(t, func() bool {
		_, err := os.Stat(n.sentry.reactor().copyFile)
		return os.IsNotExist(err)
	}, patience, 10*time.Millisecond, "the copy stays")
}

func TestAStopSavesAVoteThatHasOnlyJustBeenHeld(t *testing.T) {
	n := newNetwork(t)
	d := newDeserted(n, n.sentry)
	r := n.sentry.reactor()
	require.False(t, r.KeepsOwn(d.precommit(n.old[0], 0)))
	require.True(t, r.KeepsOwn(d.precommit(n.old[1], 0)))
	require.NoError(t, r.Stop())
	votes, _ := readCopy(r.copyFile)
	require.Len(t, votes, len(n.old))
}

// The node's own precommit would complete the quorum, and may yet come.
func TestAVoteThatIsHeldShortOfAQuorumIsInTheCopy(t *testing.T) {
	d := newDeparting(t, 1, 1, 1, 1)
	d.precommit(1, theBlock)
	require.Nil(t, d.copy(&d.round), "consensus has it, and so has its log")
	d.precommit(2, theBlock)
	require.NotNil(t, d.copy(&d.round))
	require.Len(t, d.copy(&d.round).messages, 2)
}

// No signature of the vote covers its extension, and no peer sends the vote a second time.
func TestASpoiledCopyDoesNotTakeThePlaceOfANextValidatorsPrecommit(t *testing.T) {
	next, keys := cmttypes.RandValidatorSet(4, 1)
	genuine := cmttypes.MakeVoteNoError(t, keys[0], "chain", 0, lastHeight+1, 0, cmtproto.PrecommitType, theBlock, time.Now())
	require.NotEmpty(t, genuine.ExtensionSignature)
	for name, spoil := range map[string]func(*cmttypes.Vote){
		"another extension": func(vote *cmttypes.Vote) { vote.Extension = []byte("spoiled") },
		"none":              func(vote *cmttypes.Vote) { vote.ExtensionSignature = nil },
	} {
		w, spoiled := newWitnesses("chain", lastHeight, next), genuine.Copy()
		spoil(spoiled)
		w.takeVote(spoiled, unsent(spoiled))
		w.takeVote(genuine, unsent(genuine))
		_, kept := w.word()
		require.Same(t, genuine, kept[len(kept)-1].Vote, name)
	}
}
