package signer

import (
	"fmt"
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/internal/testing/testsigner"
)

// tmkmsAfter is a signer with tmkms's rules, whose last signature is a vote that it gave to another node.
func tmkmsAfter(t *testing.T, vote cmtproto.Vote) types.PrivValidator {
	address := testport.Reserve(t)
	(&testsigner.Strict{ChainID: simChain, Key: keyNumber(0)}).Dial(t, address)
	signer := openAt(t, "tcp://"+address).Signer
	vote.Timestamp, vote.ValidatorAddress = timeAt(0), keyNumber(0).PubKey().Address()
	require.NoError(t, signer.SignVote(simChain, &vote))
	return signer
}

func TestAHangUpIsKnownThoughCometBFTCallsItATimeout(t *testing.T) {
	for cause, hungUp := range map[error]bool{syscall.EPIPE: true, syscall.ECONNRESET: true, os.ErrDeadlineExceeded: false} {
		told := fmt.Errorf("%s: %w", (&net.OpError{Op: "write", Err: cause}).Error(), privval.ErrWriteTimeout)
		require.Equal(t, hungUp, signerHasPassed(told), cause)
	}
}

// The validator prevoted, and lost its machine. Its warrant then took the place of the next round's proposal.
func TestANodeVotesInTheRoundOfItsWarrantThoughTmkmsAllowsOneBlockARound(t *testing.T) {
	t.Parallel()
	h := newHearing(t, Position{})
	h.loseMachine(prevote, new(bool))
	h.guard.signer, h.view.Late = tmkmsAfter(t, cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 10}), true
	h.pass(oneMinute)
	require.Equal(t, Position{10, 1, stepPropose}, h.voice.warrant.at())

	h.view.Turn = Position{10, 1, stepPrevote}
	vote := &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 10, Round: 1, BlockID: blockNumber(1), Timestamp: h.view.Now, ValidatorAddress: h.voice.pub.Address()}
	require.ErrorContains(t, h.guard.SignVote(simChain, vote), "double sign")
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
			h := newTenant(t, thisHome, keyNumber(0))
			h.config.Signer = tmkmsAfter(t, cmtproto.Vote{Type: cmtproto.PrecommitType, Height: h.height, BlockID: block})
			h.view.Turn, h.view.Proposed = Position{h.height, 0, stepPrevote}, blockNumber(1)
			h.restart()
			h.stall()
			require.Error(t, h.vote())
			h.pass(2*retryTicks + 1)
			require.Equal(t, Position{h.height, 0, stepPrecommit}, h.remembered, "it casts no vote")
			require.Equal(t, block, h.guard.last.vote(nil).BlockID)
		})
	}
}
