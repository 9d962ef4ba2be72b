package recovery

import (
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// losingPower keeps no single write that was not synced.
type losingPower struct{ dbm.DB }

func (losingPower) Set(_, _ []byte) error { return nil }

func TestAFetchedStatesCommitOutlivesALossOfPower(t *testing.T) {
	const height = 77
	set, _ := types.RandValidatorSet(1, 1)
	state := sm.State{InitialHeight: 1, LastBlockHeight: height, Validators: set, NextValidators: set, LastValidators: set}
	commit := &types.Commit{
		Height: height, Signatures: []types.CommitSig{types.NewCommitSigAbsent()},
		BlockID: types.BlockID{Hash: set.Hash(), PartSetHeader: types.PartSetHeader{Total: 1, Hash: set.Hash()}},
	}
	blocks := dbm.NewMemDB()
	require.NoError(t, bootstrap(dbm.NewMemDB(), losingPower{blocks}, state, commit))
	require.NotNil(t, store.NewBlockStore(blocks).LoadSeenCommit(height))
}
