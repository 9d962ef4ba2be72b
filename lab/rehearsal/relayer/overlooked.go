package relayer

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
)

const (
	// overlookedFor is five of Hermes's own clearings.
	overlookedFor = 5 * hermesClearEvery
	clearTimeout  = time.Minute
)

// overlooked is packets that Hermes, if it starts now, will not see. It judges a channel by its first
// commitment alone, and if that packet was received it takes those behind it to have been, too.
// See journal/hermes-overlooks-a-channel.md.
type overlooked struct {
	from, to  *ibcclient.Chain
	channel   ibcclient.Channel // A is on from
	sequences []uint64
}

// findOverlooked leaves out any channel that it cannot read just now.
func findOverlooked(ctx context.Context, way ibcclient.Direction) (found []overlooked) {
	channels, _ := way.From.Chain.Channels(ctx, way.From.ConnectionID)
	for _, channel := range channels {
		ends := ibcclient.ChannelOf(channel)
		sent, err := ibcclient.Committed(ctx, way.From.Chain, ends.A)
		if err != nil {
			continue
		}
		unreceived, _ := ibcclient.Unreceived(ctx, way.To.Chain, ends.B, sent)
		if len(unreceived) > 0 && !slices.Contains(unreceived, firstStored(sent)) {
			found = append(found, overlooked{way.From.Chain, way.To.Chain, ends, unreceived})
		}
	}
	return found
}

// firstStored is the commitment that Hermes is given first: the store orders them as text.
func firstStored(sequences []uint64) uint64 {
	return slices.MinFunc(sequences, func(a, b uint64) int {
		return strings.Compare(strconv.FormatUint(a, 10), strconv.FormatUint(b, 10))
	})
}

// clearOverlooked does what Hermes asks of its operator. It waits while the link's client has a change
// of set still to cross, so that it is the daemon that crosses a handoff, and never this command.
func (r *relayer) clearOverlooked(ctx context.Context, config string, link *ibcclient.Link, packets overlooked) {
	for wait.Sleep(ctx, overlookedFor) {
		if unreceived, err := ibcclient.Unreceived(ctx, packets.to, packets.channel.B, packets.sequences); err == nil && len(unreceived) == 0 {
			return
		}
		if !trustsCurrentSet(ctx, link) {
			continue
		}
		clearing, cancel := context.WithTimeout(ctx, clearTimeout)
		err := runAsDependent(r.hermes(clearing, config, "clear", "packets",
			"--chain", packets.from.ID(), "--port", packets.channel.A.Port, "--channel", packets.channel.A.ID))
		cancel()
		r.log.Warn("Hermes overlooked packets as it started, so `hermes clear packets` was run",
			"chain", packets.from.ID(), "channel", packets.channel.A.ID, "error", err)
		if err == nil {
			return
		}
	}
}

func trustsCurrentSet(ctx context.Context, link *ibcclient.Link) bool {
	client, err := link.B.Chain.Client(ctx, link.B.ClientID)
	if err != nil {
		return false
	}
	tip, err := link.A.Chain.Latest(ctx)
	return err == nil && bytes.Equal(client.Consensus.NextValidatorsHash, tip.NextValidatorsHash)
}
