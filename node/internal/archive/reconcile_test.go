package archive

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

func TestNothingStaysThatAnotherBinaryHasExecutedOtherwise(t *testing.T) {
	for _, depth := range []int64{0, 1, 3} { // of the blocks that are at odds
		t.Run(fmt.Sprint(depth), func(t *testing.T) {
			node, sent, madeUp := newChain(t, time.Hour).start(), testPacket(false, 1), testPacket(true, 1)
			node.reach(5)
			node.submit([]byte("send 1"))
			node.stop()
			s, stores := node.archive.store, node.archive.comet
			state := must(stores.states.Load())
			last, other := state.LastBlockHeight, []byte("other")
			require.NoError(t, s.apply(func(c *change) {
				for height := last - depth + 1; height <= last; height++ {
					c.putExecution(last, other, other)
					if height == last-depth+1 {
						c.putEmission(Emission{Height: height, Packets: []Packet{madeUp}})
					} else if height < last {
						block := must(s.block(height))
						block.Header.AppHash = other
						c.write(blockTable.key(encodeHeight(height)), block)
					}
				}
			}))

			shown := func(height int64) comet.Execution { return comet.ExecutionAt(height, stores.blocks, state) }
			require.NoError(t, Reconcile(node.db("archive"), last, shown))
			require.Equal(t, last-depth, must(openStore(node.db("archive"))).extent.Executed)
			a := node.start().complete().archive
			require.False(t, must(a.store.holdsPacket(madeUp.ID)))
			require.True(t, must(a.store.holdsPacket(sent.ID)))
			require.Equal(t, stores.blocks.LoadBlockMeta(last-1).BlockID.Hash, must(a.Header(last-1)).Hash())
		})
	}
}
