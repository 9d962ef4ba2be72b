package pack

import (
	"testing"

	gogotypes "github.com/cosmos/gogoproto/types"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func TestNothingUnpacksToMoreThanTheLimit(t *testing.T) {
	var unpacked gogotypes.BytesValue
	largest, larger := &gogotypes.BytesValue{Value: make([]byte, MaxBytes-8)}, &gogotypes.BytesValue{Value: make([]byte, MaxBytes)}
	require.NoError(t, Unpack(Pack(largest), &unpacked))
	require.Len(t, unpacked.Value, len(largest.Value))

	require.Nil(t, Pack(larger))
	encoded, err := larger.Marshal()
	require.NoError(t, err)
	require.Error(t, Unpack(encoders.Get().(*zstd.Encoder).EncodeAll(encoded, nil), &unpacked))
}
