package changeover_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/x/changeover/types"
)

func TestTheGateStaysArmedForItsTimeOnQuickBlocks(t *testing.T) {
	if knownbug.Open(t, "B178", "the swap came too soon") {
		return
	}
	c := newChain(t, oldSet)
	c.courier = func() { c.now = c.now.Add(250*time.Millisecond - time.Second) } // a block adds a second
	c.blocks(20)
	c.do(plan(t, listOf(newSet), types.Rules{}))
	c.startBeating(newSet)
	c.until(types.PhaseArmed)
	armed := c.now
	c.until(types.PhaseCommitted)
	require.GreaterOrEqual(t, c.now.Sub(armed), handoff.ConfirmationTime, "the swap came too soon")
}
