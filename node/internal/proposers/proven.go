package proposers

import (
	"context"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
	cmt "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/x/changeover/types"
)

// Query asks the application about its latest state.
type Query func(context.Context, *abci.RequestQuery) (*abci.ResponseQuery, error)

// Recorded returns the module's record of the priorities at a height, or nil.
func Recorded(ctx context.Context, query Query, height int64) (*types.ProposerPriorities, error) {
	res, err := query(ctx, &abci.RequestQuery{Path: "/store/" + types.StoreKey + "/key", Data: types.PrioritiesKey(height)})
	switch {
	case err != nil:
		return nil, err
	case !res.IsOK():
		return nil, fmt.Errorf("read the proposer priorities of height %d: %s", height, res.Log)
	case len(res.Value) == 0:
		return nil, nil
	}
	var record types.ProposerPriorities
	return &record, record.Unmarshal(res.Value)
}

// TakeFromState is for a node that has just joined, and has its priorities on the word of RPC servers. It puts the module's
// in their place, for each of the three sets in CometBFT's state of which the module knows them.
func TakeFromState(ctx context.Context, query Query, states comet.StateStore, state *comet.State) error {
	sets := []**cmt.ValidatorSet{&state.LastValidators, &state.Validators, &state.NextValidators}
	for i, set := range sets {
		height := state.LastBlockHeight + int64(i)
		for since := range min(height, types.PrioritiesEvery+1) {
			record, err := Recorded(ctx, query, height-since)
			if err != nil {
				return err
			} else if record == nil {
				continue
			}
			if proven := record.After(since, *set); proven != nil {
				*set = proven
			}
			break
		}
	}
	return states.Bootstrap(*state)
}
