package history

import (
	"os"
	"testing"

	"github.com/cometbft/cometbft/libs/log"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/datadir"
)

func TestOldStatesStayUntilTheNodeHasThemAgain(t *testing.T) {
	for name, test := range map[string]struct {
		versions Window
		oldest   int64 // of the node's own
		stays    bool
	}{
		"a backup with every block, and few versions": {All, 9000, true},
		"a replay":                         {All, 1, false},
		"a window that the backup lacks":   {8000, 9000, true},
		"a window that the backup has":     {8000, 2001, false},
		"a window that has left the shelf": {2000, 9000, false},
	} {
		data := datadir.New(t.TempDir(), nil)
		require.NoError(t, os.MkdirAll(data.Path(datadir.History, "5000", datadir.Application), 0o700))
		shelf := &Shelf{data: data, keep: Retention{Blocks: All, Versions: test.versions}, log: log.NewNopLogger(), folders: []*folder{{name: "5000", height: 5000}}}
		shelf.Prune(Span{1, 10_000}, 1, func(height int64) bool { return height >= test.oldest })
		require.Equal(t, test.stays, data.Has(datadir.History, "5000", datadir.Application), name)
	}
}
