package ibcclient

import (
	"cmp"
	"context"
	"errors"
	"slices"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/x/changeover/types"
)

// A Landmark is a block whose header the chain keeps in its state, once somebody has sent it.
// It is a handoff, or else a bridge: one after which the set had drifted far.
type Landmark struct {
	Height  int64
	Hash    []byte // empty until the block is made
	Handoff bool
}

// Landmarks lists them by height, on an endpoint's word. A chain that lacks the module has none. Some may come with an error.
func (c *Chain) Landmarks(ctx context.Context) (landmarks []Landmark, _ error) {
	if c.NoLandmarks {
		return nil, nil
	}
	module := types.NewQueryClient(c)
	history, err := module.History(ctx, &types.QueryHistoryRequest{})
	if err != nil {
		return nil, unlessUnknown(err)
	}
	for _, changeover := range history.Changeovers {
		if changeover.HandoffHeight > 0 {
			landmarks = append(landmarks, Landmark{changeover.HandoffHeight, changeover.HandoffHash, true})
		}
	}
	bridges, err := module.Bridges(ctx, &types.QueryBridgesRequest{})
	for _, bridge := range bridges.GetBridges() {
		landmarks = append(landmarks, Landmark{Height: bridge.Height, Hash: bridge.Hash})
	}
	slices.SortStableFunc(landmarks, func(a, b Landmark) int { return cmp.Compare(a.Height, b.Height) })
	return slices.CompactFunc(landmarks, func(a, b Landmark) bool { return a.Height == b.Height }), unlessUnknown(err)
}

func unlessUnknown(err error) error {
	if errors.Is(err, sdkerrors.ErrUnknownRequest) {
		return nil
	}
	return err
}
