package comet_test

import (
	"sync/atomic"
	"testing"

	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

type startingTicker struct {
	comet.TimeoutTicker
	starting func()
}

func (t startingTicker) Start() error {
	t.starting()
	return t.TimeoutTicker.Start()
}

type ownVotes struct {
	comet.WAL
	count *atomic.Int64
}

func (l ownVotes) WriteSync(message comet.WALMessage) error {
	if record, err := comet.WALToProto(message); err == nil && record.GetMsgInfo() != nil && record.GetMsgInfo().Msg.GetVote() != nil {
		l.count.Add(1)
	}
	return l.WAL.WriteSync(message)
}

func TestConsensusTellsOfItsStepsAndVotesAndUsesTheLogThatItHasAsItsTickerStarts(t *testing.T) {
	c := build(t)
	env, err := c.ConfigureRPC()
	require.NoError(t, err)
	state := env.ConsensusState.(*comet.Consensus)
	var steps, counted, logged atomic.Int64
	require.NoError(t, comet.Overhear(state, "test", func(*comet.RoundState) { steps.Add(1) }, func(*types.Vote) { counted.Add(1) }))
	log, err := comet.WALOf(state)
	require.NoError(t, err)
	state.SetTimeoutTicker(startingTicker{comet.NewTimeoutTicker(), func() { *log = ownVotes{*log, &logged} }})
	c.runTo(t, 1)
	for _, count := range []*atomic.Int64{&steps, &counted, &logged} {
		require.GreaterOrEqual(t, count.Load(), int64(2))
	}
}
