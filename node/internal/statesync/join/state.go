package join

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/proposers"
)

var errProposers = errors.New("the RPC servers differ on the order of proposers")

// vouch returns CometBFT's state after a height, and the highest block that it is read from.
func (s *server) vouch(ctx context.Context, height int64, genesis *cmttypes.GenesisDoc) (_ Result, _ *cmttypes.LightBlock, err error) {
	s.fetch(ctx, height)
	s.fetch(ctx, height+1)
	awaitParams := s.consensusParams(ctx, height+1)
	// The others' answers are held against its tip, even if it lacks the height. A silent server is waited for only once.
	tip, err := s.tip(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return Result{}, nil, err
	}
	var blocks [3]*cmttypes.LightBlock
	for i := len(blocks) - 1; i >= 0; i-- {
		if blocks[i], err = s.block(ctx, height+int64(i)); err != nil && tip != nil && tip.Height < height+ProofBlocks {
			return Result{}, nil, fmt.Errorf("%w: %w", errTooNew, err)
		} else if err != nil {
			return Result{}, nil, err
		}
	}
	last, next, afterNext := blocks[0], blocks[1], blocks[2]
	if !bytes.Equal(next.Hash(), afterNext.LastBlockID.Hash) {
		return Result{}, nil, fmt.Errorf("its block %d is not the parent of the next", next.Height)
	}
	// A light client stops at a quorum of signatures. Consensus reads them all, and panics at a bad one.
	if err := last.ValidatorSet.VerifyCommit(last.ChainID, next.LastBlockID, height, last.Commit); err != nil {
		return Result{}, nil, err
	}
	params, err := awaitParams(next.Header)
	if err != nil {
		return Result{}, nil, fmt.Errorf("consensus parameters: %w", err)
	}
	order, err := proposers.New(last.ValidatorSet)
	if err != nil {
		return Result{}, nil, err
	}
	if next, err = inTurn(order, next); err != nil {
		return Result{}, nil, err
	}
	if afterNext, err = inTurn(order, afterNext); err != nil {
		return Result{}, nil, err
	}
	return Result{State: stateAfter(last, next, afterNext, params, genesis), Commit: last.Commit}, afterNext, nil
}

// inTurn returns a block with the priorities that follow from its parent's, whatever the server has said of them.
func inTurn(order *proposers.Order, block *cmttypes.LightBlock) (*cmttypes.LightBlock, error) {
	if err := order.Follow(block.ValidatorSet.Validators, block.Header, block.Commit.Round); err != nil {
		return nil, err
	}
	if order.Refuted() {
		return nil, fmt.Errorf("its order of proposers does not give the proposer of block %d", block.Height)
	}
	return &cmttypes.LightBlock{SignedHeader: block.SignedHeader, ValidatorSet: order.Set()}, nil
}

func sameProposers(a, b comet.State) bool {
	return samePriorities(a.Validators, b.Validators) && samePriorities(a.NextValidators, b.NextValidators)
}

// samePriorities does not go by CometBFT's ProposerPriorityHash, which writes each priority over the one before.
func samePriorities(a, b *cmttypes.ValidatorSet) bool {
	return slices.EqualFunc(a.Validators, b.Validators, func(a, b *cmttypes.Validator) bool { return a.ProposerPriority == b.ProposerPriority })
}

// stateAfter is CometBFT's state between two blocks. A block's results are in the
// next one's header, and a change of validators takes effect in the one after that.
func stateAfter(last, next, afterNext *cmttypes.LightBlock, params cmttypes.ConsensusParams, genesis *cmttypes.GenesisDoc) comet.State {
	version := comet.InitStateVersion
	version.Consensus = next.Version
	return comet.State{
		Version: version, ChainID: genesis.ChainID, InitialHeight: genesis.InitialHeight,
		LastBlockHeight: last.Height, LastBlockID: next.LastBlockID, LastBlockTime: last.Time,
		AppHash: next.AppHash, LastResultsHash: next.LastResultsHash,
		LastValidators: last.ValidatorSet, Validators: next.ValidatorSet, NextValidators: afterNext.ValidatorSet,
		LastHeightValidatorsChanged: afterNext.Height,
		ConsensusParams:             params, LastHeightConsensusParamsChanged: next.Height,
	}
}
