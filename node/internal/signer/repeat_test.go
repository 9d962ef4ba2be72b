package signer

import (
	"path/filepath"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// The node has its sign state, and no log to replay. Its remote signer has lost its own state, and signs whatever it is asked.
func TestASignerThatHasLostItsStateIsNotAskedToSignTwice(t *testing.T) {
	state := filepath.Join(t.TempDir(), "state.json")
	restart := func() *Guard {
		last, _ := readSignState(state, simChain, keyNumber(0).PubKey())
		signer := &recorded{PrivValidator: types.NewMockPVWithParams(keyNumber(0), false, false), path: state}
		g, err := New(Config{ChainID: simChain, Signer: signer, CallKey: keyNumber(0), LastSigned: last.At, SignStateFile: state})
		require.NoError(t, err)
		return g
	}
	vote := func(kind cmtproto.SignedMsgType, round int32, block byte, tick int) *cmtproto.Vote {
		return &cmtproto.Vote{Type: kind, Height: 10, Round: round, BlockID: blockNumber(block), Timestamp: timeAt(tick)}
	}
	g, last := restart(), vote(cmtproto.PrecommitType, 1, 1, 0)
	g.policy.standing = sure
	require.NoError(t, g.SignVote(simChain, last))

	g = restart()
	require.ErrorIs(t, g.SignVote(simChain, vote(cmtproto.PrevoteType, 0, 2, 1)), errWithheld)
	require.ErrorIs(t, g.SignVote(simChain, vote(cmtproto.PrecommitType, 1, 2, 1)), errWithheld)
	g.policy.standing = sure
	require.Empty(t, g.release(view{Height: 10}), "those that were held")

	for _, g := range []*Guard{g, restart()} {
		g.policy.standing = sure
		require.ErrorIs(t, g.SignProposal(simChain, &cmtproto.Proposal{Type: cmtproto.ProposalType, Height: 10, Round: 1}), errPassed)
		require.ErrorIs(t, g.SignVote(simChain, vote(cmtproto.PrevoteType, 1, 2, 1)), errPassed)
		require.ErrorIs(t, g.SignVote(simChain, vote(cmtproto.PrecommitType, 1, 0, 1)), errPassed)

		again := vote(cmtproto.PrecommitType, 1, 1, 1)
		require.NoError(t, g.SignVote(simChain, again), "its extension may have been lost")
		require.Equal(t, voteProof(simChain, last), voteProof(simChain, again))
	}

	proposal := cmtproto.Proposal{Type: cmtproto.ProposalType, Height: 10, Round: 2}
	require.NoError(t, g.SignProposal(simChain, &proposal))
	require.ErrorIs(t, g.SignProposal(simChain, &proposal), errPassed)
}
