package gather

import (
	"example.org/changeover/internal/overview"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

// PlanOf describes a plan, with its terms if it names a provider.
func PlanOf(plan types.Plan) *overview.Plan {
	described := overview.PlanOf(plan)
	described.Provider = providerTerms(plan)
	return described
}

func providerTerms(plan types.Plan) *overview.ProviderTerms {
	terms, namesProvider := providertypes.TermsOf(plan)
	if !namesProvider {
		return nil
	}
	return &overview.ProviderTerms{
		Consumer: terms.ConsumerId, Connection: terms.ConnectionId, TransferChannel: terms.TransferChannelId, RewardDenoms: terms.RewardDenoms,
	}
}
