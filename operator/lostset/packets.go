package lostset

import (
	"context"
	"fmt"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/internal/tool/relay"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/x/changeover/types"
)

// inFlight are the events of packets and acknowledgements that have yet to be relayed. State has only their hashes, and
// relayers take the rest from the chain that they take its proofs from. So the new chain must emit them again.
type inFlight struct {
	events  []types.PacketEvent
	missing []string
}

// findInFlight asks the old chain's nodes, for each link that has been checked.
func findInFlight(ctx context.Context, chain *ibcclient.Chain, ibc *exportedIBC, checked []follower) (found inFlight, _ error) {
	ends := ibc.channelEnds()
	for _, f := range checked {
		for _, end := range ends[f.name()] {
			events, missing, err := relay.InFlight(f.peer.Only(ctx, f.endpoint), chain, f.peer, *end)
			if err != nil {
				return found, fmt.Errorf("cannot read the packets that %s has in flight (%s): try again", overview.Plain(f.chain), gather.Brief(err))
			}
			found.missing = append(found.missing, missing...)
			for _, event := range events {
				carried := types.PacketEvent{Type: event.Type}
				for _, attribute := range event.Attributes {
					if attribute.Key != "msg_index" && attribute.Key != "mode" { // the SDK's, on where it was emitted
						carried.Attributes = append(carried.Attributes, types.PacketAttribute{Key: attribute.Key, Value: attribute.Value})
					}
				}
				found.events = append(found.events, carried)
			}
		}
	}
	return found, nil
}

// channelEnds gives the chain's channels, and its clients for IBC v2, by the name of their link.
func (ibc *exportedIBC) channelEnds() map[string][]*relay.StoppedEnd {
	byLink, byEnd := map[string][]*relay.StoppedEnd{}, map[ibcclient.ChannelEnd]*relay.StoppedEnd{}
	add := func(l link, ours, theirs ibcclient.ChannelEnd) {
		byEnd[ours] = &relay.StoppedEnd{Channel: ibcclient.Channel{A: ours, B: theirs}, Sent: map[uint64]ibcclient.Commitment{}, Acknowledged: map[uint64]ibcclient.Commitment{}}
		byLink[l.name()] = append(byLink[l.name()], byEnd[ours])
	}
	for _, channel := range ibc.Channel.Channels {
		for _, connection := range channel.Hops {
			if l, open := ibc.connections[connection]; open {
				add(l, channel.end(), channel.Counterparty.end())
			}
		}
	}
	for _, l := range ibc.pairs {
		add(l, ibcclient.ChannelEnd{ID: l.ours}, ibcclient.ChannelEnd{ID: l.theirs})
	}
	for _, hashes := range []packetHashes{ibc.Channel.packetHashes, ibc.V2} {
		for _, hash := range hashes.Commitments {
			if end := byEnd[hash.end()]; end != nil {
				end.Sent[hash.Sequence] = ibcclient.CommitmentOf(hash.Data)
			}
		}
		for _, hash := range hashes.Acknowledgements {
			if end := byEnd[hash.end()]; end != nil {
				end.Acknowledged[hash.Sequence] = ibcclient.CommitmentOf(hash.Data)
			}
		}
	}
	return byLink
}
