package courier

import (
	"context"
	"errors"
	"strings"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
	"example.org/changeover/x/changeover/types"
)

// keepAgainAfter is the pause after a failure. A stock node keeps a block for far longer.
const keepAgainAfter = 5 * time.Second

// headerKeeper gives the chain each handoff's header to keep in its state, if its nodes have no archive.
// Then any courier can take a client across later, from any node.
type headerKeeper struct {
	chain       *host
	sender      *dutySender
	feed        *feed
	statusBoard *statusBoard
	safe        map[string]bool // by the header's hash
}

func (k *headerKeeper) run(ctx context.Context) {
	k.feed.each(ctx, func(v view) {
		for _, handoff := range v.handoffs {
			hash := handoff.Hash().String()
			if k.safe[hash] || handoff.Height == v.tip.Height { // the next block has the fullest commit
				continue
			}
			err := k.keep(ctx, handoff)
			if k.safe[hash] = err == nil; err != nil && ctx.Err() == nil {
				k.statusBoard.log.Warn("the chain has not kept a handoff's header", "height", handoff.Height, "err", err)
				wait.Sleep(ctx, keepAgainAfter)
			}
		}
	})
}

func (k *headerKeeper) keep(ctx context.Context, handoff *cmttypes.LightBlock) error {
	ctx, end := step(ctx, k.sender)
	defer end()
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if !k.needsKeeping(ctx, handoff) {
		return nil
	}
	block, err := k.chain.chain.LightBlock(ctx, handoff.Height)
	if err != nil {
		return err
	}
	msg, err := types.NewMsgKeepHandoff(k.sender.Address(), block.SignedHeader)
	if err != nil {
		return err
	}
	switch _, err = k.sender.Submit(ctx, msg); {
	case err == nil:
		k.statusBoard.log.Info("gave the chain a handoff's header to keep", "height", handoff.Height)
	case isHopeless(err):
		return nil
	}
	return err
}

// needsKeeping is false if an archive or the state has the header, or the module is of a release that keeps none.
func (k *headerKeeper) needsKeeping(ctx context.Context, handoff *cmttypes.LightBlock) bool {
	if _, err := k.chain.chain.Handoff(ctx, handoff.Hash()); err == nil {
		return false
	}
	_, err := types.NewQueryClient(k.chain.chain).HandoffHeader(ctx, &types.QueryHandoffHeaderRequest{Height: handoff.Height})
	return err != nil && !lacksModule(err)
}

// isHopeless reports whether another courier was first, or the handoff is older than any set that the chain keeps.
// A simulation's refusal has only its words.
func isHopeless(err error) bool {
	refusal, refused := errors.AsType[*ibcclient.Refusal](err)
	return refused && (strings.Contains(refusal.Log, types.ErrHandoffHeader.Error()) || strings.Contains(refusal.Log, types.ErrNotKept.Error()))
}
