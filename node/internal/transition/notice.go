package transition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cometbft/cometbft/crypto"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/heartbeat"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/x/changeover/types"
)

const (
	// noticeTime is the longest that a stop waits for its notice to be in a block, beyond the usual time of noticeBlocks.
	noticeTime = 5 * time.Second
	// noticeBlocks are the one that is under way, the one that takes the notice, and the one in which it first counts.
	noticeBlocks = 3
	// gossipTime takes its place if the chain has stood still for that long. Peers then have the notice, for whenever it moves.
	gossipTime = time.Second
	// stayTime takes the place of both if the chain would stall unless this validator signs until those who are leaving are shed.
	stayTime = 40 * time.Second
)

// AfterNotice returns the context for the node to run on. Once stop has ended, that ends too: at once if there is no plan, or
// the validator has no seat nor one on its way, and otherwise when the chain has its notice and can do without it. Until then the node goes on signing.
//
// The validator keeps its seat unless the chain would stall for that. If it only restarts, its first heartbeat undoes the notice.
// Since this can take longer than a step of a stop may, staying is called every second.
func (r *Readiness) AfterNotice(stop context.Context, staying func()) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(stop))
	forget := context.AfterFunc(stop, func() {
		defer cancel()
		r.leaving.Store(true)
		now := r.cfg.Tip.Now()
		longest := min(noticeTime+noticeBlocks*max(now.View.Pace, now.View.BlockInterval), stayTime)
		if now.Halted {
			longest = gossipTime
		} else if now.Overdue {
			longest = max(longest-time.Since(now.Committed), gossipTime)
		}
		began, limit := time.Now(), time.AfterFunc(longest, cancel) // which holds even if the application or the signer does not answer
		defer limit.Stop()
		go func() {
			for wait.For(ctx, time.Second) == nil {
				staying()
			}
		}()
		stay := sync.OnceFunc(func() {
			limit.Reset(stayTime - time.Since(began))
			r.cfg.Log.Info("Signing a few more blocks before stopping, since the chain would stall without this validator", "at_most", stayTime)
		})
		if err := r.giveNotice(ctx, stay); err != nil {
			r.cfg.Log.Error("Stopping with no notice in a block. Unless a peer passes it on, the chain will count on this validator until the plan's shed_after has passed", "err", err)
		}
	})
	return ctx, func() { forget(); cancel() }
}

func (r *Readiness) giveNotice(ctx context.Context, stay func()) error {
	var refusal error
	for sent, taken, released := false, false, false; ; {
		committed, now := r.cfg.Tip.Next(), r.cfg.Tip.Now()
		if !sent && (now.Height == 0 || now.Standing < tip.Following) {
			return nil
		}
		status, err := r.validator.Status(ctx)
		if status.MustStay && !now.Halted {
			stay()
		}
		switch {
		case released && !status.MustStay: // it asks again, since the block that it stayed for may have been H
			return nil
		case err != nil:
			return err
		case !sent && r.arriving.Load() && (status.GaveNotice || mayGainSeat(status)): // it must give notice once that heartbeat has landed
		case status.GaveNotice:
			taken = true
			r.cfg.Log.Info("The chain has this validator's notice of leaving", "height", now.Height)
		case status.NoticeHeight == 0 && (status.MustStay || taken):
			taken = true // after H the chain takes no notice, and may still need this vote for L
		case status.NoticeHeight == 0:
			return nil
		default:
			if err := r.cfg.Guard.Doubt(); err != nil && !errors.Is(err, nodestatus.ErrCannotSign) { // its signer may have been stopped first
				return fmt.Errorf("another node may be the one that signs with this key: %w", err)
			}
			// A refusal may pass: just after a plan's approval, the chain has yet to record a height that a notice can name.
			sent, refusal = true, r.noticeSigner(now.Height).GiveNotice(status)
		}
		select {
		case <-committed: // one block more, so that nobody lacks its vote on the last that needed it
			released = taken && !status.MustStay
		case <-ctx.Done():
			if taken {
				return nil
			}
			return cmp.Or(refusal, ctx.Err())
		}
	}
}

func mayGainSeat(status types.QueryValidatorStatusResponse) bool {
	return status.Pending && status.NoticeHeight == 0 && status.HeartbeatHeight != 0 && !status.Counted
}

// noticeSigner makes do with an earlier grant, since a notice need not show that a remote signer works.
func (r *Readiness) noticeSigner(height int64) heartbeat.Validator {
	const blocksToLand = 20
	validator := r.validator
	if grant := r.grantAt(height, blocksToLand); grant != nil {
		validator.Grant = func(crypto.PubKey) (*types.HeartbeatKeyGrant, error) { return grant, nil }
	}
	return validator
}
