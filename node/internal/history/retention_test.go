package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhoMaySkipBlocks(t *testing.T) {
	const few, many = 200, 50_000
	for name, test := range map[string]struct {
		keep Retention
		held Span
		tip  int64
		may  bool
	}{
		"an archive":                          {Retention{All, few}, Span{1, 40}, 1e9, false},
		"a validator that joined":             {Retention{All, few}, Span{30, 40}, 1e3, true},
		"a node that prunes":                  {Retention{few, few}, Span{1, 40}, 50, true},
		"a long window":                       {Retention{many, few}, Span{50_001, 100_000}, 149_999, false},
		"a long window that has passed":       {Retention{many, few}, Span{50_001, 100_000}, 150_000, true},
		"a long window that it never filled":  {Retention{many, few}, Span{90_000, 100_000}, 110_000, true},
		"every version, and few blocks":       {Retention{few, All}, Span{900, 1100}, 1e9, false},
		"many versions":                       {Retention{few, many}, Span{900, 1100}, 5000, false},
		"many versions, all out of date":      {Retention{few, many}, Span{900, 1100}, 60_000, true},
		"an archive that has not begun to be": {Retention{All, All}, Span{}, 1e3, true},
	} {
		require.Equal(t, test.may, test.keep.Forbids(test.held, 1, test.tip) == nil, name)
	}
}
