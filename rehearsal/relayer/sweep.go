package relayer

import (
	"context"
	"time"

	"github.com/cosmos/cosmos-sdk/types/query"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"

	"changeover/internal/wait"
	"changeover/relay"
)

const (
	// sweepAfter is five of Hermes's own clearings. If none has moved a packet, it is not looking.
	sweepAfter   = 5 * hermesClearEvery
	sweepTimeout = time.Minute
)

// outbox is one end of a channel.
type outbox struct{ chain, port, channel string }

// pile sums up the uncleared packets of an outbox. It changes when one is sent or cleared.
type pile struct{ first, count uint64 }

// standstill remembers since when each outbox has held the same packets.
type standstill map[outbox]sighting

type sighting struct {
	pile
	since time.Time
}

// due notes what an outbox holds, and reports whether to sweep it. If so, its time starts again.
func (s standstill) due(box outbox, holds pile, now time.Time) bool {
	last := s[box]
	unmoved := holds.count > 0 && holds == last.pile
	if unmoved && now.Sub(last.since) < sweepAfter {
		return false
	}
	s[box] = sighting{holds, now}
	return unmoved
}

// sweep does what Hermes asks of its operator: it runs `hermes clear packets` on a channel whose
// packets stand still. A running Hermes clears only channels that it has a worker for, and on a
// quiet one it may have none. See journal/hermes-overlooks-a-channel.md.
func (r *relayer) sweep(ctx context.Context, config string) {
	still := standstill{}
	for wait.Sleep(ctx, hermesClearEvery) {
		for i, link := range r.links {
			if link.Attach(ctx, r.Links[i].ConnectionID) != nil {
				continue
			}
			for _, end := range []relay.End{link.A, link.B} {
				for box, holds := range outboxes(ctx, end) {
					if still.due(box, holds, time.Now()) {
						r.clearPackets(ctx, config, box)
					}
				}
			}
		}
	}
}

func (r *relayer) clearPackets(ctx context.Context, config string, box outbox) {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	err := runAsDependent(r.hermes(ctx, config, "clear", "packets", "--chain", box.chain, "--port", box.port, "--channel", box.channel))
	r.log.Warn("packets stood still, so `hermes clear packets` was run", "chain", box.chain, "channel", box.channel, "error", err)
}

// outboxes reads the channels of one end of a link. It leaves out any that it cannot read just now.
func outboxes(ctx context.Context, end relay.End) map[outbox]pile {
	found := map[outbox]pile{}
	channels, _ := end.Chain.Channels(ctx, end.ConnectionID)
	for _, channel := range channels {
		page, err := channeltypes.NewQueryClient(end.Chain).PacketCommitments(ctx, &channeltypes.QueryPacketCommitmentsRequest{
			PortId: channel.PortId, ChannelId: channel.ChannelId, Pagination: &query.PageRequest{Limit: 1, CountTotal: true},
		})
		if err != nil {
			continue
		}
		var holds pile
		if len(page.Commitments) > 0 {
			holds = pile{page.Commitments[0].Sequence, page.Pagination.GetTotal()}
		}
		found[outbox{end.Chain.ID(), channel.PortId, channel.ChannelId}] = holds
	}
	return found
}
