package export

import (
	"context"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/x/changeover/types"
)

// Renumbered reads the handoffs from before the chain began its heights again, which no height names any more. The
// oldest is first. It also lists the heights that the chain's history gives them instead.
func Renumbered(ctx context.Context, chain *ibcclient.Chain) (handoffs []*Handoff, listedAt []int64, _ error) {
	history, err := types.NewQueryClient(chain).History(ctx, &types.QueryHistoryRequest{})
	if err != nil {
		return nil, nil, err
	}
	for _, past := range history.Changeovers {
		if len(past.HandoffHash) == 0 {
			continue
		}
		// One that is not served by its hash is left to be asked for by its height.
		if h, err := chain.Handoff(ctx, past.HandoffHash); err == nil && h.SignedHeader.Height != past.HandoffHeight {
			handoffs = append(handoffs, &Handoff{Hash: past.HandoffHash, SignedHeader: &h.SignedHeader, Old: h.Old, New: h.New})
			listedAt = append(listedAt, past.HandoffHeight)
		}
	}
	return handoffs, listedAt, nil
}
