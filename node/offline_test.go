package node_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/client/pruning"
	"github.com/cosmos/cosmos-sdk/client/snapshot"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node"
)

const laterCommands = "standard, with the SDK's other commands added later"

func init() {
	programs[laterCommands] = func(root *cobra.Command) {
		node.AddCommands(root, "", newLarkspur, nil, node.Options{})
		root.AddCommand(snapshot.Cmd(newLarkspur), pruning.Cmd(newLarkspur, ""), server.ModuleHashByHeightQuery(newLarkspur))
	}
}

// spoil flips a bit in the largest file that matches, at the place that at chooses.
func (p *process) spoil(pattern string, at func(content []byte) int) (file string, content []byte) {
	files, _ := filepath.Glob(p.path("data", pattern))
	for _, candidate := range files {
		if read, _ := os.ReadFile(candidate); len(read) > len(content) {
			file, content = candidate, read
		}
	}
	require.NotEmpty(p.t, content, pattern)
	content[at(content)] ^= 4
	require.NoError(p.t, os.WriteFile(file, content, 0o600))
	return file, content
}

func TestAModulesCommandIsNotTakenForOneThatOpensTheData(t *testing.T) {
	root, query := &cobra.Command{}, &cobra.Command{Use: "inspect", Run: func(*cobra.Command, []string) {}}
	flags.AddQueryFlagsToCmd(query)
	root.AddCommand(query)
	node.AddCommands(root, "", nil, nil, node.Options{})
	require.Nil(t, query.RunE, "it would be refused beside a running node")
}

func TestCommandsRefuseTheDamagedDataOfAStoppedNode(t *testing.T) {
	source := newNetwork(t, 1, 0)[0]
	require.NoError(t, os.WriteFile(source.path("config", "app.toml"), []byte(unprunedIAVL), 0o600))
	source.snapshotEvery = 1000 * snapshotEvery
	start(source)
	source.awaitReady(4)
	source.stop()

	middle := func(content []byte) int { return len(content) / 2 }
	on := func(name string, test func(t *testing.T, p *process)) {
		t.Run(name, func(t *testing.T) {
			p, config := &process{t: t, kind: source.kind}, *source.config
			p.config = &config
			p.config.RootDir = t.TempDir()
			require.NoError(t, os.CopyFS(p.path(), os.DirFS(source.path())))
			test(t, p)
		})
	}
	run := func(p *process, line string) (string, error) {
		line, later := strings.CutPrefix(line, "later: ")
		if p.kind = source.kind; later {
			p.kind = laterCommands
		}
		return p.command(strings.Fields(line)...)
	}
	refused := func(p *process, lines ...string) {
		for _, line := range lines {
			said, err := run(p, line)
			assert.Error(p.t, err, line)
			assert.True(p.t, strings.Contains(said, "data is damaged, so nothing was done"), "%s: %.300s", line, said)
		}
	}
	passes := func(p *process, line string) string {
		said, err := run(p, line)
		require.NoError(p.t, err, said)
		return said
	}

	for entry, lines := range map[string][]string{
		"application.db": {"export", "rollback", "snapshots export", "convert-store", "later: prune", "later: module-hash-by-height 2"},
		"state.db":       {"rollback --hard"},
		"blockstore.db":  {"comet bootstrap-state"},
	} {
		on("a journal of "+entry, func(t *testing.T, p *process) {
			journal, content := p.spoil(entry+"/*.log", middle)
			refused(p, lines...)
			left, _ := os.ReadFile(journal)
			require.True(t, slices.Equal(content, left), "the node must still find the damage")
		})
	}
	on("a table", func(_ *testing.T, p *process) {
		passes(p, "export") // which turns the journal into a table
		p.spoil("application.db/*.ldb", middle)
		refused(p, "later: prune")
	})
	on("a node of a tree is missing", func(t *testing.T, p *process) {
		db, err := dbm.NewGoLevelDB("application", p.path("data"), nil)
		require.NoError(t, err)
		nodes := binary.BigEndian.AppendUint64([]byte("s/k:acc/s"), 1)
		for number := range uint32(100) {
			require.NoError(t, db.Delete(binary.BigEndian.AppendUint32(nodes, 3+number)))
		}
		require.NoError(t, db.Close())
		refused(p, "export --output-document "+p.path("exported"), "later: snapshots export")
		require.NoFileExists(t, p.path("exported"))
		require.NotContains(t, passes(p, "snapshots list"), "height")
	})
	on("a snapshot", func(t *testing.T, p *process) {
		passes(p, "snapshots export")
		var height, format int
		_, err := fmt.Sscanf(passes(p, "snapshots list"), "height: %d format: %d", &height, &format)
		require.NoError(t, errors.Join(err, os.RemoveAll(p.path("data", "application.db"))))
		p.spoil("snapshots/*/*/0", middle)
		refused(p, fmt.Sprint("snapshots dump -o ", p.path("dump"), " ", height, format), fmt.Sprint("snapshots restore ", height, format))
		require.NoFileExists(t, p.path("dump"))
	})
	on("a torn write is no damage", func(_ *testing.T, p *process) {
		p.tearDatabase("application", true)
		p.tearDatabase("blockstore", false)
		passes(p, "rollback")
		passes(p, "export --height 2")
		passes(p, "later: prune everything")
	})
}
