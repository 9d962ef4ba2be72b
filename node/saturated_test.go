package node_test

import (
	"context"
	"slices"
	"syscall"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"

	"example.org/changeover/internal/standard/nodehooks"
)

func init() {
	daemons["engrossed"] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return engrossed{app} }}
}

// engrossed never finishes a block that has a payment.
type engrossed struct{ abci.Application }

func (a engrossed) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	if slices.ContainsFunc(req.Txs, isPaid) {
		select {}
	}
	return a.Application.FinalizeBlock(ctx, req)
}

// Under an overload a validator is executing nearly all of the time, and CometBFT reads no peer meanwhile.
func TestAFollowerCatchesUpWhileItsOnlyPeerExecutesABlock(t *testing.T) {
	onBothKinds(t, 1, 1, func(t *testing.T, nodes []*process) {
		validator, follower := nodes[0], nodes[1]
		validator.kind = "engrossed"
		start(nodes...)
		follower.awaitReady(3)
		follower.signal(syscall.SIGSTOP)
		missed := validator.status().Height + 15
		validator.awaitReady(missed + 2)
		validator.leave(payment(t, 1))
		follower.signal(syscall.SIGCONT)
		follower.await("catch up", func() bool { return follower.status().Height >= missed })
	})
}
