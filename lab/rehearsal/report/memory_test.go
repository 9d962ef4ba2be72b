package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
)

func TestMemoryIsTheLastThatWasMeasuredOfWhatWasRunning(t *testing.T) {
	handoff := time.Now()
	sample := func(second, resident int64) record.Entry {
		return record.Entry{At: handoff.Add(time.Duration(second) * time.Second), Usage: &record.Usage{RSSBytes: 100, ResidentBytes: resident}}
	}
	require.Equal(t, map[string]int64{"running": 2}, residentAt(map[string]samples{
		"running":     {sample(-15, 3), sample(-5, 2), sample(5, 4)},
		"gone":        {sample(-60, 1)},
		"not started": {sample(5, 1)},
	}, handoff))
}
