//go:build ignore

package comet

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	abciclient "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	cmttime "github.com/cometbft/cometbft/types/time"

	"example.org/changeover/internal/compat/internal/private"
)

// ApplyDecidedBlock applies the block at which an upgrade stopped the node, if this release would refuse its time.
// CometBFT 0.38.27 changed how that is worked out, and 0.39.4 has only the older rule. The block was verified before it was stored.
//
// It opens two databases, so give the node the provider that it returns.
func ApplyDecidedBlock(ctx context.Context, c *config.Config, app abci.Application, databases config.DBProvider) (_ config.DBProvider, err error) {
	opened := map[string]dbm.DB{}
	for _, id := range []string{"blockstore", "state"} {
		if opened[id], err = databases(&config.DBContext{ID: id, Config: c}); err != nil {
			return nil, err
		}
	}
	states := NewStateStore(opened["state"], StateStoreOptions{DiscardABCIResponses: c.Storage.DiscardABCIResponses})
	if err := applyDecided(ctx, app, states, NewBlockStore(opened["blockstore"])); err != nil {
		return nil, fmt.Errorf("apply the block that an earlier release of CometBFT decided: %w", err)
	}
	return func(wanted *config.DBContext) (dbm.DB, error) {
		if db := opened[wanted.ID]; db != nil {
			return db, nil
		}
		return databases(wanted)
	}, nil
}

func applyDecided(ctx context.Context, app abci.Application, states StateStore, blocks *BlockStore) error {
	state, err := states.Load()
	height := state.LastBlockHeight + 1
	if err != nil || state.LastBlockHeight == 0 || blocks.Height() != height {
		return err
	}
	block := blocks.LoadBlock(height)
	if block == nil {
		return nil
	}
	if median, err := MedianTime(block.LastCommit, state.LastValidators); err != nil || median.Equal(block.Time) {
		return err
	}
	info, err := app.Info(ctx, proxy.RequestInfo)
	switch {
	case err != nil:
		return err
	case info.LastBlockHeight == height: // the node died after the application's commit
		results, err := states.LoadLastFinalizeBlockResponse(height)
		if err != nil {
			return err
		}
		app = executed{results: results}
	case info.LastBlockHeight != state.LastBlockHeight:
		return nil
	}
	connection := proxy.NewAppConnConsensus(abciclient.NewLocalClient(nil, app), proxy.NopMetrics())
	executor := NewBlockExecutor(states, log.NewNopLogger(), connection, &mempool.NopMempool{}, sm.EmptyEvidencePool{}, blocks)
	_, err = executor.ApplyVerifiedBlock(state, blocks.LoadBlockMeta(height).BlockID, block)
	return err
}

// executed stands for an application that has committed the block already.
type executed struct {
	abci.BaseApplication
	results *abci.ResponseFinalizeBlock
}

func (e executed) FinalizeBlock(context.Context, *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	return e.results, nil
}

// blockComplete is what consensus logs between getting a block and validating it. It calls nothing else of ours there.
const blockComplete = "received complete proposal block"

// AcceptEitherTime is for a node that has yet to get that block. It has a consensus that is not running yet take the block with the time that
// 0.38.27 gave it, and returns what to show block sync's blocks to first. planned gives the height of the upgrade that is pending.
func AcceptEitherTime(machine *Consensus, states StateStore, planned func() int64) (func(*cmtproto.Block), error) {
	state, err := states.Load()
	if err != nil || state.LastBlockHeight == 0 || planned() != state.LastBlockHeight+1 {
		return func(*cmtproto.Block) {}, err
	}
	validated, err := private.Field[atomic.Pointer[types.Block]](machine, "blockExec", "lastValidatedBlock")
	if err != nil {
		return nil, err
	}
	see := func(block *types.Block) {
		if isValidByLaterRule(state, block) {
			validated.Store(block)
		}
	}
	machine.Logger = overheard{machine.Logger, func() { see(machine.ProposalBlock) }}
	return func(sent *cmtproto.Block) {
		if sent.GetHeader().Height != state.LastBlockHeight+1 || machine.IsRunning() {
			return
		}
		if block, err := types.BlockFromProto(sent); err == nil {
			see(block)
		}
	}, nil
}

type overheard struct {
	log.Logger
	onBlock func()
}

func (o overheard) Info(message string, keyvals ...any) {
	if o.Logger.Info(message, keyvals...); message == blockComplete {
		o.onBlock()
	}
}

// isValidByLaterRule has this release check all but the time, on a copy with the time that it expects.
func isValidByLaterRule(state State, block *types.Block) bool {
	if block.Height != state.LastBlockHeight+1 {
		return false
	}
	state = state.Copy()
	expected, err := MedianTime(block.LastCommit, state.LastValidators)
	retimed := &types.Block{Header: block.Header, Data: block.Data, Evidence: block.Evidence, LastCommit: block.LastCommit}
	retimed.Time = expected
	return err == nil && state.ValidateBlock(retimed) == nil &&
		block.Time.After(state.LastBlockTime) && block.Time.Equal(laterMedian(block.LastCommit, state.LastValidators))
}

// laterMedian is the first time by which over half of the power that has signed a block had done so. The commit has been verified.
func laterMedian(commit *types.Commit, signers *types.ValidatorSet) time.Time {
	var votes []cmttime.WeightedTime
	var total, sooner int64
	for i, signature := range commit.Signatures {
		if signature.BlockIDFlag == types.BlockIDFlagCommit {
			votes = append(votes, cmttime.WeightedTime{Time: signature.Timestamp, Weight: signers.Validators[i].VotingPower})
			total += signers.Validators[i].VotingPower
		}
	}
	slices.SortFunc(votes, func(a, b cmttime.WeightedTime) int { return a.Time.Compare(b.Time) })
	for _, vote := range votes {
		if sooner += vote.Weight; sooner > total/2 {
			return vote.Time
		}
	}
	return time.Time{}
}
