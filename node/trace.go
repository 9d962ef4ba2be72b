package node

import (
	"context"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/standard/trace"
	"example.org/changeover/node/internal/rounds"
)

// traced marks the proposals that the application is asked to build and to check.
type traced struct{ abci.Application }

func (t traced) PrepareProposal(ctx context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	trace.Block(trace.Proposing, req.Height, trace.Now())
	return t.Application.PrepareProposal(ctx, req)
}

func (t traced) ProcessProposal(ctx context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	trace.Block(trace.Received, req.Height, trace.Now())
	return t.Application.ProcessProposal(ctx, req)
}

// traceSteps marks the end of consensus's last two steps.
func traceSteps(consensus *comet.Consensus) error {
	kinds := map[comet.RoundStepType]trace.Kind{comet.RoundStepPrecommit: trace.Precommitted, comet.RoundStepCommit: trace.Decided}
	return comet.Overhear(consensus, "trace", func(state *comet.RoundState) {
		if kind, marked := kinds[state.Step]; marked {
			trace.Block(kind, state.Height, trace.Now())
		}
	}, func(*cmttypes.Vote) {})
}

func (f *follower) noteLostRound(height int64, round int32, proposer cmttypes.Address, why rounds.Reason) {
	f.Log.Info("A round decided no block", "height", height, "round", round, "proposer", proposer.String(), "reason", string(why))
	f.lostRounds.WithLabelValues(string(why)).Inc()
	trace.Word(trace.LostRound, string(why), trace.Now())
}

// traceResults marks each block's commit, and when its results may be served.
func (f *follower) traceResults(ctx context.Context) {
	for height := f.tip.Vouched() + 1; trace.On() && f.tip.AwaitVouched(ctx, height) == nil; height++ {
		if last := f.tip.Last(); last.Height == height {
			trace.Block(trace.Executed, height, trace.At(last.Committed))
		}
		trace.Block(trace.Vouched, height, trace.Now())
	}
}
