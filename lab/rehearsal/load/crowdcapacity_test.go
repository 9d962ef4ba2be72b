package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCapacityIsTheBestRateThatLasted(t *testing.T) {
	var blocks []crowdBlock
	start := time.Now()
	for i, payments := range []int{9000, 100, 100, 400, 400, 400, 100, 100} {
		blocks = append(blocks, crowdBlock{seen: start.Add(time.Duration(i) * time.Second), payments: payments})
	}
	require.InDelta(t, 400, bestRate(blocks, 3*time.Second), 0, "what the first block had gathered before it does not count")
	require.Zero(t, bestRate(blocks, time.Minute))
}
