package rehearsal

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/cometbft/cometbft/consensus"
	cmttypes "github.com/cometbft/cometbft/types"

	"changeover/audit/record"
	"changeover/rehearsal/faults"
	"changeover/rehearsal/layout"
	"changeover/rehearsal/scenario"
)

// recordSigned copies a node's own votes from its consensus log into the
// record, if it is one that may lose its disk. Listening is not enough for
// those: a node that has been sent its forgotten vote by a peer signs the
// conflicting one, and then drops it unheard.
func (n *Network) recordSigned(node *layout.Process) {
	if node.Chain != n.Layout.Chain.ID || !faults.MayStrike(n.Scenario.Faults, node, scenario.Wipe, scenario.Rollback, scenario.Corrupt) {
		return
	}
	own := node.ConsensusKey().PubKey().Address()
	logs, _ := filepath.Glob(filepath.Join(n.Home(node), "data", "cs.wal", "wal*")) // the pattern is well formed
	for _, path := range logs {
		for _, vote := range loggedVotes(path) {
			if kept, err := record.NewVote(vote); err == nil && bytes.Equal(vote.ValidatorAddress, own) {
				n.record.Write(record.Entry{Chain: node.Chain, Node: node.Name, Vote: kept})
			}
		}
	}
}

// loggedVotes reads as far as it can: the log may be torn, damaged or still growing.
func loggedVotes(path string) (votes []*cmttypes.Vote) {
	log, err := os.ReadFile(filepath.Clean(path))
	if err != nil {
		return nil
	}
	for entries := consensus.NewWALDecoder(bytes.NewReader(log)); ; {
		entry, err := entries.Decode()
		if err != nil {
			return votes
		}
		// The type of a logged message is private, and its encoding is not.
		encoded, err := consensus.WALToProto(entry.Msg)
		if err != nil {
			continue
		}
		if message := encoded.GetMsgInfo(); message != nil && message.Msg.GetVote() != nil {
			if vote, err := cmttypes.VoteFromProto(message.Msg.GetVote().Vote); err == nil {
				votes = append(votes, vote)
			}
		}
	}
}
