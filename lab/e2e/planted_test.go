//go:build e2e && slow

package e2e

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
)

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
	root, overlay := b.plant(t)
	bin = t.TempDir()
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
