package main

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
)

// steps are the events of a packet that may each happen once. An acknowledgement and a timeout exclude each other.
var steps = map[string]string{"send_packet": "sent", "recv_packet": "received", "acknowledge_packet": "settled", "timeout_packet": "settled"}

// packetEvent is an event of either version of IBC.
type packetEvent map[string]string

func attributesOf(event abci.Event) packetEvent {
	e := packetEvent{}
	for _, attribute := range event.Attributes {
		e[attribute.Key] = attribute.Value
	}
	return e
}

func (e packetEvent) isV2() bool { return e["packet_source_client"] != "" }

func (e packetEvent) String() string {
	return fmt.Sprintf("packet %s from %s to %s", e["packet_sequence"],
		cmp.Or(e["packet_source_client"], e["packet_src_channel"]), cmp.Or(e["packet_dest_client"], e["packet_dst_channel"]))
}

// expiredAt goes by the packet's timestamp alone, if it has one.
func (e packetEvent) expiredAt(now time.Time) bool {
	deadline, _ := strconv.ParseUint(e["packet_timeout_timestamp"], 10, 64)
	if e.isV2() {
		return uint64(now.Unix()) >= deadline
	}
	return deadline > 0 && uint64(now.UnixNano()) >= deadline
}

// checkPackets sees only this chain's end of each link, and only what transactions did.
func (t *trial) checkPackets() {
	done := map[string]int64{} // the height of each step of each packet
	count, overV2 := map[string]int{}, 0
	visit := func(b *block, event abci.Event) {
		e := attributesOf(event)
		step := fmt.Sprint(e, " was ", steps[event.Type])
		if earlier := done[step]; earlier > 0 {
			t.breach(packetOnce, "%s in block %d, and again in %d", step, earlier, b.Height)
		}
		if event.Type == "recv_packet" && e.expiredAt(b.Time) {
			t.breach(packetInTime, "%s in block %d, which is past its deadline", step, b.Height)
		}
		done[step] = b.Height
		if count[event.Type]++; e.isV2() {
			overV2++
		}
	}
	for height := t.first; height <= t.last; height++ {
		if b := t.blocks[height]; b != nil {
			for _, event := range b.effects() {
				if steps[event.Type] != "" {
					visit(b, event)
				}
			}
		}
	}
	t.note("packets: %d sent, %d acknowledged, %d timed out, %d received; %d of these steps were over IBC v2",
		count["send_packet"], count["acknowledge_packet"], count["timeout_packet"], count["recv_packet"], overV2)
}

// effects are the events of the transactions that succeeded.
func (b *block) effects() (events []abci.Event) {
	for _, result := range b.results {
		if result.IsOK() {
			events = append(events, result.Events...)
		}
	}
	return events
}
