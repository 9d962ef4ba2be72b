package relay

import (
	"context"
	"slices"

	"example.org/changeover/internal/ibcclient"
)

// largeBatch is how many messages make a transaction's events cost more than the queries that can stand in for them.
const largeBatch = 16

// effectOf shows from To's state that a batch has been delivered. It is nil if the receipt is wanted:
// for a small batch, and for one on whose success a later message depends.
func (c *relayer) effectOf(batch []provenMsg) ibcclient.Effect {
	if len(batch) < largeBatch || slices.ContainsFunc(batch, provenMsg.followsOthers) {
		return nil
	}
	type question struct {
		lane     lane
		receives bool
	}
	asked := map[question][]uint64{}
	for _, p := range batch {
		q := question{p.lane, p.kind == receive}
		asked[q] = append(asked[q], p.packet.sequence)
	}
	return func(ctx context.Context) bool {
		for q, sequences := range asked {
			outstanding := q.lane.protocol.uncleared
			if q.receives {
				outstanding = q.lane.protocol.unreceived
			}
			if left, err := outstanding(ctx, c.To.Chain, q.lane.to, sequences); err != nil || len(left) > 0 {
				return false
			}
		}
		return true
	}
}
