package application

import (
	"context"
	"math"
	"time"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
)

// JudgeBlockTime takes block_time_tolerance over from CometBFT, which is to be built with this config, and applies it only to the node's own prevote.
// CometBFT also holds a quorum's block to it: if the node's clock is slow for a moment, that ends its consensus, or has block sync drop honest peers.
func JudgeBlockTime(app abci.Application, config *cmtconfig.ConsensusConfig, logger log.Logger) abci.Application {
	judge := timeJudge{app, config.BlockTimeTolerance, logger}
	config.BlockTimeTolerance = math.MaxInt64
	return judge
}

type timeJudge struct {
	abci.Application
	tolerance time.Duration
	log       log.Logger
}

func (j timeJudge) ProcessProposal(ctx context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	if ahead := time.Until(req.Time); ahead >= j.tolerance {
		j.log.Error("A proposed block is dated beyond block_time_tolerance: check this machine's clock", "height", req.Height, "ahead_by", ahead.Round(time.Second).String())
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return j.Application.ProcessProposal(ctx, req)
}
