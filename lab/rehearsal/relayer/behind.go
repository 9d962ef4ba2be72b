package relayer

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/x/changeover/types"
)

// asleep reports whether a relayer that falls behind by the given number of blocks should be
// asleep at height. It depends on the chain alone, so a restart does not wake a relayer early.
func asleep(history []types.Changeover, height int64, handoffs int, behind int64) bool {
	if len(history) == 0 || history[len(history)-1].Phase == types.PhaseCancelled {
		return false
	}
	for _, changeover := range history {
		if !changeover.Phase.Swapped() {
			continue
		}
		if handoffs--; handoffs <= 0 {
			return height < changeover.HandoffHeight+behind
		}
	}
	return true
}

// Rested reports whether as long has passed since a switch as so many blocks take at their usual pace.
// Fast nodes make them sooner under load, which must not shorten a relayer's sleep.
func Rested(since types.Changeover, behind int64, blockTime time.Duration) bool {
	return time.Since(since.SwitchTime) >= time.Duration(behind)*blockTime
}

// observe reads whether to be asleep, and the height at which that was so.
func (r *relayer) observe(ctx context.Context) (sleeping bool, height int64, err error) {
	if height, err = r.chain.Height(ctx); err != nil {
		return false, 0, err
	}
	if _, err := os.Stat(r.WakeFile); err == nil {
		return false, height, nil
	}
	history, err := types.NewQueryClient(r.chain).History(ctx, &types.QueryHistoryRequest{})
	if err != nil {
		return false, 0, err
	}
	tooSoon := slices.ContainsFunc(history.Changeovers, func(c types.Changeover) bool { return !Rested(c, r.Behind, r.Chain.BlockTime) })
	return tooSoon || asleep(history.Changeovers, height, r.Handoffs, r.Behind), height, nil
}

// workUnlessAsleep alternates between working and sleeping, and records each change.
func (r *relayer) workUnlessAsleep(ctx context.Context, writer *record.Writer) error {
	var sleeping bool
	var height int64
	look := func(ctx context.Context) bool {
		s, h, err := r.observe(ctx)
		if err == nil {
			sleeping, height = s, h
		}
		return err == nil
	}
	mark := func(kind record.MarkKind, note string) {
		writer.Write(record.Entry{Chain: r.Chain.ID, Mark: &record.Mark{Kind: kind, Height: height, Who: r.Name, Note: note}})
		r.log.Info(string(kind), "height", height, "note", note)
	}

	for waitUntil(ctx, look) {
		if !sleeping {
			if err := runUntil(ctx, r.work, func(ctx context.Context) bool { return look(ctx) && sleeping }); err != nil || !sleeping {
				return err
			}
		}
		mark(record.RelayerSlept, "")
		sleptAt := height
		if !waitUntil(ctx, func(ctx context.Context) bool { return look(ctx) && !sleeping }) {
			break
		}
		mark(record.RelayerWoke, fmt.Sprintf("%d blocks behind", height-sleptAt))
	}
	return nil
}
