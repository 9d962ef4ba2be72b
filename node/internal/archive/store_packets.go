package archive

import (
	"encoding/binary"
	"errors"
	"math"
)

// A place is where in the chain an event was emitted.
type place struct {
	height int64
	index  uint32 // of the transaction, or outsideTxs, or from firstUnplaced on
}

const outsideTxs = math.MaxUint32

func (e *Emission) place() place {
	if e.Tx == nil {
		return place{e.Height, outsideTxs}
	}
	return place{e.Height, uint32(e.Tx.Proof.Index)}
}

func (p place) encode() []byte { return binary.BigEndian.AppendUint32(encodeHeight(p.height), p.index) }

func decodePlace(bytes []byte) place {
	return place{decodeHeight(bytes), binary.BigEndian.Uint32(bytes[8:])}
}

// prefix encodes the id up to its first empty field, which selects every id that starts alike. The
// port comes last because a query need not name it. IBC's identifiers cannot contain a slash, and
// its sequences start at one.
func (id PacketID) prefix() []byte {
	prefix := []byte{'s'}
	if id.Acknowledged {
		prefix[0] = 'a'
	}
	if id.Channel == "" {
		return prefix
	}
	if prefix = append(prefix, id.Channel+"/"...); id.Sequence == 0 {
		return prefix
	}
	return append(binary.BigEndian.AppendUint64(prefix, id.Sequence), id.Port...)
}

func (s *store) holdsPacket(id PacketID) (bool, error) {
	return s.db.Has(placeTable.key(id.prefix()))
}

// holdsLike is holdsPacket for an id that may lack its port.
func (s *store) holdsLike(like PacketID) (held bool, _ error) {
	err := s.scan(placeTable.key(like.prefix()), func(_, _ []byte) error {
		held = true
		return errStop
	})
	return held, err
}

func (s *store) packet(id PacketID) (Packet, place, error) {
	var packet Packet
	at, err := s.get(placeTable.key(id.prefix()))
	if err != nil {
		return packet, place{}, err
	}
	err = s.read(packetTable.key(at, id.prefix()), &packet)
	return packet, decodePlace(at), err
}

// scanPackets visits the packets whose ids start like the given one.
func (s *store) scanPackets(like PacketID, visit func(Packet, place) error) error {
	return s.scan(placeTable.key(like.prefix()), func(key, at []byte) error {
		var packet Packet
		if err := s.read(packetTable.key(at, key[1:]), &packet); errors.Is(err, errNotHeld) {
			return nil // pruned meanwhile
		} else if err != nil {
			return err
		}
		return visit(packet, decodePlace(at))
	})
}

// scanPlaces visits packets in the order of the chain. prefix is an encoded place, or nil for all.
func (s *store) scanPlaces(prefix []byte, visit func(Packet, place) error) error {
	return s.scan(packetTable.key(prefix), packetRows(visit))
}

// scanHeights does so for the blocks from first to last.
func (s *store) scanHeights(first, last int64, visit func(Packet, place) error) error {
	return s.scanRange(packetTable.key(encodeHeight(first)), packetTable.key(encodeHeight(last+1)), packetRows(visit))
}

func packetRows(visit func(Packet, place) error) func(key, value []byte) error {
	return func(key, value []byte) error {
		var packet Packet
		if err := packet.Unmarshal(value); err != nil {
			return err
		}
		return visit(packet, decodePlace(key[1:]))
	}
}

func (s *store) packetsAt(at place) ([]Packet, error) {
	var packets []Packet
	err := s.scanPlaces(at.encode(), func(packet Packet, _ place) error {
		packets = append(packets, packet)
		return nil
	})
	return packets, err
}

// tx returns the transaction at a place, or nil if it has none.
func (s *store) tx(at place) (*ProvenTx, error) {
	if at.index == outsideTxs || at.isUnplaced() {
		return nil, nil
	}
	var tx ProvenTx
	return &tx, s.read(txTable.key(at.encode()), &tx)
}

func (c *change) putEmission(emission Emission) {
	at := emission.place()
	if emission.AwaitsReply {
		c.putDelivery(deliveryTable, at, emission.Tx)
	}
	if emission.Tx != nil && len(emission.Packets) > 0 {
		c.write(txTable.key(at.encode()), emission.Tx)
	}
	for _, packet := range emission.Packets {
		c.dropUnplaced(packet.ID)
		c.putPacket(at, packet)
	}
}

func (c *change) putPacket(at place, packet Packet) {
	c.set(placeTable.key(packet.ID.prefix()), at.encode())
	c.write(packetTable.key(at.encode(), packet.ID.prefix()), &packet)
}

// isFiledAt is false of a copy that a wrong execution left, if the true one has emitted the packet elsewhere.
func (c *change) isFiledAt(id PacketID, at place) bool {
	filed, err := c.store.get(placeTable.key(id.prefix()))
	c.fail(unlessNotHeld(err))
	return err != nil || decodePlace(filed) == at
}

// dropPackets removes packets, and each transaction that is left with none.
func (c *change) dropPackets(doomed map[place][]PacketID) {
	for at, ids := range doomed {
		for _, id := range ids {
			if c.isFiledAt(id, at) {
				c.delete(placeTable.key(id.prefix()))
			}
			c.delete(packetTable.key(at.encode(), id.prefix()))
			if at.isUnplaced() {
				c.delete(unplacedTable.key(id.prefix()))
			}
		}
		held, err := c.store.packetsAt(at)
		c.fail(err)
		if len(held) == len(ids) {
			c.delete(txTable.key(at.encode()))
		}
	}
}
