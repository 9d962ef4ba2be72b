package transition

import (
	"errors"
	"fmt"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/x/changeover/ready"
)

// ownNode is the node's parts, as a [ready.Node].
type ownNode struct {
	App
	Executed
	cfg Config
}

func (n ownNode) claimsReady() bool { return n.cfg.ClaimReady != nil && n.cfg.ClaimReady() }

func (n ownNode) Tip() ready.Tip {
	now := n.cfg.Tip.Now()
	return ready.Tip{
		Height: now.Height, Committed: now.Committed,
		Following: now.Standing >= tip.Following || n.claimsReady(), // a heartbeat names its height, so the chain can tell an old one
		Pace:      max(now.View.Pace, now.View.BlockInterval), Overdue: now.Overdue, Halted: now.Halted,
	}
}

func (n ownNode) Next() <-chan struct{} { return n.cfg.Tip.Next() }

func (n ownNode) Unfit(status ready.Status) error {
	switch {
	case n.claimsReady():
		return nil
	case n.cfg.Archive != nil && !n.cfg.Archive.Complete():
		return n.cfg.Archive.Lack()
	}
	if err := n.cfg.Guard.Doubt(); err != nil {
		return fmt.Errorf("the signing guard is withholding signatures: %w", err)
	}
	v := n.cfg.Tip.Now().View
	if v.BlockTime.IsZero() { // so the node has executed no block that a heartbeat could name
		return nil
	}
	return ready.CheckClock(v.Now.Sub(v.BlockTime)-v.Lead, n.cfg.BlockTimeTolerance, status.Returning)
}

func (n ownNode) Rival() error {
	if err := n.cfg.Guard.Doubt(); !errors.Is(err, nodestatus.ErrCannotSign) { // its signer may have been stopped first
		return err
	}
	return nil
}

func (n ownNode) Backlog() bool {
	var blocks []*cmttypes.BlockMeta
	for height := n.cfg.Blocks.Height(); len(blocks) < ready.SampledBlocks; height-- {
		block := n.cfg.Blocks.LoadBlockMeta(height)
		if block == nil {
			break
		}
		blocks = append(blocks, block)
	}
	return ready.TrafficOf(blocks).FallsShortOf(n.cfg.Mempool.Size())
}

func (n ownNode) Submit(tx []byte) error { return n.cfg.Mempool.SubmitHeartbeat(tx) }
