package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// A tally is the outcome of one pass over the commitments in state.
type tally struct {
	fetched, missing atomic.Int64
	servers          []*server   // to ask for what peers lack
	answered         atomic.Bool // by a peer that this node chose, or by all its servers, since a stranger's "no" proves nothing
	within           gaps        // if set, nothing else is asked for
	wasLost          gaps

	mutex sync.Mutex
	// gaps span all that is missing, which is either lost or past.
	gaps, lost, past gaps
}

// miss notes what a pass could not get.
func (k *filler) miss(t *tally, ids map[PacketID][]byte) error {
	t.missing.Add(int64(len(ids)))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.gaps == nil {
		t.gaps, t.lost, t.past = gaps{}, gaps{}, gaps{}
	}
	extent := k.Extent()
	for id := range ids {
		by := extent.Executed
		if g, known := t.within[gapKey(id)]; known {
			by = g.by
		} else if height, offered := k.offered.Load(id); offered { // so that the gap leaves the window when the packet does
			by = min(by, height.(int64))
		}
		t.gaps.add(id, by)
		switch lost, err := k.isLost(id, t.wasLost, extent); {
		case err != nil:
			return err
		case lost:
			t.lost.add(id, by)
		default:
			t.past.add(id, by)
		}
	}
	return nil
}

// fillPackets fetches the event of every commitment in state that the archive has none for.
//
// Some may be had from nobody: state keeps an acknowledgement's commitment for ever, and a send may
// be older than the chain's archives. Those must not keep a node from ever being ready.
func (k *filler) fillPackets(ctx context.Context, extent Extent) (advanced bool, err error) {
	pass := tally{servers: k.serversToAsk()}
	if err := k.fillPass(ctx, &pass); err != nil {
		return false, err
	}
	fetched, missing := pass.fetched.Load(), pass.missing.Load()
	// A pass that spares the servers must not undo their answer, if they are all that the node has.
	if len(pass.servers) > 0 {
		k.unheard = k.noteUnheard(pass.servers)
		k.serversAnswered = pass.answered.Load() || k.peersHelped.IsZero() && slices.ContainsFunc(pass.servers, func(s *server) bool { return !s.failed.Load() })
		if fetched == 0 {
			k.serversRestUntil = time.Now().Add(max(serversRest, k.config.Patience/5))
		}
	}
	// A node that an earlier release called complete may be the only one there is.
	if fetched > 0 || !pass.answered.Load() && !k.serversAnswered && !extent.PacketsComplete || k.lackingSince.IsZero() {
		k.lackingSince = time.Now()
	}
	if missing > 0 && time.Since(k.lackingSince) < k.config.Patience {
		if child, err := k.Header(extent.trialHeight()); err == nil && fetched == 0 {
			k.tryStrangers(ctx, child)
		}
		return fetched > 0, nil
	}
	k.lackingSince = time.Time{}
	k.logger.Info("The archive is complete", "lowest", extent.Lowest, "packet_events_that_no_peer_has", missing)
	return true, k.advance(extent, func(c *change) {
		k.noteGaps(c, &pass, k.unheard)
		c.extent.PacketsComplete, c.extent.PacketsUnchecked = true, false
	})
}

// fillPass asks once for each commitment's event that is missing.
func (k *filler) fillPass(ctx context.Context, pass *tally) error {
	channels, err := k.ledger.Channels(ctx)
	if err != nil {
		return err
	}
	if len(channels) > 0 {
		if err := k.fetchDeliveries(ctx); err != nil {
			return err
		}
	}
	var pages errgroup.Group
	pages.SetLimit(maxParallel)
	defer pages.Wait() //nolint:errcheck // only if listing has failed first
	for _, channel := range channels {
		for _, acknowledged := range []bool{false, true} {
			kind := PacketID{Acknowledged: acknowledged, Port: channel.Port, Channel: channel.ID}
			gap, inGap := pass.within[gapKey(kind)]
			if pass.within != nil && !inGap {
				continue
			}
			err := k.ledger.Commitments(ctx, kind, func(page map[PacketID][]byte) error {
				maps.DeleteFunc(page, func(id PacketID, _ []byte) bool { return inGap && !gap.spans(id.Sequence) })
				pages.Go(func() error { return k.fillPage(ctx, channel.Route, page, pass) })
				return ctx.Err()
			})
			if err != nil {
				return err
			}
		}
	}
	return pages.Wait()
}

