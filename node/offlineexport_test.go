package node_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	cmtdb "github.com/cometbft/cometbft-db"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/datadir"
)

func TestNoStateIsExportedThatIsBehindCondemnedOrRefuted(t *testing.T) {
	for _, kind := range []string{"iavl", "chunked"} {
		t.Run(kind, func(t *testing.T) {
			p := newNetwork(t, 1, 0)[0]
			require.NoError(t, os.WriteFile(p.path("config", "app.toml"), []byte(strings.Replace(unprunedIAVL, "iavl", kind, 1)), 0o600))
			p.snapshotEvery = 1000 * snapshotEvery
			start(p)
			p.awaitReady(5)
			p.stop()

			passes := func(line string) {
				said, err := p.command(strings.Fields(line)...)
				require.NoError(t, err, "%s: %.500s", line, said)
			}
			refused := func(line, why string) {
				said, err := p.command(strings.Fields(line)...)
				assert.True(t, err != nil && strings.Contains(said, why), "%s: %.300s", line, said)
			}
			passes("rollback --hard") // so that the heights are level, wherever the node stopped
			db, err := cmtdb.NewGoLevelDB("state", p.path("data"))
			require.NoError(t, err)
			state, err := sm.NewStore(db, sm.StoreOptions{}).Load()
			require.NoError(t, err)
			require.NoError(t, db.Close())
			older := fmt.Sprint("export --height ", state.LastBlockHeight-1)
			later := t.TempDir()
			require.NoError(t, os.CopyFS(later, os.DirFS(p.path("data", datadir.Results))))

			header, err := cmtjson.Marshal(cmttypes.Header{Height: state.LastBlockHeight + 1, LastBlockID: state.LastBlockID})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(p.path("data", "refuted.json"), header, 0o600))
			refused("export", "state is wrong")
			refused(fmt.Sprint("snapshots export --height ", state.LastBlockHeight), "state is wrong")
			refused(fmt.Sprintf("snapshots dump %d 3", state.LastBlockHeight), "state is wrong")
			passes(older)
			passes("rollback")
			passes("export") // with a block stored and not executed, as at a halt

			require.NoError(t, os.RemoveAll(p.path("data", datadir.Results)))
			require.NoError(t, os.CopyFS(p.path("data", datadir.Results), os.DirFS(later)))
			refused("export", "the node had reached")
			passes(older)

			data := datadir.New(p.path("data"), nil)
			require.NoError(t, data.BeginSkip(state.LastBlockHeight-2))
			refused(older, "skipping")
			refused("snapshots export", "skipping")
			require.NoError(t, data.Damaged())
			refused(older, "condemned")
			require.NoError(t, data.Clear())
			refused("snapshots export", "condemned")
		})
	}
}
