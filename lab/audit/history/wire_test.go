package history

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

func FuzzAFieldIsFoundAfterAnything(f *testing.F) {
	f.Add([]byte("earlier"), []byte("value"))
	f.Fuzz(func(t *testing.T, junk, value []byte) {
		_ = new(Heartbeat).Unmarshal(junk)
		_ = new(hubProof).Unmarshal(junk)

		var message []byte
		for _, content := range [][]byte{junk, value} {
			message = protowire.AppendBytes(protowire.AppendTag(message, 4, protowire.BytesType), content)
		}
		require.Equal(t, string(value), string(bytesField(message, 4)))
		require.Zero(t, intField(message, 4))
	})
}
