package relay

import (
	"cmp"
	"math"
	"slices"
	"time"

	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
)

// msgKind is a kind of packet message.
type msgKind int

const (
	receive msgKind = iota
	acknowledge
	timeOut
	confirmClose
)

// pendingMsg is a message that To is owed, without its proof.
type pendingMsg struct {
	kind   msgKind
	lane   lane
	packet packet // empty for confirmClose
	alone  bool   // it is to have a transaction to itself
	// unwritten are acknowledgements that must be proven absent first, since this message closes the channel to them.
	unwritten []uint64
}

// dependsOn reports whether e is bound to fail, or to do harm, without the earlier pending message.
func (e pendingMsg) dependsOn(earlier pendingMsg) bool {
	if e.lane != earlier.lane {
		return false
	}
	return e.kind == confirmClose || (e.lane.ordered && (e.kind == receive) == (earlier.kind == receive))
}

// followsOthers reports whether the message can depend on another.
func (e pendingMsg) followsOthers() bool { return e.kind == confirmClose || e.lane.ordered }

// sender is whom the message is charged to.
func (e pendingMsg) sender() string { return cmp.Or(e.packet.sender, e.lane.to.String()) }

func (e pendingMsg) pending() pendingMsg { return e }

// leaveOut drops the unwanted messages, and those that depend on them.
func leaveOut[M interface{ pending() pendingMsg }](msgs []M, unwanted func(M) bool) (kept []M) {
	var dropped []pendingMsg // one of each lane and kind, which stands for the rest
	for _, m := range msgs {
		e := m.pending()
		if !unwanted(m) && !slices.ContainsFunc(dropped, e.dependsOn) {
			kept = append(kept, m)
		} else if !slices.ContainsFunc(dropped, func(d pendingMsg) bool { return d.lane == e.lane && d.kind == e.kind }) {
			dropped = append(dropped, e)
		}
	}
	return kept
}

// clock is a chain's height and time, by which deadlines pass. No wall clock counts.
type clock struct {
	height clienttypes.Height
	time   time.Time
}

func (c clock) expired(p packet) bool {
	return p.deadline.Elapsed(c.height, uint64(c.time.UnixNano()))
}

// contents are the events known so far, of the sends on each side and of From's acknowledgements.
type contents struct {
	inbound, acks, outbound func(sequence uint64) (packet, bool)
}

// plan decides, in an order that To will accept, what to tell it about one lane.
func plan(b backlog, known contents, from, to clock) []pendingMsg {
	acks, allAcked := b.pick(acknowledge, b.received, known.acks, func(packet) bool { return true })
	pendingMsgs := acks

	// A timeout closes an ordered channel, and acknowledgements still owed could then never land.
	if allAcked || !b.ordered {
		timeouts, _ := b.pick(timeOut, b.unreceived, known.outbound, func(p packet) bool {
			return b.fromClosed || from.expired(p)
		})
		if b.ordered {
			for i := range timeouts {
				timeouts[i].unwritten = b.unwritten
			}
		}
		pendingMsgs = append(pendingMsgs, timeouts...)
		if len(timeouts) > 0 && b.ordered {
			return pendingMsgs
		}
	}
	if b.fromClosed && !b.toClosed && allAcked {
		return append(pendingMsgs, pendingMsg{kind: confirmClose, lane: b.lane, unwritten: b.unwritten})
	}
	receipts, _ := b.pick(receive, b.inbound, known.inbound, func(p packet) bool { return !to.expired(p) })
	return append(receipts, pendingMsgs...) // first, since only they have a deadline
}

// urgentFirst sorts an unordered lane's plan: deliveries, nearest deadline first, then refunds, and then acknowledgements.
// Deliveries that will have expired by soon go after the others, or every batch would be filled with them and be refused.
func urgentFirst(pendingMsgs []pendingMsg, soon clock) {
	if bound := slices.IndexFunc(pendingMsgs, pendingMsg.followsOthers); bound >= 0 {
		pendingMsgs = pendingMsgs[:bound]
	}
	const noDeadline, expiring, refund, acknowledgement = math.MaxUint64 - 3, math.MaxUint64 - 2, math.MaxUint64 - 1, math.MaxUint64
	rank := func(e pendingMsg) uint64 {
		switch {
		case e.kind == acknowledge:
			return acknowledgement
		case e.kind == timeOut:
			return refund
		case soon.expired(e.packet):
			return expiring
		}
		return min(cmp.Or(e.packet.deadline.Timestamp, noDeadline), noDeadline)
	}
	slices.SortStableFunc(pendingMsgs, func(a, b pendingMsg) int { return cmp.Compare(rank(a), rank(b)) })
}

// pick makes a pending message of each sequence that is known and due. On an ordered lane it stops at the
// first that is not.
func (l lane) pick(kind msgKind, sequences []uint64, known func(uint64) (packet, bool), due func(packet) bool) (pendingMsgs []pendingMsg, all bool) {
	for _, sequence := range sequences {
		if p, ok := known(sequence); ok && due(p) {
			pendingMsgs = append(pendingMsgs, pendingMsg{kind: kind, lane: l, packet: p})
		} else if l.ordered {
			break
		}
	}
	return pendingMsgs, len(pendingMsgs) == len(sequences)
}

// fairBatch takes pending messages from each lane in turn, keeping each lane's order, until it is full.
// Every lane has its first turn however large the others' messages are.
func fairBatch(perLane [][]pendingMsg, maxPendingMsgs, maxBytes int) []pendingMsg {
	var batch []pendingMsg
	for turn, size := 0, 0; ; turn++ {
		before := len(batch)
		for _, pendingMsgs := range perLane {
			if len(batch) == maxPendingMsgs || turn > 0 && size > maxBytes {
				return batch
			}
			if turn < len(pendingMsgs) {
				batch = append(batch, pendingMsgs[turn])
				size += pendingMsgs[turn].packet.size()
			}
		}
		if len(batch) == before {
			return batch
		}
	}
}
