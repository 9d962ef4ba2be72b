package ibcclient

import (
	"cmp"
	"math"
	"slices"
	"time"

	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
)

// errandKind is a kind of packet message.
type errandKind int

const (
	receive errandKind = iota
	acknowledge
	timeOut
	confirmClose
)

// errand is a message that To is owed, without its proof.
type errand struct {
	kind  errandKind
	lane  lane
	event PacketEvent // empty for confirmClose
}

// dependsOn reports whether e is bound to fail, or to do harm, without the earlier errand.
func (e errand) dependsOn(earlier errand) bool {
	if e.lane != earlier.lane {
		return false
	}
	return e.kind == confirmClose || (e.lane.ordered && (e.kind == receive) == (earlier.kind == receive))
}

// clock is a chain's height and time, by which deadlines pass. No wall clock counts.
type clock struct {
	height clienttypes.Height
	time   time.Time
}

func (c clock) expired(packet channeltypes.Packet) bool {
	return channeltypes.NewTimeout(packet.TimeoutHeight, packet.TimeoutTimestamp).Elapsed(c.height, uint64(c.time.UnixNano()))
}

// contents are the events known so far, of the sends on each side and of From's acknowledgements.
type contents struct {
	inbound, acks, outbound func(sequence uint64) (PacketEvent, bool)
}

// plan decides, in an order that To will accept, what to tell it about one lane.
func plan(b backlog, known contents, from, to clock) []errand {
	acks, allAcked := b.pick(acknowledge, b.received, known.acks, func(channeltypes.Packet) bool { return true })
	errands := acks

	// A timeout closes an ordered channel, and acknowledgements still owed could then never land.
	if allAcked || !b.ordered {
		timeouts, _ := b.pick(timeOut, b.unreceived, known.outbound, func(p channeltypes.Packet) bool {
			return b.fromClosed || from.expired(p)
		})
		errands = append(errands, timeouts...)
		if len(timeouts) > 0 && b.ordered {
			return errands
		}
	}
	if b.fromClosed && !b.toClosed && allAcked {
		return append(errands, errand{kind: confirmClose, lane: b.lane})
	}
	receipts, _ := b.pick(receive, b.inbound, known.inbound, func(p channeltypes.Packet) bool { return !to.expired(p) })
	return append(receipts, errands...) // first, since only they have a deadline
}

// urgentFirst sorts the deliveries that lead an unordered lane's plan, nearest deadline first. Those
// that will have expired by soon go last, or every batch would be filled with them and be refused.
func urgentFirst(errands []errand, soon clock) {
	if other := slices.IndexFunc(errands, func(e errand) bool { return e.kind != receive || e.lane.ordered }); other >= 0 {
		errands = errands[:other]
	}
	rank := func(e errand) uint64 {
		if soon.expired(e.event.Packet) {
			return math.MaxUint64
		}
		return cmp.Or(e.event.Packet.TimeoutTimestamp, math.MaxUint64-1)
	}
	slices.SortStableFunc(errands, func(a, b errand) int { return cmp.Compare(rank(a), rank(b)) })
}

// pick makes an errand of each sequence that is known and due. On an ordered lane it stops at the
// first that is not.
func (l lane) pick(kind errandKind, sequences []uint64, known func(uint64) (PacketEvent, bool), due func(channeltypes.Packet) bool) (errands []errand, all bool) {
	for _, sequence := range sequences {
		if event, ok := known(sequence); ok && due(event.Packet) {
			errands = append(errands, errand{kind, l, event})
		} else if l.ordered {
			break
		}
	}
	return errands, len(errands) == len(sequences)
}

// fairBatch takes errands from each lane in turn, keeping each lane's order, until it is full.
func fairBatch(perLane [][]errand, maxErrands, maxBytes int) []errand {
	var batch []errand
	for turn, size := 0, 0; ; turn++ {
		before := len(batch)
		for _, errands := range perLane {
			if len(batch) == maxErrands || size > maxBytes {
				return batch
			}
			if turn < len(errands) {
				batch = append(batch, errands[turn])
				size += len(errands[turn].event.Packet.Data) + len(errands[turn].event.Ack)
			}
		}
		if len(batch) == before {
			return batch
		}
	}
}
