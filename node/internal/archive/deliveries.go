package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
)

// State commits to an acknowledgement's reply, and not to its packet. Only the transaction that delivered the packet proves that.
// An application may write the reply many blocks later, as packet forwarding does. So the archive keeps each delivery that wrote none,
// for as long as its header. A node that joins fetches them all: those whose replies are still to come, it will pass on in turn.

// deliverySources is how many peers of its own choosing are asked for their deliveries unprompted, since nothing shows that one has left some out.
const deliverySources = 3

// awaitsReply reports whether a transaction delivered a packet for which it wrote no acknowledgement. Both versions of IBC name the event alike.
func awaitsReply(tx []byte, result *abci.ExecTxResult, written []Packet) bool {
	if !slices.ContainsFunc(result.Events, func(e abci.Event) bool { return e.Type == channeltypes.EventTypeRecvPacket }) {
		return false
	}
	return slices.ContainsFunc(deliveredBy(tx, result.Data), func(d delivery) bool {
		return !slices.ContainsFunc(written, func(p Packet) bool { return p.ID == d.id })
	})
}

// putDelivery takes [deliveryTable] or [promptTable].
func (c *change) putDelivery(in table, at place, tx *ProvenTx) {
	c.write(in.key(at.encode()), tx)
	for _, d := range deliveredBy(tx.Bytes, tx.Data) {
		c.set(deliveredTable.key(d.id.prefix()), slices.Concat(at.encode(), d.sendCommitment))
	}
}

// putGiven files another node's emission. No result says whether a delivery wrote its reply at once, so its acknowledgements
// are unplaced. The delivery is kept, to prove them to the next node that joins.
func (c *change) putGiven(emission Emission) {
	var sends []Packet
	for _, packet := range emission.Packets {
		if packet.ID.Acknowledged {
			c.putUnplaced(packet)
		} else {
			sends = append(sends, packet)
		}
	}
	if len(sends) < len(emission.Packets) {
		c.putDelivery(promptTable, emission.place(), emission.Tx)
	}
	emission.Packets = sends
	c.putEmission(emission)
}

// unplaceFetched mends, once, an archive of 0.3.0 or earlier. That took another node's word for the place of an acknowledgement,
// and did not note which it had fetched. The node has executed every block from base on, and its index still places any others of its own.
func (s *store) unplaceFetched(base int64) error {
	if done, err := s.db.Has(fetchedTable.key()); done || err != nil {
		return err
	}
	var last place
	err := s.scanHeights(0, base-1, func(packet Packet, at place) error {
		if at == last || !packet.ID.Acknowledged || at.index >= firstUnplaced { // only the node itself places one outside transactions
			return nil
		}
		last = at
		packets, packetsErr := s.packetsAt(at)
		tx, err := s.tx(at)
		if err := errors.Join(packetsErr, err); err != nil {
			return err
		}
		acks := slices.DeleteFunc(packets, func(p Packet) bool { return !p.ID.Acknowledged })
		return s.apply(func(c *change) {
			c.dropPackets(map[place][]PacketID{at: idsOf(acks)})
			c.putDelivery(promptTable, at, tx)
			for _, ack := range acks {
				c.fileUnplaced(ack)
			}
		})
	})
	if err != nil {
		return err
	}
	return s.apply(func(c *change) { c.set(fetchedTable.key(), []byte{1}) })
}

// scanDeliveries visits them from a place to the end of a block.
func (s *store) scanDeliveries(in table, from place, last int64, visit func(place, *ProvenTx) error) error {
	if from.height > last || from.height < 0 || last > lastHeight {
		return nil
	}
	return s.scanRange(in.key(from.encode()), in.key(encodeHeight(last+1)), func(key, value []byte) error {
		var tx ProvenTx
		if err := tx.Unmarshal(value); err != nil {
			return err
		}
		return visit(decodePlace(key[1:]), &tx)
	})
}

// dropDeliveries removes those of some blocks, and reports whether there were any.
func (c *change) dropDeliveries(first, last int64) (some bool) {
	for _, in := range []table{deliveryTable, promptTable} {
		c.fail(c.store.scanDeliveries(in, place{height: first}, last, func(at place, tx *ProvenTx) error {
			some = true
			c.delete(in.key(at.encode()))
			for _, d := range deliveredBy(tx.Bytes, tx.Data) {
				c.delete(deliveredTable.key(d.id.prefix()))
			}
			return nil
		}))
	}
	return some
}

