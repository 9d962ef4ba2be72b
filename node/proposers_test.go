package node_test

import (
	"strings"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// The validator is left as a lie that joining could not find would leave it.
func TestANodeMendsAFalseOrderOfProposers(t *testing.T) {
	nodes := newNetwork(t, 4, 0)
	honest, misled := nodes[0], nodes[2]
	start(nodes...)
	misled.awaitReady(5)
	misled.stop()
	db, err := dbm.NewGoLevelDB("state", misled.config.DBDir())
	require.NoError(t, err)
	states := sm.NewStore(db, sm.StoreOptions{})
	state, err := states.Load()
	require.NoError(t, err)
	for _, set := range []*cmttypes.ValidatorSet{state.LastValidators, state.Validators, state.NextValidators} {
		set.IncrementProposerPriority(1)
	}
	state.LastHeightValidatorsChanged = state.LastBlockHeight + 2
	require.NoError(t, states.Bootstrap(state))
	require.NoError(t, db.Close())

	start(misled)
	misled.awaitLog("its order of proposers is false")
	misled.await("start a third time", func() bool { return strings.Count(misled.logLines("changeover_version"), "\n") >= 3 })
	height := honest.status().Height + 5
	misled.awaitReady(height)
	honest.awaitReady(height)
	want, err := honest.Validators(t.Context(), &height, nil, nil)
	require.NoError(t, err)
	got, err := misled.Validators(t.Context(), &height, nil, nil)
	require.NoError(t, err)
	require.Equal(t, want, got)
	misled.awaitSignature(honest)
	require.Empty(t, honest.logLines("order of proposers"))
}
