package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeightsThatACrashCouldLeave(t *testing.T) {
	for _, test := range []struct {
		found heights
		ok    bool
	}{
		{heights{first: 1}, true},
		{heights{first: 50, base: 50, blocks: 50}, true},
		{heights{first: 1, app: 30, state: 30}, true},
		{heights{first: 1, app: 30, state: 30, base: 31, blocks: 31}, true},
		{heights{first: 1, app: 31, state: 30, base: 20, blocks: 31}, true},
		{heights{first: 1, app: 19, state: 30, base: 20, blocks: 30}, true},
		{heights{first: 1, app: 18, state: 30, base: 20, blocks: 30}, false},
		{heights{first: 1, app: 31, state: 30, base: 20, blocks: 30}, false},
		{heights{first: 1, app: 29, state: 30, base: 20, blocks: 29}, false},
		{heights{first: 1, app: 28, state: 28, base: 20, blocks: 30}, false},
		{heights{first: 1, app: 30}, false},
		{heights{first: 1, app: 35, state: 35, base: 36, blocks: 35}, false},
	} {
		require.Equal(t, test.ok, test.found.consistent(), "%+v", test.found)
	}
}
