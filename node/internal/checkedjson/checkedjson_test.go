package checkedjson

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

type note struct {
	Name   string `json:"name,omitempty"`
	Height int64  `json:"height,omitempty"`
}

func TestNoFlippedBitChangesWhatIsRead(t *testing.T) {
	for _, written := range []note{{}, {field, 123}} {
		text, err := Marshal(written)
		require.NoError(t, err)
		for bit := range 8 * len(text) {
			flipped := bytes.Clone(text)
			flipped[bit/8] ^= 1 << (bit % 8)
			if read, err := Unmarshal[note](flipped); err != nil {
				require.ErrorIs(t, err, ErrDamaged)
				require.Zero(t, read)
			} else {
				require.Equal(t, written, read, "%s", flipped)
			}
		}
	}
}

func TestAnObjectIsReadWithItsChecksumOrWithNone(t *testing.T) {
	for _, marshal := range []func(any) ([]byte, error){Marshal, json.Marshal} {
		for _, written := range []note{{}, {field, 123}} {
			text, err := marshal(written)
			require.NoError(t, err)
			read, err := Unmarshal[note](text)
			require.NoError(t, err)
			require.Equal(t, written, read)
		}
	}
}