// trialHeight picks the block whose parent strangers are tried on. It is any of the run, since one who is
// a little behind would always lack the newest, and one who prunes a little sooner the oldest.
func (e Extent) trialHeight() int64 {
	return e.Executed - 1 - rand.Int64N(max(1, e.Executed-1-e.Lowest))
}

// fillPage asks one peer after another for what is missing among some commitments of one channel.
func (k *filler) fillPage(ctx context.Context, route Route, wanted map[PacketID][]byte, pass *tally) error {
	if k.Extent().PacketsUnchecked {
		if err := k.dropFalse(wanted); err != nil {
			return err
		}
	}
	if err := k.dropHeld(wanted); err != nil {
		return err
	}
	lacked := len(wanted)
	peers, rested := k.peers.reliable()
	if i := slices.Index(peers[:rested], k.helpful.Load()); i > 0 { // when a whole set joins, most peers lack the same
		peers[0], peers[i] = peers[i], peers[0]
	}
	for len(wanted) > 0 && len(peers) > 0 {
		before := len(wanted)
		response, err := peers[0].ask(ctx, Request{Packets: inOrder(wanted)})
		if err == nil {
			pass.answered.CompareAndSwap(false, peers[0].listed || peers[0].IsOutbound())
			if err := k.takePackets(ctx, peers[0], response.Emissions, route, wanted); err != nil {
				return err
			}
		}
		if len(wanted) < before {
			k.helpful.Store(peers[0])
		}
		// A full response may have been cut short. Resting peers get one turn between them, so that
		// the silent ones do not cost a timeout for every page.
		if len(wanted) == before || response.Size() < responseBytes {
			if peers, rested = peers[1:], rested-1; rested < 0 {
				break
			}
		}
	}
	if len(wanted) > 0 {
		answered, err := k.packetsFromServers(ctx, pass.servers, route, wanted)
		if err != nil {
			return err
		}
		pass.answered.CompareAndSwap(false, answered)
	}
	if err := k.dropHeld(wanted); err != nil { // the sends that nobody could place
		return err
	}
	pass.fetched.Add(int64(lacked - len(wanted)))
	return errors.Join(k.miss(pass, wanted), ctx.Err())
}

func (k *filler) dropHeld(wanted map[PacketID][]byte) error {
	for id := range wanted {
		if held, err := k.store.holdsPacket(id); err != nil {
			return err
		} else if held {
			delete(wanted, id)
		}
	}
	return nil
}

// inOrder keeps together the packets of one transaction. Shuffled, each would bring a whole
// transaction with it, and a response would be full after a few.
func inOrder(packets map[PacketID][]byte) []PacketID {
	return slices.SortedFunc(maps.Keys(packets), func(a, b PacketID) int { return cmp.Compare(a.Sequence, b.Sequence) })
}

// takePackets asks a peer for its deliveries too, if it has given an acknowledgement that needs one.
func (k *filler) takePackets(ctx context.Context, from *peer, untrusted []Emission, route Route, wanted map[PacketID][]byte) error {
	if err := k.acceptPackets(from, untrusted, route, wanted); err != nil {
		return err
	}
	unproven, err := k.unproven(untrusted, wanted, from.listed)
	if len(unproven) == 0 || err != nil {
		return err
	}
	if err := k.deliveriesFrom(ctx, from); err != nil {
		return err
	}
	return k.acceptPackets(from, keepOnly(untrusted, unproven), route, wanted)
}

// unproven returns the acknowledgements that have been given, are within the window, and are not held all the same.
// Anyone can make one up for a reply that state commits to. So it is remembered only if the operator has named its source.
func (k *filler) unproven(given []Emission, wanted map[PacketID][]byte, named bool) (map[PacketID][]byte, error) {
	unproven, heights := map[PacketID][]byte{}, map[PacketID]int64{}
	for _, emission := range given {
		for _, packet := range emission.Packets {
			if packet.ID.Acknowledged && wanted[packet.ID] != nil && emission.Height >= k.Extent().Lowest {
				unproven[packet.ID], heights[packet.ID] = wanted[packet.ID], emission.Height
			}
		}
	}
	err := k.dropHeld(unproven)
	for id := range unproven {
		if earlier, _ := k.offered.Load(id); named && (earlier == nil || earlier.(int64) < heights[id]) {
			k.offered.Store(id, heights[id])
		}
	}
	return unproven, err
}

