package transition

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABusyChainHasNoBacklog(t *testing.T) {
	for name, c := range map[string]struct {
		traffic
		waiting int
		backlog bool
	}{
		"a burst of twice the rate":         {traffic{1500, 1500}, 3000, false},
		"four seconds' worth":               {traffic{1500, 1500}, 6000, true},
		"the next of some slow blocks":      {traffic{5000, 1000}, 6000, false},
		"a second's worth of quick blocks":  {traffic{300, 3000}, 3000, false},
		"a few that are stuck on a low fee": {traffic{2, 2}, 150, false},
		"too few blocks to tell":            {traffic{}, 3000, false},
	} {
		require.Equal(t, c.backlog, c.fallsShortOf(c.waiting), name)
	}
}
