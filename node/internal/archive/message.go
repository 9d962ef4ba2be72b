package archive

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/node/internal/undecoded"
)

const (
	// Channel is the archive's channel on a peer connection.
	Channel = 0x71

	maxBlocks  = 64  // in one request
	maxPackets = 256 // in one request

	// A response is closed once it has passed responseBytes. Its last item may be as large as a block.
	responseBytes = 1 << 20
	maxMessage    = 24 << 20
	maxRequest    = 64 << 10
)

// listLimits bounds each list in a message, by its path of field numbers. Two bytes on the wire can
// decode to hundreds in memory, so the lists are counted before they are decoded.
var listLimits = []struct {
	path []protowire.Number
	most int
}{
	{[]protowire.Number{1, 4}, maxPackets},    // Request.Packets
	{[]protowire.Number{2, 2}, maxBlocks},     // Response.Blocks
	{[]protowire.Number{2, 3}, 2 * maxBlocks}, // Response.Sets
	{[]protowire.Number{2, 4}, maxPackets},    // Response.Emissions
	{[]protowire.Number{2, 4, 3}, maxPackets}, // Response.Emissions.Packets
}

// The lists of keys, signatures and hashes have no limit that every honest block keeps to. But each
// of their items takes more than minItemBytes, so a message's own size bounds them.
const minItemBytes = 32

var itemLists = append([]undecoded.Path{
	{2, 3, 1},       // Response.Sets.Validators
	{2, 2, 2, 6},    // Response.Blocks.Commit.Signatures
	{2, 4, 2, 2, 4}, // Response.Emissions.Tx.Proof.Aunts
	{2, 4, 2, 6, 4}, // Response.Emissions.Tx.ResultProof.Aunts
	{2, 4, 2, 7},    // Response.Emissions.Tx.Landmarks
	{2, 4, 2, 7, 2}, // Response.Emissions.Tx.Landmarks.Aunts
}, undecoded.EvidenceLists(2, 2, 3)...) // Response.Blocks.Evidence

func checkListLimits(message []byte) error {
	for _, limit := range listLimits {
		if n, err := undecoded.Count(message, limit.path); err != nil {
			return err
		} else if n > limit.most {
			return fmt.Errorf("a list of %d items, where at most %d are allowed", n, limit.most)
		}
	}
	items, err := undecoded.Count(message, itemLists...)
	if err != nil {
		return err
	}
	if most := len(message) / minItemBytes; items > most {
		return fmt.Errorf("%d keys, signatures and hashes, where there is room for at most %d", items, most)
	}
	return nil
}

// answer builds the response to a peer's request.
func (s *store) answer(request *Request) (*Response, error) {
	response := &Response{ID: request.ID}
	if request.Deliveries != nil {
		return response, s.addDeliveries(response, request.Deliveries)
	} else if len(request.Packets) > 0 {
		return response, s.addPackets(response, request.Packets)
	}
	return response, unlessNotHeld(s.addBlocks(response, request.Top, min(request.Count, maxBlocks)))
}

func (s *store) addBlocks(response *Response, top, count int64) error {
	size, sent := 0, map[string]bool{}
	for i := int64(0); i < count && size < responseBytes; i++ {
		block, err := s.block(top - i)
		if err != nil {
			return err
		}
		if block.Priorities, err = s.priorities(top - i); err != nil {
			return err
		}
		for _, hash := range [][]byte{block.Header.ValidatorsHash, block.Header.NextValidatorsHash} {
			if sent[string(hash)] {
				continue
			}
			set, err := s.storedSet(hash)
			if err != nil {
				return err
			}
			sent[string(hash)] = true
			response.Sets = append(response.Sets, set.members)
			size += set.members.Size()
		}
		response.Blocks = append(response.Blocks, *block)
		size += block.Size()
	}
	return nil
}

func (s *store) addPackets(response *Response, ids []PacketID) error {
	size, emissions := 0, map[place]int{}
	for _, id := range ids {
		if size >= responseBytes {
			break
		}
		packet, at, err := s.packet(id)
		txAt := s.tx
		if err == nil && at.isUnplaced() && id.Acknowledged { // whose age would otherwise begin anew with each node that passes it on
			txAt = s.promptDelivery
			at, err = s.deliveredAt(id)
		}
		if _, begun := emissions[at]; err == nil && !begun {
			emission := Emission{Height: at.height}
			emission.Tx, err = txAt(at)
			if err == nil {
				emissions[at] = len(response.Emissions)
				response.Emissions = append(response.Emissions, emission)
				size += emission.Size()
			}
		}
		if errors.Is(err, errNotHeld) {
			continue
		} else if err != nil {
			return err
		}
		emission := &response.Emissions[emissions[at]]
		emission.Packets = append(emission.Packets, packet)
		size += packet.Size()
	}
	return nil
}
