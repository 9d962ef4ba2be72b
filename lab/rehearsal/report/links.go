package report

import (
	"slices"
	"time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// Links is how the linked chains fared. The hub is not counted among them.
type Links struct {
	Total         int      `json:"total"`
	Following     int      `json:"following"`        // whose clients are live, and above L if there is an L+1
	LastRecovered *float64 `json:"last_recovered_s"` // of those that had a relayer awake at L+1
	AllRecovered  *float64 `json:"all_recovered_s"`  // of all; null if one never did
	MaxLagBlocks  int64    `json:"max_lag_blocks"`
	V2Packets     int      `json:"v2_packets"` // of the packets sent, those that went over IBC v2
}

// Packets counts those sent by the end of the drain, to and from every counterparty.
type Packets struct {
	Sent          int `json:"sent"`
	Received      int `json:"received"`
	Refunded      int `json:"refunded"` // after a timeout
	Pending       int `json:"pending"`
	OrderedClosed int `json:"ordered_closed"`
	Rejected      int `json:"rejected"`           // of those received: answered with an error acknowledgement
	Rescued       int `json:"rescued"`            // of the linked chains': received, acknowledged or timed out by a courier
	Redundant     int `json:"redundant_messages"` // that reached a block, were paid for, and changed nothing
}

func links(run *history.Run) Links {
	l := Links{Total: len(run.Linked())}
	for _, peer := range run.Linked() {
		if linkFollows(run, peer) {
			l.Following++
		}
	}
	for _, relayer := range run.Manifest.Relayers {
		slept, woke := run.Lag(relayer.Name)
		l.MaxLagBlocks = max(l.MaxLagBlocks, woke-slept)
	}
	for _, packet := range run.Packets {
		if packet.Sent != nil && packet.Sent.IsV2 {
			l.V2Packets++
		}
	}
	return l
}

func linkFollows(run *history.Run, peer *history.Chain) bool {
	clients := peer.ClientsOf(run.Main)
	return len(clients) > 0 && !slices.ContainsFunc(clients, func(client *history.Client) bool { return !following(run, client) })
}

func following(run *history.Run, client *history.Client) bool {
	leg := run.LastSwitch()
	crossed := leg == nil || client.Latest(client.Host.Tip()) > leg.Handoff.Height
	return crossed && client.Accused == nil && client.Expires().After(run.End())
}

// lastRecovered takes a handoff's slowest link. It is nil if no link had a relayer awake. It
// reports false if one that had never recovered.
func lastRecovered(run *history.Run, leg *history.Leg) (_ *float64, all bool) {
	var times []time.Duration
	switched := run.Main.SeenAt(leg.Handoff.Height + 1)
	for _, peer := range run.Linked() {
		awake := func(relayer record.Relayer) bool { // one that a fault holds for a while counts, and delays the figure
			return run.Awake(relayer.Name, switched) && (run.AtWork(relayer.Name, switched) || run.AtWork(relayer.Name, run.End()))
		}
		if !switched.Before(history.Never) || !slices.ContainsFunc(run.Link(peer).Carriers, awake) {
			continue
		}
		// To receive on the word of a header above L, the client must have accepted it.
		carried := run.FirstCarried(leg, run.Main, peer)
		if !carried.Before(history.Never) {
			return nil, false
		}
		times = append(times, carried.Sub(switched))
	}
	return quantile(times, 1), true
}

// allRecovered takes a handoff's slowest link, whatever its relayers were doing. It is nil if one never recovered.
func allRecovered(run *history.Run, leg *history.Leg) (slowest *float64) {
	for _, peer := range run.Linked() {
		took := between(run.Main.SeenAt(leg.Handoff.Height+1), run.FirstCarried(leg, run.Main, peer))
		if took == nil {
			return nil
		}
		slowest = most(slowest, took)
	}
	return slowest
}

func packets(run *history.Run) Packets {
	var p Packets
	loadEnded := run.Marked(record.LoadEnded)
	for _, packet := range run.Packets {
		switch {
		case packet.Sent == nil:
			continue
		case len(packet.Receipts) > 0:
			p.Received++
			if packet.Delivery() == nil {
				p.Rejected++
			}
		case len(packet.Timeouts) > 0:
			p.Refunded++
		case run.Payment(packet.Sent.Tx) == nil && packet.Sent.Block.Seen.After(loadEnded):
			continue // a chain's own, on its way when the record closed
		default:
			p.Pending++
		}
		if run.Rescued(packet) {
			p.Rescued++
		}
		p.Redundant += len(packet.Duplicates)
		p.Sent++
	}
	for _, chain := range run.Chains {
		for _, channel := range chain.Channels {
			left := slices.ContainsFunc(run.Legs, func(leg *history.Leg) bool { return leg.Channel == channel && leg.Until < run.Main.Tip() })
			if channel.Ordered && !left && slices.ContainsFunc(channel.Sends, func(p *history.Packet) bool { return len(p.Timeouts) > 0 }) {
				p.OrderedClosed++
			}
		}
	}
	return p
}
