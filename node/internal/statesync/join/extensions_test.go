package join

import (
	"bytes"
	"testing"

	snapshottypes "cosmossdk.io/store/snapshots/types"
	protoio "github.com/cosmos/gogoproto/io"
	"github.com/stretchr/testify/require"
)

func TestASnapshotMustHaveJustTheApplicationsExtensions(t *testing.T) {
	check := func(has, wanted []string) error {
		snapshot, _ := smallSnapshot(t)
		for _, name := range has {
			meta := &snapshottypes.SnapshotExtensionMeta{Name: name, Format: 1}
			snapshot = append(snapshot, &snapshottypes.SnapshotItem{Item: &snapshottypes.SnapshotItem_Extension{Extension: meta}})
		}
		spotter := &extensionSpotter{Reader: protoio.NewDelimitedReader(bytes.NewReader(snapshot.encode()), 1<<20)}
		_, err := hashState(spotter)
		require.NoError(t, err)
		return spotter.require(wanted)
	}
	wasm := []string{"wasm"}
	require.NoError(t, check(nil, nil))
	require.NoError(t, check(wasm, wasm))
	require.ErrorIs(t, check(nil, wasm), errFalse)
	require.ErrorIs(t, check(wasm, nil), errFalse)
	require.ErrorIs(t, check([]string{"other", "wasm"}, wasm), errFalse)
}
