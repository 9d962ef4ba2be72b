package rounds

import (
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"

	"example.org/changeover/internal/compat/comet"
)

// quickLog does not sync after the node's own messages, as CometBFT does for each vote, and for every part of its block.
//
// All that a vote rests on is still synced before it is signed. The vote itself is in the sign state before it leaves, and the signing guard
// casts it again after a crash. The node's own block is synced with its prevote, like any other.
// Only consensus's own thread writes to it.
type quickLog struct {
	comet.WAL
	own func(*consensusproto.Message)
	// ended is the height whose end was last synced, for as long as nothing of the next has been logged. Otherwise it is 0.
	ended int64
}

func (l *quickLog) WriteSync(message comet.WALMessage) error {
	end, ends := message.(comet.EndHeightMessage)
	if !ends {
		return l.Write(message)
	}
	err := l.WAL.WriteSync(message)
	if l.ended = 0; err == nil {
		l.ended = end.Height
	}
	return err
}

func (l *quickLog) Write(message comet.WALMessage) error {
	record, err := comet.WALToProto(message)
	if err != nil || !isOfThePause(record, l.ended) {
		l.ended = 0
	}
	if info := record.GetMsgInfo(); info != nil && info.PeerID == "" {
		l.own(&info.Msg)
	}
	return l.WAL.Write(message)
}

// FlushAndSync comes before each signature. A height's first proposal rests on nothing but the end of the height before.
func (l *quickLog) FlushAndSync() error {
	if l.ended != 0 {
		return nil
	}
	return l.WAL.FlushAndSync()
}

// isOfThePause is true of what is logged between a height's end and the next proposal: steps, late precommits, and the end of the pause.
func isOfThePause(record *consensusproto.WALMessage, ended int64) bool {
	if timeout := record.GetTimeoutInfo(); timeout != nil {
		return comet.RoundStepType(timeout.Step) == comet.RoundStepNewHeight
	}
	if info := record.GetMsgInfo(); info != nil {
		return info.Msg.GetVote().GetVote().GetHeight() == ended
	}
	return true
}
