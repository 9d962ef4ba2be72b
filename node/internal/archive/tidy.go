package archive

import (
	"context"
	"errors"
	"slices"

	cmt "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// tidyBatch bounds how many rows of a kind one change removes, so that recording never waits long.
const tidyBatch = 1024

// tidy removes what has left the window, and the events of sends that have been cleared.
func (a *Archive) tidy(ctx context.Context, state comet.State) error {
	window, err := a.window(ctx, state)
	if err != nil {
		return err
	}
	handoffs, err := a.ledger.Handoffs(ctx)
	if err != nil {
		return err
	}
	for ctx.Err() == nil {
		expired, keptSets, err := a.expiredBlocks(window.withSlack(), handoffs)
		if err != nil {
			return err
		}
		if len(expired) == 0 {
			break
		}
		if err := a.dropHistory(expired, keptSets); err != nil {
			return err
		}
	}
	// Until its blocks are complete, the archive may be filling itself in from these.
	if extent := a.Extent(); extent.BlocksComplete {
		if err := a.comet.dropLeftovers(extent); err != nil {
			return err
		}
	}
	return a.dropClearedSends(ctx, state.LastBlockHeight)
}

// expiredBlocks lists the oldest blocks outside the window, and the sets of those among them that are kept all the same.
func (a *Archive) expiredBlocks(kept window, handoffs []Handoff) (heights []int64, keptSets map[string]bool, err error) {
	keptSets = map[string]bool{}
	err = a.store.scan(blockTable.key(), func(_, value []byte) error {
		var block Block
		if err := block.Unmarshal(value); err != nil {
			return err
		}
		header, err := cmt.HeaderFromProto(&block.Header)
		if err != nil {
			return err
		}
		if len(heights) == tidyBatch || !kept.excludes(&header) {
			return errStop
		}
		switch needed, err := a.store.showsSend(header.Height); {
		case err != nil:
			return err
		case needed, slices.ContainsFunc(handoffs, func(h Handoff) bool { return h.Height == header.Height }):
			keptSets[string(header.ValidatorsHash)] = true
			keptSets[string(header.NextValidatorsHash)] = true
		default:
			heights = append(heights, header.Height)
		}
		return nil
	})
	return heights, keptSets, err
}

// showsSend reports whether an uncleared send needs a header. One outside transactions is found by its block's, and its results name the next.
func (s *store) showsSend(height int64) (bool, error) {
	own, err := s.packetsAt(place{height, outsideTxs})
	parents, parentErr := s.packetsAt(place{height - 1, outsideTxs})
	return slices.ContainsFunc(append(own, parents...), func(p Packet) bool { return !p.ID.Acknowledged }), errors.Join(err, parentErr)
}

// dropHistory removes blocks, with their sets, deliveries and acknowledgements. Only the other chain knows when
// an acknowledgement has arrived, so each is kept for as long as its header.
func (a *Archive) dropHistory(heights []int64, keepSets map[string]bool) error {
	last := heights[len(heights)-1]
	acks, expired := map[place][]PacketID{}, gaps{}
	expire := func(packet Packet, at place) error {
		if packet.ID.Acknowledged && !slices.Contains(acks[at], packet.ID) {
			acks[at] = append(acks[at], packet.ID)
			expired.add(packet.ID, max(last, at.height))
		}
		return nil
	}
	err := errors.Join(a.store.scanHeights(0, last, expire), a.store.scanPrompt(last, expire))
	return errors.Join(err, a.store.apply(func(c *change) {
		for _, height := range heights {
			c.dropBlock(height)
		}
		c.dropSets(last, keepSets)
		c.dropPackets(acks)
		c.dropDeliveries(0, last)
		c.widenGaps(pastTable, expired)
	}))
}

// dropClearedSends removes the sends, up to a committed height, that state no longer commits to.
func (a *Archive) dropClearedSends(ctx context.Context, committed int64) error {
	channels, err := a.ledger.Channels(ctx)
	if err != nil {
		return err
	}
	for _, channel := range channels {
		sends := PacketID{Port: channel.Port, Channel: channel.ID}
		uncleared := map[PacketID]bool{}
		err := a.ledger.Commitments(ctx, sends, func(page map[PacketID][]byte) error {
			for id := range page {
				uncleared[id] = true
			}
			return nil
		})
		if err != nil {
			return err
		}
		cleared := map[place][]PacketID{}
		err = a.store.scanPackets(sends, func(packet Packet, at place) error {
			if at.height <= committed && !uncleared[packet.ID] {
				cleared[at] = append(cleared[at], packet.ID)
			}
			return nil
		})
		if err != nil {
			return err
		}
		if err := a.store.apply(func(c *change) { c.dropPackets(cleared) }); err != nil {
			return err
		}
	}
	return nil
}
