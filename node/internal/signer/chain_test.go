package signer

import (
	"testing"

	cmtcfg "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// hoarder keeps back every vote that would have gone to consensus, and notes its height.
type hoarder struct {
	p2p.Reactor
	keeper
	heights []int64
}

func (h *hoarder) KeepsOwn(vote *types.Vote) bool {
	h.heights = append(h.heights, vote.Height)
	return true
}

// The files of a chain that was exported have votes for the height below the next chain's first.
func TestNoVoteIsCastBelowAChainsFirstHeight(t *testing.T) {
	key := ed25519.GenPrivKey().PubKey()
	state, err := sm.MakeGenesisState(&types.GenesisDoc{ChainID: "next", InitialHeight: 10, Validators: []types.GenesisValidator{{PubKey: key, Power: 1}}})
	require.NoError(t, err)
	c, through := chain{consensus: consensus.NewState(cmtcfg.TestConsensusConfig(), state, nil, nil, nil, nil)}, &hoarder{}
	for _, height := range []int64{9, 10} {
		require.NoError(t, c.cast(&cmtproto.Vote{Type: cmtproto.PrecommitType, Height: height, ValidatorAddress: key.Address()}, through))
	}
	require.Equal(t, []int64{10}, through.heights)
}
