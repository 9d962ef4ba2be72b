package courier

import (
	"context"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"example.org/changeover/internal/ibcclient"
)

// Where Interchain Security's consumer keeps its parameters. No program can link its types beside ours.
const consumerStore, consumerParamsKey = "ccvconsumer", 22

// provenUnbonding is the unbonding period in a block's own state, on which those who forge later blocks have no say. It is zero if there is no proof.
func provenUnbonding(ctx context.Context, chain *ibcclient.Chain, at *cmttypes.LightBlock) time.Duration {
	var staking stakingtypes.Params
	if stored, err := chain.Prove(ctx, at, stakingtypes.StoreKey, stakingtypes.ParamsKey); err == nil && staking.Unmarshal(stored.Value) == nil && staking.UnbondingTime > 0 {
		return staking.UnbondingTime
	}
	var consumer ccv.ConsumerParams
	if stored, err := chain.Prove(ctx, at, consumerStore, []byte{consumerParamsKey}); err == nil && consumer.Unmarshal(stored.Value) == nil {
		return consumer.UnbondingPeriod
	}
	return 0
}
