package rounds

import (
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"

	"example.org/changeover/internal/compat/comet"
)

// quickLog does not sync after the node's own messages, as CometBFT does for each vote, and for every part of its block.
//
// All that a vote rests on is still synced before it is signed. The vote itself is in the sign state before it leaves, and the signing guard
// casts it again after a crash. The node's own block is synced with its prevote, like any other.
type quickLog struct {
	comet.WAL
	own func(*consensusproto.Message)
}

func (l quickLog) WriteSync(message comet.WALMessage) error {
	if _, ends := message.(comet.EndHeightMessage); ends {
		return l.WAL.WriteSync(message)
	}
	return l.Write(message)
}

func (l quickLog) Write(message comet.WALMessage) error {
	if record, err := comet.WALToProto(message); err == nil && record.GetMsgInfo() != nil && record.GetMsgInfo().PeerID == "" {
		l.own(&record.GetMsgInfo().Msg)
	}
	return l.WAL.Write(message)
}
