//go:build e2e

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
)

// kindsScenario is short, and has a rogue do each thing that it can.
const kindsScenario = `
chain = { validators = 4, state = "2MB", block_time = "500ms", node = %q }
hub.validators = 4
links.chains = 1
load = { rate = 20, fixed = 0.1, before = "3s", after = "10s" }
faults = [
  { at = "planned", do = "lie", who = "old:1" },
  { at = "planned", do = "skew", who = "new:1", amount = "2s" },
  { at = "handoff+1blocks", do = "leave", who = "old:all" },
  { at = "handoff+2s", do = "equivocate", who = "new:rank:4..4" },
]
`

func TestTheChainChangesHandsOnEitherKindOfNode(t *testing.T) {
	t.Parallel()
	for kind, wantFast := range map[string]int{"standard": 0, "mixed": 4} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			r := rehearse(t, scenarioFile(t, fmt.Sprintf(kindsScenario, kind)))
			require.Zero(t, r.Exit)
			require.Equal(t, "switched", r.Outcome)
			require.True(t, r.Audit.Passed)
			require.Positive(t, r.Payments.Saved)
			require.Equal(t, r.Payments.Offered, r.Payments.Saved)

			manifest, err := record.ReadManifest(record.Dir(r.Dir))
			require.NoError(t, err)
			fast := 0
			for _, node := range manifest.Nodes {
				log, err := os.ReadFile(filepath.Join(r.Dir, "logs", node.Name+".log"))
				require.NoError(t, err)
				for _, part := range []string{"fast_consensus", "fast_mempool"} {
					require.Equal(t, node.Fast, strings.Contains(string(log), part+"=true"), "%s, on %s", part, node.Name)
				}
				if node.Fast {
					fast++
				}
			}
			require.Equal(t, wantFast, fast)
		})
	}
}
