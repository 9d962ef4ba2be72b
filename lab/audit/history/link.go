package history

import (
	"bytes"
	"slices"
	"time"

	"github.com/cosmos/cosmos-sdk/types/bech32"

	"example.org/changeover/lab/audit/record"
)

const (
	drain = 120 * time.Second
	// shortEpoch is the longest hub epoch that the drain has room for as it is.
	shortEpoch = 5 * time.Second
)

// Drain is how long a link has to settle once nothing holds it back, on a network whose hub has this epoch.
func Drain(hubEpoch time.Duration) time.Duration {
	if hubEpoch > shortEpoch {
		return drain + hubEpoch
	}
	return drain
}

// Drain is the length of this run's.
func (r *Run) Drain() time.Duration { return Drain(r.Manifest.HubEpoch) }

// A Link is the chain that changes hands and one counterparty, with those who relay between them.
type Link struct {
	Peer     *Chain
	Carriers []record.Relayer // who carry its packets: relayers, and couriers if they rescue; for the hub, couriers
	Couriers []record.Relayer
	Working  []Span // when it had an honest carrier awake, and both chains a quorum
	run      *Run
}

// Link describes the link to a counterparty.
func (r *Run) Link(peer *Chain) *Link { return r.link(peer, r.Manifest.Rescue) }

// LinkWithoutRescue describes it as if couriers had not undertaken to carry its packets.
func (r *Run) LinkWithoutRescue(peer *Chain) *Link { return r.link(peer, false) }

func (r *Run) link(peer *Chain, rescue bool) *Link {
	link := &Link{Peer: peer, run: r}
	for _, relayer := range r.Manifest.Relayers {
		if !slices.Contains(relayer.Chains, peer.ID) {
			continue
		}
		if relayer.Courier {
			link.Couriers = append(link.Couriers, relayer)
		}
		if relayer.Courier == (peer == r.Hub) || relayer.Courier && rescue {
			link.Carriers = append(link.Carriers, relayer)
		}
	}
	link.Working = spansWhere(r.turningPoints(r.Main, peer), func(t time.Time) bool {
		return r.HasQuorum(r.Main, t) && r.HasQuorum(peer, t) &&
			slices.ContainsFunc(link.Carriers, func(carrier record.Relayer) bool { return link.carries(carrier, t) })
	})
	return link
}

func (l *Link) carries(carrier record.Relayer, t time.Time) bool {
	r := l.run
	if !r.Awake(carrier.Name, t) || !r.AtWork(carrier.Name, t) {
		return false
	}
	// A relayer that only skips needs a courier for the handoff header. Faults on every courier
	// excuse it until that has landed. Having run no courier does not.
	return carrier.Style != "skip" || len(l.Couriers) == 0 || l.HasCourier(t) || !l.lacksHandoff(t)
}

// HasCourier reports whether an honest courier served the link at t.
func (l *Link) HasCourier(t time.Time) bool {
	return slices.ContainsFunc(l.Couriers, func(courier record.Relayer) bool { return l.run.AtWork(courier.Name, t) })
}

func (l *Link) lacksHandoff(t time.Time) bool {
	for _, leg := range l.run.Handoffs() {
		for _, client := range l.Peer.ClientsOf(l.run.Main) {
			if (Span{leg.Handoff.Seen, client.Reached(leg.Handoff.Height)}).Holds(t) {
				return true
			}
		}
	}
	return false
}

// WorkingAt reports whether the link had all that it needs at t.
func (l *Link) WorkingAt(t time.Time) bool {
	return slices.ContainsFunc(l.Working, func(span Span) bool { return span.Holds(t) })
}

// DrainStart is when load and temporary faults had ended, and the link had a relayer awake.
func (l *Link) DrainStart() time.Time {
	r := l.run
	start := Earliest(r.Marked(record.LoadEnded), r.End())
	for _, fault := range r.Faults {
		if fault.Excuses() {
			start = Latest(start, fault.Ended)
		}
	}
	if len(l.Working) > 0 {
		start = Latest(start, l.Working[len(l.Working)-1].From)
	}
	return start
}

// Rescued reports whether a courier received, acknowledged or timed out a packet of a linked chain.
func (r *Run) Rescued(packet *Packet) bool {
	byCourier := func(step *Step) bool {
		_, signer, err := bech32.DecodeAndConvert(step.Signer)
		return err == nil && slices.ContainsFunc(r.Manifest.Relayers, func(relayer record.Relayer) bool {
			return relayer.Courier && bytes.Equal(relayer.Account, signer)
		})
	}
	return packet.From != r.Hub && packet.To != r.Hub && slices.ContainsFunc(slices.Concat(packet.Receipts, packet.Acks, packet.Timeouts), byCourier)
}

// Awake reports whether a relayer was awake at t.
func (r *Run) Awake(relayer string, t time.Time) bool {
	return !r.Sleep(relayer).Holds(t)
}

// Sleep is when a relayer slept. It is empty if it did not.
func (r *Run) Sleep(relayer string) Span {
	sleep := Span{Never, Never}
	for _, e := range r.Marks {
		switch {
		case e.Mark.Who != relayer:
		case e.Mark.Kind == record.RelayerSlept:
			sleep.From = Earliest(sleep.From, e.At)
		case e.Mark.Kind == record.RelayerWoke:
			sleep.To = e.At
		}
	}
	return sleep
}

// Lag returns the chain's heights when a relayer first slept and last woke. They are zero if it did not.
func (r *Run) Lag(relayer string) (slept, woke int64) {
	for _, e := range r.Marks {
		switch {
		case e.Mark.Who != relayer:
		case e.Mark.Kind == record.RelayerSlept && slept == 0:
			slept = e.Mark.Height
		case e.Mark.Kind == record.RelayerWoke:
			woke = min(e.Mark.Height, r.Main.Tip())
		}
	}
	return slept, woke
}

// FirstCarried is when a packet was first delivered across a handoff, or Never: from the chain on the
// word of a header above L, or by it in a block above L. Where a link also has IBC v2, each protocol must have carried one.
func (r *Run) FirstCarried(leg *Leg, from, to *Chain) time.Time {
	first := r.firstCarried(leg, from, to, false)
	if slices.ContainsFunc(from.ChannelList(), func(c *Channel) bool { return c.IsV2() && c.Peer() == to }) {
		return Latest(first, r.firstCarried(leg, from, to, true))
	}
	return first
}

func (r *Run) firstCarried(leg *Leg, from, to *Chain, v2 bool) time.Time {
	first := Never
	for _, packet := range r.Packets {
		receipt := packet.Delivery()
		if packet.From != from || packet.To != to || receipt == nil || receipt.IsV2 != v2 {
			continue
		}
		height := receipt.Block.Height
		if from == r.Main {
			height = int64(receipt.Proof.Height.RevisionHeight)
		}
		if height > leg.Handoff.Height {
			first = Earliest(first, receipt.Block.Seen)
		}
	}
	return first
}
