package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func at(second int) time.Time { return time.Unix(int64(second), 0) }

func TestSpansAreAsLongAsTheyCanBe(t *testing.T) {
	holds := func(t time.Time) bool { return Span{at(2), at(6)}.Holds(t) || !t.Before(at(8)) }
	spans := spansWhere([]time.Time{at(8), at(4), Never, at(2), at(6), at(2), at(0)}, holds)
	require.Equal(t, []Span{{at(2), at(6)}, {at(8), Never}}, spans)
}
