package outcome

import (
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

// everyBlock has an empty one at each height.
type everyBlock struct{ comet.Blocks }

func (everyBlock) LoadBlock(height int64) *cmttypes.Block {
	return &cmttypes.Block{Header: cmttypes.Header{Height: height}}
}

func TestOnlyTheBlockThatWasAskedForIsRemembered(t *testing.T) {
	events, stored := &Events{}, everyBlock{}
	published := &cmttypes.Block{Header: cmttypes.Header{Height: 5}}
	events.placeOf(5).Store(published)
	blocks := events.Remembered(stored)
	require.Same(t, published, blocks.LoadBlock(5))
	for _, height := range []int64{4, 5 + int64(len(events.latest))} {
		require.Equal(t, stored.LoadBlock(height), blocks.LoadBlock(height))
	}
}
