//go:build ignore

package daemon

import (
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
)

// A node that has not stored the upgrade's block gets it from a peer, and only CometBFT judges it then.
func TestAStockNodeThatUpgradesABlockEarlyTakesTheUpgradesBlock(t *testing.T) {
	if knownbug.Open(t, "B53", "invalid block time") {
		return
	}
	set, keys := cmttypes.RandValidatorSet(2, 10)
	genesis := &cmttypes.GenesisDoc{ChainID: "larkspur-1", GenesisTime: time.Now().Add(-time.Hour)}
	for _, v := range set.Validators {
		genesis.Validators = append(genesis.Validators, cmttypes.GenesisValidator{PubKey: v.PubKey, Power: v.VotingPower})
	}
	state, err := sm.MakeGenesisState(genesis)
	require.NoError(t, err)
	hash := make([]byte, 32)
	state.LastBlockHeight, state.LastValidators = 1, state.Validators.Copy()
	state.LastBlockID = cmttypes.BlockID{Hash: hash, PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: hash}}
	commit := &cmttypes.Commit{Height: 1, BlockID: state.LastBlockID}
	for i, key := range keys {
		signed := genesis.GenesisTime.Add(time.Duration(i+1) * time.Second)
		vote := cmttypes.MakeVoteNoError(t, key, genesis.ChainID, int32(i), 1, 0, cmtproto.PrecommitType, state.LastBlockID, signed)
		commit.Signatures = append(commit.Signatures, vote.CommitSig())
	}
	block, err := state.MakeBlock(2, nil, commit, nil, set.Validators[0].Address)
	require.NoError(t, err)
	block.Time = commit.Signatures[1].Timestamp // as CometBFT 0.38.27 dates it
	require.NoError(t, state.ValidateBlock(block))
}
