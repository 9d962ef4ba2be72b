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
		"an archive":                          {Retention{All, few, false}, Span{1, 40}, 1e9, false},
		"a validator that joined":             {Retention{All, few, false}, Span{30, 40}, 1e3, true},
		"a node that prunes":                  {Retention{few, few, false}, Span{1, 40}, 50, true},
		"a long window":                       {Retention{many, few, false}, Span{50_001, 100_000}, 149_999, false},
		"a long window that has passed":       {Retention{many, few, false}, Span{50_001, 100_000}, 150_000, true},
		"a long window that it never filled":  {Retention{many, few, false}, Span{90_000, 100_000}, 110_000, true},
		"every version, and few blocks":       {Retention{few, All, false}, Span{900, 1100}, 1e9, false},
		"many versions":                       {Retention{few, many, false}, Span{900, 1100}, 5000, false},
		"many versions, all out of date":      {Retention{few, many, false}, Span{900, 1100}, 60_000, true},
		"the default number of versions":      {Retention{few, many, true}, Span{900, 1100}, 5000, true},
		"an archive that has not begun to be": {Retention{All, All, false}, Span{}, 1e3, true},
	} {
		require.Equal(t, test.may, test.keep.Forbids(test.held, 1, test.tip) == nil, name)
	}
}
