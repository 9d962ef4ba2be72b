package swarm

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type yielder struct {
	yield
	height, served int64
	now            time.Time
}

// blocks returns the share after so many, each of which takes so many milliseconds.
func (y *yielder) blocks(count, milliseconds int, serving bool) (share float64) {
	for range count {
		if y.height, y.now = y.height+1, y.now.Add(time.Duration(milliseconds)*time.Millisecond); serving {
			y.served += 10 << 20
		}
		share = y.share(y.height, y.now, y.served, y.now)
	}
	return share
}

// newYielder has seen a chain with bursts.
func newYielder() *yielder {
	y := &yielder{}
	for range 3 {
		y.blocks(30, 1000, false)
		y.blocks(10, 1300, false)
	}
	return y
}

func TestAValidatorYieldsAsSoonAsItsBlocksSlowDown(t *testing.T) {
	y := newYielder()
	require.EqualValues(t, 1, y.blocks(10, 1300, true), "a burst is usual")
	require.EqualValues(t, 1, y.blocks(1, 3000, true), "and so is an absent proposer")
	y.blocks(1, 1000, true)
	require.EqualValues(t, 0.5, y.blocks(2, 1700, true))
	require.EqualValues(t, leastShare, y.blocks(3, 1700, true))
	require.EqualValues(t, 1, y.blocks(6, 1000, true))
}

func TestAValidatorDoesNotYieldForLongToNoPurpose(t *testing.T) {
	y := newYielder()
	require.EqualValues(t, leastShare, y.blocks(5, 2000, true))
	require.EqualValues(t, 1, y.blocks(20, 2000, true), "the chain is slow for some other reason")

	y = newYielder()
	y.blocks(5, 2000, true)
	require.EqualValues(t, 1, y.share(y.height, y.now, y.served, y.now.Add(10*time.Second)), "it has stalled")
}

// Such a burst is a quarter of the time, and only a twentieth of the blocks.
func TestABurstOfFewLongBlocksIsUsualToo(t *testing.T) {
	y := &yielder{}
	y.blocks(80, 600, false)
	y.blocks(5, 3000, false)
	y.blocks(10, 600, false)
	require.EqualValues(t, 1, y.blocks(5, 3000, true))
}
