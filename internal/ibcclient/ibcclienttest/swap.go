package ibcclienttest

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// SwapValidators replaces the chain's whole validator set, waits until the new one has made a few
// blocks, and returns the handoff height: the last that the old set signed.
func (c *Chain) SwapValidators() int64 {
	reply := make(chan int64, 1)
	c.swapper.requests <- reply
	handoff := <-reply
	_, err := c.WaitFor(c.t.Context(), handoff+3)
	require.NoError(c.t, err)
	return handoff
}

// Halt has the validator vote no more. The node still answers.
func (c *Chain) Halt() { c.swapper.halted.Store(true) }

// swapper is both the application and the signer of a node, so that one node can play the old
// validator and then the new.
type swapper struct {
	abci.Application
	requests chan chan int64
	behind   time.Duration // its votes' clock
	halted   atomic.Bool

	mu            sync.Mutex
	current, next cmttypes.MockPV
	handoff       int64
}

func newSwapper(app abci.Application, behind time.Duration) *swapper {
	return &swapper{Application: app, requests: make(chan chan int64), behind: behind, current: cmttypes.NewMockPV()}
}

func (s *swapper) FinalizeBlock(ctx context.Context, block *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	block.DecidedLastCommit.Votes = nil // the staking module would not know a new voter
	result, err := s.Application.FinalizeBlock(ctx, block)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if block.Height == s.handoff {
		s.current = s.next
		return result, nil
	}
	select {
	case reply := <-s.requests:
		s.next, s.handoff = cmttypes.NewMockPV(), block.Height+1
		result.ValidatorUpdates = []abci.ValidatorUpdate{
			abci.Ed25519ValidatorUpdate(s.current.PrivKey.PubKey().Bytes(), 0),
			abci.Ed25519ValidatorUpdate(s.next.PrivKey.PubKey().Bytes(), 1),
		}
		reply <- s.handoff
	default:
	}
	return result, nil
}

func (s *swapper) signer() cmttypes.MockPV {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current
}

func (s *swapper) GetPubKey() (crypto.PubKey, error) { return s.signer().GetPubKey() }

func (s *swapper) SignVote(chainID string, vote *cmtproto.Vote) error {
	if s.halted.Load() {
		return errors.New("the chain is halted")
	}
	vote.Timestamp = vote.Timestamp.Add(-s.behind)
	return s.signer().SignVote(chainID, vote)
}

func (s *swapper) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	return s.signer().SignProposal(chainID, proposal)
}
