package ibcclient

import (
	"encoding/hex"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmttypes "github.com/cometbft/cometbft/types"
	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	"github.com/stretchr/testify/require"
)

func FuzzParsePacketEvent(f *testing.F) {
	f.Add("7", "1-20", "0", "7b7d", "channel-0")
	f.Add("0", "-", "-1", "7", "'")
	f.Fuzz(func(t *testing.T, sequence, height, timestamp, data, channel string) {
		event := abci.Event{Type: "send_packet"}
		for key, value := range map[string]string{
			"packet_sequence": sequence, "packet_timeout_height": height, "packet_timeout_timestamp": timestamp, "packet_data_hex": data,
			"packet_src_port": "transfer", "packet_src_channel": channel, "packet_dst_port": "transfer", "packet_dst_channel": "channel-1",
		} {
			event.Attributes = append(event.Attributes, abci.EventAttribute{Key: key, Value: value})
		}
		if parsed, err := ParsePacketEvent(event); err == nil {
			require.NoError(t, parsed.Packet.ValidateBasic())
			require.Equal(t, channel, parsed.Packet.SourceChannel)
			require.Len(t, hex.EncodeToString(parsed.Packet.Data), len(data))
		}
	})
}

func FuzzValidatorList(f *testing.F) {
	honest, _ := handoffAt(1, 0).set(1)
	encoded, err := cmtjson.Marshal(honest.Validators)
	require.NoError(f, err)
	f.Add(encoded)
	f.Add([]byte(`[]`))
	f.Add([]byte(`[null]`))
	f.Add([]byte(`[{"pub_key":{"type":"tendermint/PubKeyEd25519","value":"AA=="},"voting_power":"1"}]`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var list []*cmttypes.Validator
		if cmtjson.Unmarshal(data, &list) != nil {
			return
		}
		if set, err := checkedSet(list, honest.Hash()); err == nil {
			require.Equal(t, honest.Hash(), set.Hash())
			require.NoError(t, set.ValidateBasic())
		}
	})
}

func FuzzProof(f *testing.F) {
	f.Add([]byte{0x0a, 0x00, 0x0a, 0x00}, []byte("value"))
	f.Add([]byte{0x0a, 0x02, 0x0a, 0x00, 0x0a, 0x02, 0x0a, 0x00}, []byte("value"))
	f.Add([]byte{0x0a, 0x02, 0x12, 0x00, 0x0a, 0x02, 0x0a, 0x00}, []byte{})
	f.Fuzz(func(t *testing.T, encoded, value []byte) {
		var proof commitmenttypes.MerkleProof
		if proof.Unmarshal(encoded) == nil {
			require.Error(t, verifyProof(proof, make([]byte, 32), "ibc", []byte("key"), value))
		}
	})
}
