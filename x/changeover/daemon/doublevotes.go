package daemon

import (
	"context"
	"strings"
	"sync"
	"time"

	"cosmossdk.io/log"
	"github.com/cometbft/cometbft/mempool"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/client"

	"example.org/changeover/internal/wait"
	"example.org/changeover/x/changeover/ready"
	"example.org/changeover/x/changeover/types"
)

const (
	// reportAfter gives CometBFT the time to put evidence in a block, after which the module refuses a report of it.
	reportAfter = 10 * time.Second
	// mostHeard bounds what strangers can have the node remember. Peers repeat their evidence, so what is left out comes again.
	mostHeard = 256
)

// doubleVotes reports to the module the double votes that CometBFT's pool has been shown. No block may ever carry those that are
// older than the validators' headers, or that wait behind a heap of others. The pool shows its evidence to nobody but its logger.
type doubleVotes struct {
	mu    sync.Mutex
	heard map[string]bool // as transactions
}

// overhear returns the logger to give to CometBFT.
func (d *doubleVotes) overhear(logger log.Logger) log.Logger { return rootLogger{logger, d} }

type rootLogger struct {
	log.Logger
	votes *doubleVotes
}

func (l rootLogger) With(keysAndValues ...any) log.Logger {
	if len(keysAndValues) == 2 && keysAndValues[0] == "module" && keysAndValues[1] == "evidence" {
		return poolLogger{l.Logger.With(keysAndValues...), l.votes}
	}
	return l.Logger.With(keysAndValues...)
}

type poolLogger rootLogger

func (l poolLogger) Info(message string, keysAndValues ...any) {
	for _, value := range keysAndValues {
		if evidence, ok := value.(*cmttypes.DuplicateVoteEvidence); ok {
			l.votes.hear(evidence)
		}
	}
	l.Logger.Info(message, keysAndValues...)
}

func (d *doubleVotes) hear(evidence *cmttypes.DuplicateVoteEvidence) {
	report, err := types.NewMsgDoubleVote(evidence)
	if err != nil {
		return
	}
	if tx, err := types.FreeTx(report); err == nil {
		d.keep(string(tx))
	}
}

func (d *doubleVotes) keep(tx string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.heard == nil {
		d.heard = map[string]bool{}
	}
	if len(d.heard) < mostHeard {
		d.heard[tx] = true
	}
}

func (d *doubleVotes) take() (heard map[string]bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	heard, d.heard = d.heard, nil
	return heard
}

type broadcaster interface {
	BroadcastTxSync(context.Context, cmttypes.Tx) (*coretypes.ResultBroadcastTx, error)
}

// report leaves it to the module to judge each. One that the node could not take is kept for the next time.
func (d *doubleVotes) report(ctx context.Context, node broadcaster, txs map[string]bool, logger ready.Logger) {
	for tx := range txs {
		switch result, err := node.BroadcastTxSync(ctx, cmttypes.Tx(tx)); {
		case err != nil && !strings.Contains(err.Error(), mempool.ErrTxInCache.Error()):
			d.keep(tx)
		case err == nil && result.Code == 0:
			logger.Info("Reported a double vote that no block has had evidence of", "tx", result.Hash)
		}
	}
}

func (s *start) reportDoubleVotes(ctx context.Context, clientCtx client.Context) {
	var due map[string]bool
	for ; wait.Sleep(ctx, reportAfter); due = s.doubleVotes.take() {
		if len(due) == 0 {
			continue
		}
		if node, err := s.ownNode(clientCtx); err != nil {
			s.log().Error("This node cannot report double votes", "err", err)
		} else {
			s.doubleVotes.report(ctx, node, due, s.log())
		}
	}
}
