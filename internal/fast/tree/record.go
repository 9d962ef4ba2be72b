package tree

import "encoding/binary"

// A record is a numbered payload in an append-only file. Its header has a checksum of its own, so that records can be found
// without reading their payloads, and found again after a broken one.
type recordHeader struct {
	number, length int64
	checksum       uint32
}

const recordHeaderBytes = 24

func encodeRecord(number int64, payload []byte) []byte {
	b := make([]byte, 0, recordHeaderBytes+len(payload))
	b = binary.BigEndian.AppendUint64(b, uint64(number))
	b = binary.BigEndian.AppendUint64(b, uint64(len(payload)))
	b = binary.BigEndian.AppendUint32(b, checksum(payload))
	b = binary.BigEndian.AppendUint32(b, checksum(b))
	return append(b, payload...)
}

func decodeRecordHeader(b []byte) (h recordHeader, ok bool) {
	if len(b) < recordHeaderBytes || checksum(b[:20]) != binary.BigEndian.Uint32(b[20:]) {
		return h, false
	}
	h = recordHeader{int64(binary.BigEndian.Uint64(b)), int64(binary.BigEndian.Uint64(b[8:])), binary.BigEndian.Uint32(b[16:])}
	return h, h.length >= 0
}

// cutRecord takes the record with this number off the front of b.
func cutRecord(b []byte, number int64) (payload, rest []byte, ok bool) {
	h, ok := decodeRecordHeader(b)
	if !ok || h.number != number || h.length > int64(len(b)-recordHeaderBytes) {
		return nil, b, false
	}
	payload = b[recordHeaderBytes:][:h.length]
	if checksum(payload) != h.checksum {
		return nil, b, false
	}
	return payload, b[recordHeaderBytes+h.length:], true
}

// followed reports whether a later record begins after the broken one at the front of b. A record is begun only when the
// one before is durable, so this tells damage from a write that was cut short.
func followed(b []byte, broken int64) bool {
	if h, ok := decodeRecordHeader(b); ok && h.number == broken {
		return h.length < int64(len(b)-recordHeaderBytes)
	}
	// The header is lost, so this may be searching a payload, in which strangers can put what looks like a
	// record. Only one counts that is whole and ends the file, which they would have to foresee to its last byte.
	for i := range b {
		if h, ok := decodeRecordHeader(b[i:]); ok && h.number > broken && h.length == int64(len(b)-i-recordHeaderBytes) {
			if _, _, whole := cutRecord(b[i:], h.number); whole {
				return true
			}
		}
	}
	return false
}
