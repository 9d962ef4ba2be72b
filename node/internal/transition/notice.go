package transition

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/cometbft/cometbft/crypto"

	"example.org/changeover/node/internal/heartbeat"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/x/changeover/types"
)

const (
	// noticeTime is the longest that a stop waits for its notice to take effect. It is half of what Docker allows.
	noticeTime = 5 * time.Second
	// gossipTime takes its place if the chain seems to stand still. Peers then have the notice, for whenever it moves.
	gossipTime = time.Second
)

// AfterNotice returns the context for the node to run on. Once stop has ended, that ends too: at once if there is no plan, or
// the validator has no seat, and otherwise when its notice has taken the seat away. Until then the node goes on signing.
//
// A validator that only restarts is shed too, and its first heartbeat seats it again.
func (r *Readiness) AfterNotice(stop context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(stop))
	forget := context.AfterFunc(stop, func() {
		defer cancel()
		r.leaving.Store(true)
		wait := noticeTime
		if r.cfg.Tip.Now().Overdue {
			wait = gossipTime
		}
		defer time.AfterFunc(wait, cancel).Stop() // which holds even if the application or the signer does not answer
		if err := r.giveNotice(ctx); err != nil {
			r.cfg.Log.Error("Stopping with no notice in a block. Unless a peer passes it on, the chain will count on this validator until the plan's shed_after has passed", "err", err)
		}
	})
	return ctx, func() { forget(); cancel() }
}

func (r *Readiness) giveNotice(ctx context.Context) error {
	var refusal error
	for sent, taken := false, false; ; {
		committed, now := r.cfg.Tip.Next(), r.cfg.Tip.Now()
		if !sent && (now.Height == 0 || now.Standing < tip.Following) {
			return nil
		}
		status, err := r.validator.Status(ctx)
		switch {
		case err != nil:
			return err
		case status.GaveNotice: // the block after the one that sheds it still has its seat
			taken = true
			r.cfg.Log.Info("The chain has this validator's notice of leaving", "height", now.Height)
		case status.NoticeHeight == 0:
			return nil
		default:
			if err := r.cfg.Guard.Doubt(); err != nil {
				return fmt.Errorf("another node may be the one that signs with this key: %w", err)
			}
			// A refusal may pass: just after a plan's approval, the chain has yet to record a height that a notice can name.
			sent, refusal = true, r.noticeSigner(now.Height).GiveNotice(status)
		}
		select {
		case <-committed:
			if taken {
				return nil
			}
		case <-ctx.Done():
			if taken {
				return nil
			}
			return cmp.Or(refusal, ctx.Err())
		}
	}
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
