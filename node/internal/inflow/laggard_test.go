package inflow

import (
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

var theBlock = cmttypes.BlockID{Hash: make([]byte, 32), PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: make([]byte, 32)}}

// signedUpTo is a block store in which three of four validators signed each block.
type signedUpTo int64

func (s signedUpTo) Height() int64                                        { return int64(s) }
func (signedUpTo) LoadBlockExtendedCommit(int64) *cmttypes.ExtendedCommit { return nil }

func (signedUpTo) LoadBlockCommit(height int64) *cmttypes.Commit {
	signed := cmttypes.CommitSig{BlockIDFlag: cmttypes.BlockIDFlagCommit}
	return &cmttypes.Commit{Height: height, BlockID: theBlock, Signatures: []cmttypes.CommitSig{signed, signed, cmttypes.NewCommitSigAbsent(), signed}}
}

// A wire keeps what a peer is sent.
type wire struct {
	*mock.Peer
	sent []any
}

func (w *wire) Send(e p2p.Envelope) bool {
	w.sent = append(w.sent, e.Message)
	return true
}

func TestAPeerThatIsBehindIsSentEachCommitOnceWithoutConsensus(t *testing.T) {
	l, w := Laggards{signedUpTo(10), 1}, &wire{Peer: mock.NewPeer(nil)}
	w.Set(cmttypes.PeerStateKey, consensus.NewPeerState(w))
	q := NewQueue(w)
	says := func(height int64, step cstypes.RoundStepType) bool {
		helped := l.Helps(q, p2p.Envelope{ChannelID: consensus.StateChannel, Message: &consensusproto.NewRoundStep{Height: height, Step: uint32(step)}})
		require.Eventually(t, func() bool { return !q.helping.Load() }, time.Minute, time.Millisecond)
		return helped
	}

	require.False(t, says(8, 0), "a malformed message is CometBFT's to punish")
	require.True(t, says(8, cstypes.RoundStepNewHeight))
	require.True(t, says(8, cstypes.RoundStepPropose))
	require.True(t, says(9, cstypes.RoundStepNewHeight))
	require.False(t, says(10, cstypes.RoundStepNewHeight), "the last block's commit is not in any block yet")
	var heights []int64
	for _, sent := range w.sent {
		heights = append(heights, sent.(*consensusproto.Vote).Vote.Height)
	}
	require.Equal(t, []int64{8, 8, 8, 9, 9, 9}, heights)
}
