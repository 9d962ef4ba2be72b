package hub

import (
	"context"

	"cosmossdk.io/math"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	consumerkeeper "github.com/cosmos/interchain-security/v7/x/ccv/consumer/keeper"

	"changeover/x/changeover/hub/types"
)

// downtimeReporter stands in for staking when x/slashing finds a validator down.
type downtimeReporter struct {
	*consumerkeeper.Keeper
	hub *Keeper
}

// SlashWithInfractionReason queues a report for the hub, dated by the update
// that is seated. The stock consumer dates it from a map that grows by an
// entry every block, and that assumes no update is ever held.
func (r downtimeReporter) SlashWithInfractionReason(
	ctx context.Context, address sdk.ConsAddress, _, power int64, _ math.LegacyDec, infraction stakingtypes.Infraction,
) (math.Int, error) {
	link, err := r.hub.linkWhere(ctx, func(link types.Link) bool { return link.Stage == types.StageServing })
	if err == nil {
		r.QueueSlashPacket(sdk.UnwrapSDKContext(ctx), abci.Validator{Address: address, Power: power}, link.SeatedUpdateId, infraction)
	}
	return math.ZeroInt(), err
}
