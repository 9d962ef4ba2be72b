package gather

import (
	"example.org/changeover/internal/overview"
	hubtypes "example.org/changeover/x/changeover/hub/types"
	"example.org/changeover/x/changeover/types"
)

// PlanOf describes a plan, with its terms if it names a hub.
func PlanOf(plan types.Plan) *overview.Plan {
	described := overview.PlanOf(plan)
	described.Hub = hubTerms(plan)
	return described
}

func hubTerms(plan types.Plan) *overview.HubTerms {
	terms, namesHub := hubtypes.TermsOf(plan)
	if !namesHub {
		return nil
	}
	return &overview.HubTerms{
		Consumer: terms.ConsumerId, Connection: terms.ConnectionId, TransferChannel: terms.TransferChannelId, RewardDenoms: terms.RewardDenoms,
	}
}