func keepOnly(emissions []Emission, wanted map[PacketID][]byte) []Emission {
	for i := range emissions {
		emissions[i].Packets = slices.DeleteFunc(emissions[i].Packets, func(p Packet) bool { return wanted[p.ID] == nil })
	}
	return emissions
}

// acceptPackets is storePackets for a peer, which is dropped if it has lied.
func (k *filler) acceptPackets(from *peer, untrusted []Emission, route Route, wanted map[PacketID][]byte) error {
	lie, err := k.storePackets(untrusted, route, wanted)
	if lie != nil {
		k.dropLiar(from, lie)
	}
	return err
}

// storePackets keeps what comes before the first lie, and takes it off wanted. An unplaced packet stays wanted, since another may place it.
func (k *filler) storePackets(untrusted []Emission, route Route, wanted map[PacketID][]byte) (lie, err error) {
	var placed []Emission
	unplaced := map[PacketID]Packet{}
	for _, emission := range untrusted {
		if len(emission.Packets) == 0 && !emission.AwaitsReply {
			continue
		}
		var packets, late []Packet
		if emission.Tx, lie, err = k.provenTx(emission); err != nil {
			return nil, err
		}
		if lie == nil {
			packets, lie = provenPackets(emission.Packets, emission.Tx, route, wanted)
		}
		if lie == nil {
			late, lie, err = k.provenLate(emission.Packets, packets)
		}
		if err != nil {
			return nil, err
		} else if lie != nil {
			break
		}
		for _, packet := range late {
			unplaced[packet.ID] = packet
		}
		emission.AwaitsReply = emission.AwaitsReply && emission.Tx != nil && len(deliveredBy(emission.Tx.Bytes, emission.Tx.Data)) > 0
		var sent []PacketID
		if emission.Packets = nil; emission.Tx != nil {
			sent = k.ledger.SentBy(emission.Tx.Bytes, emission.Tx.Data)
		}
		for _, packet := range packets {
			if !packet.ID.Acknowledged && !slices.Contains(sent, packet.ID) {
				unplaced[packet.ID] = packet
				continue
			}
			emission.Packets = append(emission.Packets, packet)
			delete(unplaced, packet.ID)
			delete(wanted, packet.ID)
		}
		if len(emission.Packets) > 0 || emission.AwaitsReply {
			placed = append(placed, emission)
		}
	}
	return lie, k.store.apply(func(c *change) {
		for _, emission := range placed {
			c.putGiven(emission)
		}
		for _, packet := range unplaced {
			c.putUnplaced(packet)
		}
	})
}

// provenLate returns the acknowledgements, among those whose replies are proven, whose packets are so only by an earlier delivery.
func (k *filler) provenLate(given, proven []Packet) (late []Packet, lie, err error) {
	for _, packet := range given {
		if slices.ContainsFunc(proven, func(p Packet) bool { return p.ID == packet.ID }) {
			continue
		}
		if delivered, lie, err := k.store.wasDelivered(packet); lie != nil || err != nil {
			return nil, lie, err
		} else if delivered {
			late = append(late, packet)
		}
	}
	return late, nil, nil
}

// provenTx returns the emission's transaction if headers prove it. One that comes with no proof, or whose headers this node lacks, is no lie.
func (k *filler) provenTx(emission Emission) (_ *ProvenTx, lie, err error) {
	if emission.Tx == nil || emission.Tx.Proof.Total == 0 || !k.Extent().holds(emission.Height) {
		return nil, nil, nil
	}
	header, err := k.Header(emission.Height)
	if err != nil {
		return nil, nil, err
	}
	child, err := k.Header(emission.Height + 1)
	if err != nil {
		return nil, nil, err
	}
	return emission.Tx, emission.Tx.verify(header, child), nil
}
