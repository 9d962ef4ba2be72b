package tree

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADeliveryKeepsWhatIsTrueAndStillWantedSideBySide(t *testing.T) {
	t.Parallel()
	_, pin := servedState(t, newMemoryFolder(), 20_000)
	dir := newMemoryFolder()
	im := importerFor(t, dir, pin.Manifest())
	deliver := func(ids []Hash) *Delivery {
		d := im.Deliver()
		for _, id := range ids {
			require.NoError(t, d.Add(id, must(pin.AppendChunk(nil, id))))
		}
		return d
	}
	for ids := im.Missing(0); len(ids) > 0; ids = im.Missing(0) {
		require.NoError(t, deliver(ids).Flush())
	}

	ids := im.Missing(1)
	slow := deliver(ids[:100])
	require.ErrorIs(t, slow.Add(ids[100], must(pin.AppendChunk(nil, ids[101]))), ErrForged)
	require.Equal(t, ids, im.Missing(1))
	require.NoError(t, deliver([]Hash{ids[0], ids[50], ids[51], ids[99]}).Flush())
	require.NoError(t, slow.Flush())
	require.Equal(t, ids[100:], im.Missing(1))
	fileBytes, _, _ := im.chunks.usage()
	require.Equal(t, im.Progress().Bytes, fileBytes)
	written := slices.Concat(ids[1:50], ids[52:99])
	for i, id := range written[1:] {
		require.Equal(t, im.held[written[i]].end(), im.held[id].offset)
	}

	require.NoError(t, deliver(missing(im)).Flush())
	require.NoError(t, finish(t, im, dir).Scrub(t.Context(), func() {}))
}

func TestAPieceIsCompleteOnceItLacksNothingInWhateverOrderChunksCome(t *testing.T) {
	t.Parallel()
	_, pin := servedState(t, newMemoryFolder(), 20_000)
	im := importerFor(t, newMemoryFolder(), pin.Manifest())
	for fetch(t, im, pin, 1) > 0 {
		have := im.Have()
		for piece := range im.Pieces() {
			require.Equal(t, len(im.Missing(piece)) == 0, have[piece/8]&(1<<(piece%8)) != 0)
		}
	}
	require.Greater(t, im.Pieces(), 2)
}

func TestNearbyStretchesArePrefetchedAsOne(t *testing.T) {
	require.Equal(t, []stretch{{0, 9000}, {1 << 20, 500}}, runsOf([]stretch{{1 << 20, 500}, {8000, 1000}, {0, 4000}, {100, 10}}))
}
