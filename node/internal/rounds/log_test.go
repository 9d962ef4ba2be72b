package rounds

import (
	"testing"

	"github.com/cometbft/cometbft/consensus"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

type countedLog struct {
	comet.WAL
	syncs int
}

func (*countedLog) Write(comet.WALMessage) error     { return nil }
func (*countedLog) WriteSync(comet.WALMessage) error { return nil }
func (l *countedLog) FlushAndSync() error            { l.syncs++; return nil }

func TestTheLogIsSyncedBeforeEverySignatureButAHeightsFirstProposal(t *testing.T) {
	timeout := func(step comet.RoundStepType) *consensusproto.WALMessage {
		return &consensusproto.WALMessage{Sum: &consensusproto.WALMessage_TimeoutInfo{TimeoutInfo: &consensusproto.TimeoutInfo{Height: 6, Step: uint32(step)}}}
	}
	vote := func(height int64) *consensusproto.WALMessage {
		vote := &consensusproto.Vote{Vote: &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: height, ValidatorAddress: make([]byte, 20), Signature: make([]byte, 64)}}
		return &consensusproto.WALMessage{Sum: &consensusproto.WALMessage_MsgInfo{MsgInfo: &consensusproto.MsgInfo{Msg: *vote.Wrap().(*consensusproto.Message), PeerID: "peer"}}}
	}
	for name, c := range map[string]struct {
		logged *consensusproto.WALMessage
		syncs  int
	}{
		"the end of the pause":     {timeout(comet.RoundStepNewHeight), 1},
		"a late precommit":         {vote(5), 1},
		"a vote of the new height": {vote(6), 2},
		"a proposer's timeout":     {timeout(comet.RoundStepPropose), 2},
	} {
		disk := new(countedLog)
		log := &quickLog{WAL: disk}
		require.NoError(t, log.FlushAndSync(), "after a start")
		require.NoError(t, log.WriteSync(comet.EndHeightMessage{Height: 5}))
		for _, record := range []*consensusproto.WALMessage{c.logged, vote(5)} {
			message, err := consensus.WALFromProto(record)
			require.NoError(t, err)
			require.NoError(t, log.Write(message))
		}
		require.NoError(t, log.FlushAndSync())
		require.Equal(t, c.syncs, disk.syncs, name)
	}
}
