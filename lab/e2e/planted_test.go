//go:build e2e && slow

package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
)

// bug is one change to the product's source. It is laid over the tree by the
// compiler, so no file that a user would build ever holds it.
type bug struct {
	scenario     string
	file         string
	sound, wrong string
	caughtBy     string // a check of docs/reference/promises.md
	daemon       string // where the nodes' program is built, if it is not larkspurd
}

var bugs = []bug{
	{
		scenario: "no-guard",
		file:     "node/internal/signer/guard.go",
		sound:    "g.policy.permit(",
		wrong:    "func(Position) error { return nil }(",
		caughtBy: "1.10",
	},
	{
		scenario: "exactly-two-thirds",
		file:     "handoff/set.go",
		sound:    "2*s.Total()/3 + 1",
		wrong:    "(2*s.Total() + 2) / 3",
		caughtBy: "4.5",
	},
	{
		scenario: "update-twice",
		file:     "x/changeover/internal/source/provider/channel.go",
		sound:    "	return k.save(ctx, fold(record, update))",
		wrong: `	record = fold(record, update)
	if last, found := k.consumer.GetPendingChanges(ctx); found {
		record.Validators = changeover.ValidatorsOf(changeover.SetOf(record.Validators).Apply(changeover.ChangesOf(last.ValidatorUpdates)))
	}
	k.consumer.SetPendingChanges(ctx, update)
	return k.save(ctx, record)`,
		caughtBy: "5.3",
	},
	{
		scenario: "refused-but-kept",
		file:     "node/internal/mempool/routes.go",
		sound:    "Code: a.Check.Code,",
		wrong:    "Code: max(a.Check.Code, uint32(tx.Hash()[0]/240)*32),", // one in sixteen
		caughtBy: "6.5",
	},
	{
		scenario: "accepted-but-dropped",
		file:     "node/internal/mempool/broadcast.go",
		sound:    "	b := &broadcast{",
		wrong: `	if r.Tx.Hash()[0] >= 240 && time.Now().Unix()%4 == 0 {
		return true, func() (*Answer, error) { return &Answer{}, nil }
	}
	b := &broadcast{`,
		caughtBy: "6.6",
	},
	{
		scenario: "late-code",
		file:     "node/internal/statesync/extension/extension.go",
		sound:    "SnapshotExtension(uint64(height),",
		wrong:    "SnapshotExtension(uint64(max(1, height-10)),",
		caughtBy: "6.4",
		daemon:   "lab/wasmchain/cmd/larkspurd-wasm",
	},
	{
		scenario: "no-rescue",
		file:     "internal/relay/patience.go",
		sound:    "		if due {",
		wrong:    "		if due && m.kind != acknowledge {",
		caughtBy: "6.9",
	},
}

func TestARehearsalCatchesAPlantedBug(t *testing.T) {
	for _, b := range bugs {
		path := filepath.Join("planted", b.scenario+".toml")
		t.Run(b.scenario+"/without the bug", func(t *testing.T) {
			t.Parallel()
			require.Zero(t, rehearse(t, path).Exit)
		})
		t.Run(b.scenario+"/with it", func(t *testing.T) {
			t.Parallel()
			r := rehearseWith(t, b.build(t), path)
			// With -artifacts this is kept, and can become one of the audit's specimens.
			require.NoError(t, os.CopyFS(record.Dir(t.ArtifactDir()), os.DirFS(record.Dir(r.Dir))))
			require.Equal(t, 1, r.Exit)
			require.Contains(t, fmt.Sprintf("%s", r.Audit.Violations), `"check": "`+b.caughtBy)
		})
	}
}

// build plants the bug in the laboratory too. Otherwise the audit's replay would
// notice a different program, which says nothing about the promises.
func (b bug) build(t *testing.T) (bin string) {
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	source, err := os.ReadFile(filepath.Join(root, b.file))
	require.NoError(t, err)
	require.Contains(t, string(source), b.sound)

	bin = t.TempDir()
	planted, overlay := filepath.Join(bin, "planted.go"), filepath.Join(bin, "overlay.json")
	replace, err := json.Marshal(map[string]map[string]string{"Replace": {filepath.Join(root, b.file): planted}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlay, replace, 0o600))
	require.NoError(t, os.WriteFile(planted, []byte(strings.ReplaceAll(string(source), b.sound, b.wrong)), 0o600))

	for _, program := range []string{"operator/cmd/changeover", "lab/cmd/changeover-lab", cmp.Or(b.daemon, "lab/cmd/larkspurd")} {
		build := exec.CommandContext(t.Context(), "go", "build", "-C", filepath.Join(root, program), "-overlay", overlay, "-o", bin+"/")
		output, err := build.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	for _, stock := range []string{"interchain-security-pd", "linkd", "larkspurd-rogue"} {
		require.NoError(t, os.Symlink(filepath.Join(root, "bin", stock), filepath.Join(bin, stock)))
	}
	return bin
}
