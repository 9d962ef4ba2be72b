package ready

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABusyChainHasNoBacklog(t *testing.T) {
	for name, c := range map[string]struct {
		Traffic
		waiting int
		backlog bool
	}{
		"a burst of twice the rate":         {Traffic{1500, 1500}, 3000, false},
		"four seconds' worth":               {Traffic{1500, 1500}, 6000, true},
		"the next of some slow blocks":      {Traffic{5000, 1000}, 6000, false},
		"a second's worth of quick blocks":  {Traffic{300, 3000}, 3000, false},
		"a few that are stuck on a low fee": {Traffic{2, 2}, 150, false},
		"too few blocks to tell":            {Traffic{}, 3000, false},
	} {
		require.Equal(t, c.backlog, c.FallsShortOf(c.waiting), name)
	}
}
