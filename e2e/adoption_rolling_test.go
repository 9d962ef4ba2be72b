//go:build e2e && slow

package e2e

import (
	"testing"
	"time"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	"github.com/stretchr/testify/require"
)

// Needs: go build -C examples/adopter -o ../../bin/adopter/ ./rolling
func TestThePauseOfAdoption(t *testing.T) {
	for _, way := range []string{"after", "rolling", "after", "rolling", "after", "rolling"} {
		t.Run(way, func(t *testing.T) {
			s := startStockChainOf(t, `
name = "pause"
limit = "5m"
chain = { validators = 4, power = [1, 1, 1, 1], accounts = 100, state = "1MB", block_time = "1s", keep_blocks = 0 }
hub = { validators = 1, churn = "0s" }
links = { chains = 1, ordered = 0 }
relayers = [{ count = 1, style = "skip", links = 1 }]
`)
			nodes := s.Layout.Chain.Founders()
			s.install(t, way)
			longest := func(from, to int64) (gap time.Duration) {
				for h := from; h < to; h++ {
					gap = max(gap, s.blockAt(t, h+1).Time.Sub(s.blockAt(t, h).Time))
				}
				return gap
			}
			if first := s.tip(t).Height; way == "rolling" {
				for _, node := range nodes {
					s.StopProcess(node)
					require.NoError(t, s.StartProcess(node))
					s.await(t, node.Name+" signs again", func() (bool, error) {
						time.Sleep(time.Second)
						tip, err := s.Chain.Tip(s.ctx)
						if err != nil {
							return false, err
						}
						at, _ := tip.ValidatorSet.GetByAddress(node.ConsensusKey().PubKey().Address())
						return len(tip.Commit.Signatures[at].Signature) > 0 && time.Since(tip.Time) < 2*time.Second, nil
					})
					s.waitBlocks(t, 3)
				}
				t.Logf("RESULT rolling restart: longest block %s", longest(first, s.tip(t).Height))
			}
			height := s.tip(t).Height + 8
			require.NoError(t, s.Pass(s.ctx, "Adopt changeover",
				&upgradetypes.MsgSoftwareUpgrade{Authority: governance, Plan: upgradetypes.Plan{Name: "changeover", Height: height}}))
			if way == "after" {
				s.restartForUpgrade(t, nodes, func() {})
			}
			s.await(t, "past the upgrade", func() (bool, error) {
				tip, err := s.Chain.Tip(s.ctx)
				return err == nil && tip.Height > height+4, err
			})
			t.Logf("RESULT %s: longest block %s", way, longest(height-2, height+4))
			s.status(t)
		})
	}
}
