package txindex

import (
	"fmt"
	"slices"

	"github.com/cometbft/cometbft/libs/pubsub/query"
	"github.com/cometbft/cometbft/libs/pubsub/query/syntax"
)

// PartialError refuses a search that reaches blocks which the node cannot search, because it joined after them or has pruned them.
// A search with no lower bound reaches them all. The error comes with what was found in the rest, for a caller that can complete that.
type PartialError struct {
	// First is the block from which the answer is whole.
	First     int64
	HeightKey string
}

func (e PartialError) Error() string {
	return fmt.Sprintf("this node cannot search blocks below %d, which are pruned, so its answer might be partial: add %s>=%[1]d, or ask a node that has them", e.First, e.HeightKey)
}

// unlessWhole is called after the search, since the first block of an index rises as it is pruned.
func (f *Finder) unlessWhole(q *query.Query, heightKey string) error {
	sought, _ := HeightsSought(q, heightKey) // a bound that cannot be read is none
	if first := f.Index.First(); max(sought.First, f.InitialHeight) <= min(sought.Last, first-1) {
		return PartialError{first, heightKey}
	}
	return nil
}

// identities are the sets of attributes that name one occurrence. A search that fixes one of them, and finds it, lacks nothing.
var identities = [][]string{
	{"tx.signature"},
	{"send_packet.packet_src_channel", "send_packet.packet_sequence"},
	{"send_packet.packet_source_client", "send_packet.packet_sequence"},
	{"write_acknowledgement.packet_dst_channel", "write_acknowledgement.packet_sequence"},
	{"write_acknowledgement.packet_dest_client", "write_acknowledgement.packet_sequence"},
	{"update_client.client_id", "update_client.consensus_height"}, // as Hermes asks, when it looks for misbehaviour
}

func namesOne(q *query.Query) bool {
	open := func(tag string) bool {
		return !slices.ContainsFunc(q.Syntax(), func(c syntax.Condition) bool { return c.Tag == tag && c.Op == syntax.TEq })
	}
	return slices.ContainsFunc(identities, func(tags []string) bool { return !slices.ContainsFunc(tags, open) })
}