// wasDelivered reports whether a delivery that the archive holds proves an acknowledgement's packet. One that refutes it shows a lie.
func (s *store) wasDelivered(ack Packet) (proven bool, lie, err error) {
	row, err := s.get(deliveredTable.key(ack.ID.prefix()))
	if err != nil {
		return false, nil, unlessNotHeld(err)
	}
	if !bytes.Equal(row[len(place{}.encode()):], ack.sendCommitment()) {
		return false, fmt.Errorf("packet %v is not the one that was delivered", &ack.ID), nil
	}
	return true, nil, nil
}

// deliveredAt returns the place of an acknowledgement's delivery, or the zero place.
func (s *store) deliveredAt(id PacketID) (place, error) {
	row, err := s.get(deliveredTable.key(id.prefix()))
	if err != nil {
		return place{}, unlessNotHeld(err)
	}
	return decodePlace(row), nil
}

// promptDelivery returns nil unless another node has given an acknowledgement in the transaction at a place.
func (s *store) promptDelivery(at place) (*ProvenTx, error) {
	var tx ProvenTx
	if err := s.read(promptTable.key(at.encode()), &tx); err != nil {
		return nil, unlessNotHeld(err)
	}
	return &tx, nil
}

// scanPrompt visits the acknowledgements that have only a delivery up to some height to prove them, and were not written later by any source's word.
func (s *store) scanPrompt(last int64, visit func(Packet, place) error) error {
	return s.scanDeliveries(promptTable, place{}, last, func(at place, tx *ProvenTx) error {
		if awaited, err := s.db.Has(deliveryTable.key(at.encode())); awaited || err != nil {
			return err
		}
		for _, d := range deliveredBy(tx.Bytes, tx.Data) {
			ack, filed, err := s.packet(d.id)
			if err == nil && filed.isUnplaced() {
				err = visit(ack, filed)
			}
			if unlessNotHeld(err) != nil {
				return err
			}
		}
		return nil
	})
}

func (s *store) addDeliveries(response *Response, sought *Deliveries) error {
	extent, size := s.currentExtent(), 0
	response.NoMore = extent.BlocksComplete && extent.PacketsComplete
	if !response.NoMore { // it would be asked for them all again
		return nil
	}
	return s.scanDeliveries(deliveryTable, place{sought.Height, sought.Index}, sought.LastHeight, func(at place, tx *ProvenTx) error {
		if size >= responseBytes || len(response.Emissions) == maxPackets {
			response.NoMore = false
			return errStop
		}
		response.Emissions, size = append(response.Emissions, Emission{Height: at.height, Tx: tx, AwaitsReply: true}), size+tx.Size()
		return nil
	})
}

// fetchDeliveries asks peers until enough of them have given all of theirs.
func (k *filler) fetchDeliveries(ctx context.Context) error {
	peers, rested := k.peers.reliable()
	for _, p := range peers[:rested] {
		if k.deliverySources.Load() >= deliverySources {
			break
		}
		if err := k.deliveriesFrom(ctx, p); err != nil {
			return err
		}
	}
	return nil
}

// deliveriesFrom takes all of a peer's, once.
func (k *filler) deliveriesFrom(ctx context.Context, p *peer) error {
	p.delivering.Lock()
	defer p.delivering.Unlock()
	extent := k.Extent()
	for from := (place{height: extent.Lowest}); !p.delivered; {
		response, err := p.ask(ctx, Request{Deliveries: &Deliveries{Height: from.height, Index: from.index, LastHeight: extent.Executed - 1}})
		if err != nil || len(response.Emissions) == 0 && !response.NoMore {
			return nil // it is asked again in the next pass
		}
		for _, emission := range response.Emissions {
			at := emission.place()
			if emission.Tx == nil || !emission.AwaitsReply || !extent.holds(at.height) || bytes.Compare(at.encode(), from.encode()) < 0 {
				k.dropLiar(p, errors.New("not the deliveries that were asked for"))
				return nil
			}
			from = place{at.height, at.index + 1}
		}
		if lie, err := k.storePackets(response.Emissions, Route{}, nil); lie != nil || err != nil {
			if lie != nil {
				k.dropLiar(p, lie)
			}
			return err
		}
		if p.delivered = response.NoMore; p.delivered && (p.listed || p.IsOutbound()) {
			k.deliverySources.Add(1)
			return k.advance(extent, func(c *change) { c.extent.DeliveriesFetched = true })
		}
	}
	return nil
}
