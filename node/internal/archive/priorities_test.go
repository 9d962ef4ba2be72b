package archive

import (
	"testing"
	"time"

	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func falsifyPriorities(r *Response) {
	for _, block := range r.Blocks {
		if len(block.Priorities) > 1 {
			block.Priorities[0]++
			block.Priorities[1]--
		}
	}
}

func TestAPeerCannotMakeTheArchiveServeFalsePriorities(t *testing.T) {
	old := newChain(t, time.Hour)
	old.tamper = falsifyPriorities
	heir := newTestNode(t, old.genesis)
	heir.tamper = falsifyPriorities
	old.start().handOver(heir.start(old))
	want := heir.answers(heir.height() + 5)
	joiner := heir.snapshot().start(heir).complete()
	require.Equal(t, want, joiner.answers(int64(len(want))))
}

// The chain's first block is out of the window, and its set has never been replaced.
func TestPrioritiesAreUnknownBelowTheFirstCheckpoint(t *testing.T) {
	const checkpoint = types.PrioritiesEvery
	old := newChain(t, time.Hour)
	old.tamper = falsifyPriorities
	old.start().reach(checkpoint + 5)
	validators := func(n *testNode, height int64) []*cmt.Validator {
		return must(n.rpc.Validators(t.Context(), &height, nil, nil)).Validators
	}
	joiner := old.snapshot()
	joiner.config.Since = checkpoint - 5
	joiner.app.priorities = map[int64]*types.ProposerPriorities{checkpoint: new(types.PrioritiesOf(must(old.env.StateStore.LoadValidators(checkpoint))))}
	joiner.start(old).complete()
	for height := int64(checkpoint); height < checkpoint+5; height++ {
		require.Equal(t, validators(old, height), validators(joiner, height))
	}
	for _, v := range validators(joiner, checkpoint-1) {
		require.EqualValues(t, unknownPriority, v.ProposerPriority)
	}
	require.Equal(t, old.lightBlock(checkpoint-1).Hash(), joiner.lightBlock(checkpoint-1).Hash(), "a light client takes such a set")
}
