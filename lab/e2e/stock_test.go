//go:build e2e

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
)

// stockScenario has the old set go as soon as the sets are swapped, before the new one has the last block.
const stockScenario = `
chain = { validators = 3, power = "equal", accounts = 1000, state = "1MB", block_time = "500ms", node = %q }
hub = { validators = 3, power = "equal" }
links.chains = 1
load = { rate = 10, before = "3s", after = "10s" }
faults = [{ at = "handoff", do = "leave", who = "old:all" }]
`

func TestTheChainChangesHandsOnStockNodes(t *testing.T) {
	t.Parallel()
	for kind, wantStock := range map[string]int{"stock": 6, "all": 2} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			r := rehearse(t, scenarioFile(t, fmt.Sprintf(stockScenario, kind)))
			require.Zero(t, r.Exit)
			require.Equal(t, "switched", r.Outcome)
			require.True(t, r.Audit.Passed)
			require.Positive(t, r.Payments.Saved)
			require.Equal(t, r.Payments.Offered, r.Payments.Saved)

			manifest, err := record.ReadManifest(record.Dir(r.Dir))
			require.NoError(t, err)
			stock := 0
			for _, node := range manifest.Nodes {
				log, err := os.ReadFile(filepath.Join(r.Dir, "logs", node.Name+".log"))
				require.NoError(t, err)
				require.Equal(t, node.Stock, strings.Contains(string(log), "Sending heartbeats whenever the chain asks"), node.Name)
				if node.Stock {
					stock++
				}
			}
			require.Equal(t, wantStock, stock)
			if kind == "stock" {
				couriers, err := filepath.Glob(filepath.Join(r.Dir, "logs", "courier*.log"))
				require.NoError(t, err)
				require.True(t, slices.ContainsFunc(couriers, func(path string) bool {
					log, err := os.ReadFile(path)
					return err == nil && strings.Contains(string(log), "gave the chain a handoff's header to keep")
				}))
			}
		})
	}
}
