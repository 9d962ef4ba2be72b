package signer

import (
	"testing"

	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testsigner"
)

func openOnTmkms(t *testing.T, key *testsigner.Tmkms) Config {
	return openServed(t, func(dial privval.SocketDialer) *privval.SignerServer { return key.NewServer(dial, simChain) })
}

// The validator prevoted, and lost its machine. Its warrant then took the place of the next round's proposal.
func TestANodeVotesInTheRoundOfItsWarrantThoughTmkmsAllowsOneBlockARound(t *testing.T) {
	t.Parallel()
	h, key := newHearing(t, Position{}), testsigner.NewTmkms(keyNumber(0))
	key.NoteVote(&cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 10})
	h.loseMachine(prevote, new(bool))
	h.guard.signer, h.view.Late = openOnTmkms(t, key).Signer, true
	h.pass(oneMinute)
	require.Equal(t, Position{10, 1, stepPropose}, h.voice.warrant.at())

	h.view.Turn = Position{10, 1, stepPrevote}
	vote := &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 10, Round: 1, BlockID: blockNumber(1), Timestamp: h.view.Now, ValidatorAddress: h.voice.pub.Address()}
	require.ErrorContains(t, h.guard.SignVote(simChain, vote), "double signing")
	h.pass(retryTicks + 1)
	require.Equal(t, h.view.Turn, h.remembered, "it casts no vote")
	require.Empty(t, h.guard.last.vote(nil).BlockID.Hash)
}

// Its signer precommitted in this round for a machine that is lost, and that vote reached nobody.
func TestANodeVotesThoughTmkmsHasPassedTheStep(t *testing.T) {
	t.Parallel()
	for name, block := range map[string]cmtproto.BlockID{"for nothing": {}, "for the block": blockNumber(1)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, key := newTenant(t, thisHome, keyNumber(0)), testsigner.NewTmkms(keyNumber(0))
			key.NoteVote(&cmtproto.Vote{Type: cmtproto.PrecommitType, Height: h.height, BlockID: block})
			h.config.Signer, h.view.Turn, h.view.Proposed = openOnTmkms(t, key).Signer, Position{h.height, 0, stepPrevote}, blockNumber(1)
			h.restart()
			h.stall()
			require.Error(t, h.vote())
			h.pass(2*retryTicks + 1)
			require.Equal(t, Position{h.height, 0, stepPrecommit}, h.remembered, "it casts no vote")
			require.Equal(t, block, h.guard.last.vote(nil).BlockID)
		})
	}
}
