package signer

import (
	"io"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"
)

// A hangingUp signer refuses as tmkms does, by closing the connection. It is then away until it has dialled again.
type hangingUp struct{ restarting }

func (s *hangingUp) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	if s.restarting.SignProposal(chainID, proposal) != nil {
		s.away = true
		return io.EOF
	}
	return nil
}

func TestASignerThatRefusesByHangingUpIsStillAskedForAWarrant(t *testing.T) {
	h, key := newTenant(t, otherHome, keyNumber(9)), keyWithMemory(t)
	require.NoError(t, key.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 99}))
	link := &hangingUp{restarting{PrivValidator: key}}
	h.config.Signer, h.config.VotedSince, h.view.Heights = key, votedSince(link, simChain), map[string]int64{"peer": 100} // only the question is not retried
	h.restart()
	h.show(Position{99, 0, stepPrecommit})
	h.stall()
	require.True(t, link.away, "the question was never put")
	require.NotNil(t, h.voice.warrant)
	require.NoError(t, h.guard.askSigner())
	require.Error(t, h.vote(), "a closed connection does not show whose signer it is")
}
