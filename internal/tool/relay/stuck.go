package relay

import (
	"fmt"
	"slices"

	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
)

// stuckAfter is for how many of To's blocks a rival may have a message in hand, before that is reported.
const stuckAfter = 20

// stuck watches for a rival's transaction that sits in an endpoint's mempool and reaches no block. That endpoint refuses
// every copy as redundant. It goes by one message of each lane and kind, since in a long backlog every pass may lose some.
type stuck struct {
	height  uint64 // To's, at the last survey
	watched map[likeness]*watchedMsg
}

type watchedMsg struct {
	sequence    uint64
	first, last uint64 // To's heights when it was found redundant
}

// lost hears of the messages that a pass has left to a rival.
func (s *stuck) lost(msgs []pendingMsg) {
	found := map[likeness][]uint64{}
	for _, m := range msgs {
		like := likeness{lane: m.lane, kind: m.kind}
		found[like] = append(found[like], m.packet.sequence)
	}
	for like, sequences := range found {
		if w := s.watched[like]; w != nil && slices.Contains(sequences, w.sequence) {
			w.last = s.height
		} else {
			s.watched[like] = &watchedMsg{sequences[0], s.height, s.height}
		}
	}
}

// surveyed forgets the messages that are no longer owed.
func (s *stuck) surveyed(backlogs []backlog, to clock) {
	kept := map[likeness]*watchedMsg{}
	for _, b := range backlogs {
		for kind, owed := range map[msgKind][]uint64{receive: b.inbound, acknowledge: b.received, timeOut: b.unreceived} {
			like := likeness{lane: b.lane, kind: kind}
			if w := s.watched[like]; w != nil && slices.Contains(owed, w.sequence) {
				kept[like] = w
			}
		}
	}
	s.height, s.watched = to.height.RevisionHeight, kept
}

func (s *stuck) err() error {
	for like, w := range s.watched {
		if w.last >= w.first+stuckAfter {
			return fmt.Errorf("for %d blocks the endpoint's mempool has held another relayer's message for packet %d on %s, and no block has taken it: "+
				"restart that node, or name another (%w)", stuckAfter, w.sequence, like.lane.to, channeltypes.ErrRedundantTx)
		}
	}
	return nil
}
