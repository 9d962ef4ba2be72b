//go:build e2e && slow

package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/viewcheck"
)

const explorersGuide = "explorers.md"

func TestTheViewNamesWhoSignsOnSDK54(t *testing.T) { viewFamily(t, "sdk54") }
func TestTheViewNamesWhoSignsOnSDK55(t *testing.T) { viewFamily(t, "sdk55") }

func viewFamily(t *testing.T, family string) {
	t.Parallel()
	daemon, err := filepath.Abs(daemonOn(family))
	require.NoError(t, err)
	g, p := readGuides(t), startPractice(t, "stock", "PRACTICE_STOCK="+daemon)
	p.startView(g, "Run the view")
	p.requireShown(1, founders...)
	p.enlist(g)
	p.passList(g)
	p.awaitHandoff(1, firstList...)
	p.requireShown(1, firstList...)
}

// startView leaves it running through all that follows.
func (p *practice) startView(g guides, heading string) {
	p.leaveRunning(g.take(explorersGuide, heading), "team")
}

// requireShown waits until ping.pub has these validators for the active ones. It then holds what that and tenderduty show against the blocks from a height on.
func (p *practice) requireShown(first int64, signers ...string) viewcheck.Page {
	p.t.Helper()
	e, view := p.explore(), "http://"+p.value("$VIEW")
	shown := func(page viewcheck.Page) (names []string) {
		for _, row := range page.Active {
			names = append(names, row.Name)
		}
		return slices.Sorted(slices.Values(names))
	}
	signers = slices.Sorted(slices.Values(signers))
	answered(e, func() (viewcheck.Page, error) {
		page, err := viewcheck.PingPub{REST: view}.Load(p.ctx)
		if err == nil && !slices.Equal(shown(page), signers) {
			err = fmt.Errorf("the view has %v", shown(page))
		}
		return page, err
	})
	p.until(`curl -sf $CHAIN_RPC/status | jq -e '.result.sync_info.latest_block_height | tonumber > ` + p.heightIn(1) + `'`) // the check is of the block before the latest
	page, height, err := viewcheck.Check(p.ctx, view, first)
	require.NoError(p.t, err)
	require.Equal(p.t, signers, shown(page))
	p.t.Logf("at height %d, ping.pub has %+v", height, page)
	return page
}

// watchOneValidator follows the guide for one that is down.
func (p *practice) watchOneValidator(g guides, down string) {
	row := viewcheck.Find(p.requireShown(1, firstList...).Active, down)
	require.Greater(p.t, row.Missed, int64(5))
	require.Equal(p.t, row.Operator, strings.TrimSpace(p.do(g.take(explorersGuide, "tenderduty"), down)))
	metrics := p.do(g.take(explorersGuide, "Alerts for one validator"), down)
	require.Regexp(p.t, `changeover_signer_silent_blocks\{.*\} ([6-9]|\d\d+)\n`, metrics)
	require.Regexp(p.t, `changeover_signer_earned\{.*denom="ulark".*\} [1-9]`, metrics)
}
