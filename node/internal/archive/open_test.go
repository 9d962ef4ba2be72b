package archive

import (
	"fmt"
	"testing"
	"time"

	sm "github.com/cometbft/cometbft/state"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
)

// The chain's state has no priorities, as after an adoption. The joiner is left as servers that all lie would leave it.
func TestAJoinerServesNoPrioritiesThatItWasOnlyTold(t *testing.T) {
	if knownbug.Open(t, "J18", "it serves a false priority") {
		return
	}
	old := newChain(t, time.Hour).start()
	old.reach(3)
	joiner := old.snapshot()
	states := sm.NewStore(joiner.db("state"), sm.StoreOptions{})
	state := must(states.Load())
	for _, set := range []*cmt.ValidatorSet{state.LastValidators, state.Validators, state.NextValidators} {
		set.Validators[0].ProposerPriority++
		set.Validators[1].ProposerPriority--
	}
	require.NoError(t, states.Bootstrap(state))
	joiner.start(old).complete()
	priorities := func(n *testNode) [2]int64 {
		set := must(n.rpc.Validators(t.Context(), new(state.LastBlockHeight+1), nil, nil)).Validators
		return [2]int64{set[0].ProposerPriority, set[1].ProposerPriority}
	}
	require.Contains(t, [][2]int64{priorities(old), {unknownPriority, unknownPriority}}, priorities(joiner), "it serves a false priority")
}

func TestAJoinerHasAnAcknowledgementWhoseDeliveryHasLeftTheWindow(t *testing.T) {
	if knownbug.Open(t, "N1", "lacks a packet event") {
		return
	}
	old, ack := newChain(t, time.Hour).start(), testPacket(true, firstLate)
	old.submit(deliveryTx(ack))
	repliedAt := old.submit(fmt.Append(nil, "reply ", firstLate))
	old.reach(repliedAt + 5)
	joiner := old.snapshot().impatient()
	joiner.config.Since = repliedAt
	require.NoError(t, joiner.start(old).complete().searchError(hermesQuery(ack)))
}
