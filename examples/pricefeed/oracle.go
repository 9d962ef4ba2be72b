package main

import (
	"cmp"
	"errors"
	"slices"

	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/runtime"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

const priceStore = "price"

// oracle keeps, under each height, the median of the prices in the votes on the block before. A block's first
// transaction is those votes. The oracle knows nothing of heartbeats, and rejects a block that has anything it does not expect.
type oracle struct {
	voters   baseapp.ValidatorStore
	key      *storetypes.KVStoreKey
	ordinary *baseapp.DefaultProposalHandler
}

func addOracle(app *runtime.App, price uint64) *oracle {
	o := &oracle{key: storetypes.NewKVStoreKey(priceStore), ordinary: baseapp.NewDefaultProposalHandler(app.Mempool(), app)}
	must(app.RegisterStores(o.key))
	app.SetExtendVoteHandler(func(sdk.Context, *abci.RequestExtendVote) (*abci.ResponseExtendVote, error) {
		return &abci.ResponseExtendVote{VoteExtension: sdk.Uint64ToBigEndian(price)}, nil
	})
	app.SetVerifyVoteExtensionHandler(verifyPrice)
	app.SetPreBlocker(func(ctx sdk.Context, block *abci.RequestFinalizeBlock) (*sdk.ResponsePreBlock, error) {
		if err := o.record(ctx, block.Txs); err != nil {
			return nil, err
		}
		return app.PreBlocker(ctx, block)
	})
	return o
}

func verifyPrice(_ sdk.Context, vote *abci.RequestVerifyVoteExtension) (*abci.ResponseVerifyVoteExtension, error) {
	if len(vote.VoteExtension) != 8 || sdk.BigEndianToUint64(vote.VoteExtension) == 0 {
		return &abci.ResponseVerifyVoteExtension{Status: abci.ResponseVerifyVoteExtension_REJECT}, nil
	}
	return &abci.ResponseVerifyVoteExtension{Status: abci.ResponseVerifyVoteExtension_ACCEPT}, nil
}

func carriesVotes(ctx sdk.Context) bool {
	from := ctx.ConsensusParams().Abci.GetVoteExtensionsEnableHeight()
	return from > 0 && ctx.BlockHeight() > from
}

func (o *oracle) prepare(ctx sdk.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	if !carriesVotes(ctx) {
		return o.ordinary.PrepareProposalHandler()(ctx, req)
	}
	if err := baseapp.ValidateVoteExtensions(ctx, o.voters, req.Height, ctx.ChainID(), req.LocalLastCommit); err != nil {
		return nil, err
	}
	votes, err := req.LocalLastCommit.Marshal()
	if err != nil {
		return nil, err
	}
	rest := *req
	rest.MaxTxBytes -= cmttypes.ComputeProtoSizeForTxs(cmttypes.Txs{votes})
	res, err := o.ordinary.PrepareProposalHandler()(ctx, &rest)
	return &abci.ResponsePrepareProposal{Txs: append([][]byte{votes}, res.GetTxs()...)}, err
}

func (o *oracle) process(ctx sdk.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	rest := *req
	if carriesVotes(ctx) {
		commit, err := votesIn(req.Txs)
		if err != nil {
			return nil, err
		}
		if err := baseapp.ValidateVoteExtensions(ctx, o.voters, req.Height, ctx.ChainID(), commit); err != nil {
			return nil, err
		}
		rest.Txs = req.Txs[1:]
	}
	return o.ordinary.ProcessProposalHandler()(ctx, &rest)
}

func votesIn(txs [][]byte) (commit abci.ExtendedCommitInfo, err error) {
	if len(txs) == 0 {
		return commit, errors.New("the block lacks the last one's votes")
	}
	err = commit.Unmarshal(txs[0])
	return commit, err
}

// record weighs each price by the power in the commit. That in staking would be wrong once the chain has changed hands.
func (o *oracle) record(ctx sdk.Context, txs [][]byte) error {
	if !carriesVotes(ctx) {
		return nil
	}
	commit, err := votesIn(txs)
	if err != nil {
		return err
	}
	votes := slices.DeleteFunc(commit.Votes, func(vote abci.ExtendedVoteInfo) bool {
		return vote.BlockIdFlag != cmtproto.BlockIDFlagCommit || len(vote.VoteExtension) != 8
	})
	slices.SortStableFunc(votes, func(a, b abci.ExtendedVoteInfo) int {
		return cmp.Compare(sdk.BigEndianToUint64(a.VoteExtension), sdk.BigEndianToUint64(b.VoteExtension))
	})
	var total, below int64
	for _, vote := range votes {
		total += vote.Validator.Power
	}
	for _, vote := range votes {
		if below += vote.Validator.Power; 2*below > total {
			ctx.KVStore(o.key).Set(sdk.Uint64ToBigEndian(uint64(ctx.BlockHeight())), vote.VoteExtension)
			break
		}
	}
	return nil
}
