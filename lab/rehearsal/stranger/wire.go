package stranger

import (
	"crypto/rand"
	"encoding/binary"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cosmos/gogoproto/proto"
	"google.golang.org/protobuf/encoding/protowire"
)

// CometBFT's channels.
const (
	pexChannel       = 0x00
	stateChannel     = 0x20
	dataChannel      = 0x21
	voteChannel      = 0x22
	voteBitsChannel  = 0x23
	mempoolChannel   = 0x30
	evidenceChannel  = 0x38
	blockSyncChannel = 0x40
	snapshotChannel  = 0x60
	chunkChannel     = 0x61
)

// The channels that our nodes have, or once had.
const (
	guardChannel   = 0x70
	archiveChannel = 0x71
	roundsChannel  = 0x74
	stallChannel   = 0x76
	poolChannel    = 0x77
	urgentChannel  = 0x78
	bulkChannel    = 0x79
)

// The protocols that share the last two.
const (
	receiptProtocol = 1
	portProtocol    = 2
)

// framed is a message of one of those.
func framed(protocol byte, message fields) fields {
	return fields{}.bytes(1, append([]byte{protocol}, message...))
}

var stockChannels = []byte{
	stateChannel, dataChannel, voteChannel, voteBitsChannel, mempoolChannel, evidenceChannel, blockSyncChannel, snapshotChannel, chunkChannel,
}

// wrap encodes one of CometBFT's messages as its channel carries it.
func wrap(message p2p.Wrapper) []byte { return encode(message.Wrap()) }

func encode(message proto.Message) []byte {
	bytes, err := proto.Marshal(message)
	if err != nil {
		panic(err) // the messages are our own
	}
	return bytes
}

// fields is a protobuf message that is spelled field by field.
type fields []byte

func (f fields) number(field protowire.Number, value int64) fields {
	return protowire.AppendVarint(protowire.AppendTag(f, field, protowire.VarintType), uint64(value))
}

func (f fields) bytes(field protowire.Number, values ...[]byte) fields {
	for _, value := range values {
		f = protowire.AppendBytes(protowire.AppendTag(f, field, protowire.BytesType), value)
	}
	return f
}

// each visits the fields that hold bytes, up to the first mistake.
func (f fields) each(visit func(field protowire.Number, value []byte)) {
	for len(f) > 0 {
		field, kind, size := protowire.ConsumeField(f)
		if size < 0 {
			return
		}
		if kind == protowire.BytesType {
			value, _ := protowire.ConsumeBytes(f[protowire.SizeTag(field):])
			visit(field, value)
		}
		f = f[size:]
	}
}

// numberAt is zero if the field is absent.
func (f fields) numberAt(wanted protowire.Number) int64 {
	for len(f) > 0 {
		field, kind, size := protowire.ConsumeField(f)
		if size < 0 {
			break
		}
		if field == wanted && kind == protowire.VarintType {
			value, _ := protowire.ConsumeVarint(f[protowire.SizeTag(field):])
			return int64(value)
		}
		f = f[size:]
	}
	return 0
}

// frame is one part of an answer on the swarm's port.
func frame(content []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(content))), content...)
}

func noise(size int) []byte {
	bytes := make([]byte, size)
	_, _ = rand.Read(bytes) // it never fails
	return bytes
}
