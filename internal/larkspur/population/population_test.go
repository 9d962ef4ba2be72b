package population

import (
	"encoding/binary"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func TestAddressesAreThoseOfTheKeys(t *testing.T) {
	people := New(3, batch+7, 0)
	addresses, names := people.Addresses()
	for i := range people.Accounts {
		require.Equal(t, people.Address(i), addresses[i])
		require.Equal(t, addresses[i].String(), names[i])
	}
}

func TestRecordsShrinkByNearlyHalfAndNoMore(t *testing.T) {
	for _, accounts := range []uint64{1, 20_000} {
		people := New(3, accounts, 0)
		_, names := people.Addresses()
		var state []byte
		for id := range uint64(5000) {
			record := people.Record(id, func(user uint64) string { return names[user] }, "ulark")
			value, err := record.Marshal()
			require.NoError(t, err)
			state = append(binary.BigEndian.AppendUint64(append(state, 1), id), value...)
		}
		packer, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
		require.NoError(t, err)
		ratio := float64(len(packer.EncodeAll(state, nil))) / float64(len(state))
		require.InDelta(t, 0.53, ratio, 0.03)
	}
}
