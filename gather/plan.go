package gather

import (
	"github.com/cosmos/gogoproto/proto"

	"changeover/overview"
	hubtypes "changeover/x/changeover/hub/types"
	"changeover/x/changeover/types"
)

// PlanOf describes a plan, with its terms if it names a hub.
func PlanOf(plan types.Plan) *overview.Plan {
	described := overview.PlanOf(plan)
	described.Hub = hubTerms(plan)
	return described
}

func hubTerms(plan types.Plan) *overview.HubTerms {
	var terms hubtypes.Terms
	if plan.Source.GetTypeUrl() != "/"+proto.MessageName(&terms) || terms.Unmarshal(plan.Source.Value) != nil {
		return nil
	}
	return &overview.HubTerms{
		Consumer: terms.ConsumerId, Connection: terms.ConnectionId, TransferChannel: terms.TransferChannelId, RewardDenoms: terms.RewardDenoms,
	}
}
