package gather

import (
	"context"
	"fmt"

	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/overview"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

// A source is what a picture knows of one kind of source of validators.
type source interface {
	// describe adds a plan's terms.
	describe(plan types.Plan, described *overview.Plan)
	// names visits the validators of one of its plans, whether they still sign or not.
	names(ctx context.Context, n Network, plan *overview.Plan, visit func(types.PublicKey, string)) error
	// watch adds how it stands, while it is planned or in power.
	watch(ctx context.Context, n Network, p *overview.Picture) error
}

var sources = map[string]source{overview.List: listSource{}, overview.Provider: providerSource{}, overview.Follow: followSource{}}

func sourceNamed(name string) source {
	if known, found := sources[name]; found {
		return known
	}
	return plainSource{}
}

// plainSource has nothing to add to the module's status. Staking is one, and so is any that a chain has written itself.
type plainSource struct{}

func (plainSource) describe(types.Plan, *overview.Plan)                     {}
func (plainSource) watch(context.Context, Network, *overview.Picture) error { return nil }
func (plainSource) names(context.Context, Network, *overview.Plan, func(types.PublicKey, string)) error {
	return nil
}

// PlanOf describes a plan, with its terms.
func PlanOf(plan types.Plan) *overview.Plan {
	described := overview.PlanOf(plan)
	sourceNamed(described.Source).describe(plan, described)
	return described
}

func payWords(pay types.Fraction) string {
	if pay.Numerator == 0 {
		return "unpaid"
	}
	return fmt.Sprintf("paid %s of the fees and inflation", handoff.Fraction(pay))
}

type listSource struct{ plainSource }

func (listSource) describe(plan types.Plan, described *overview.Plan) {
	if list, isList := types.ListOf(plan); isList {
		described.List, described.Words = list, fmt.Sprintf("list of %d, %s", len(list.Validators), payWords(list.Pay))
	}
}

func (listSource) names(_ context.Context, _ Network, plan *overview.Plan, visit func(types.PublicKey, string)) error {
	for _, v := range plan.List.GetValidators() {
		visit(v.PubKey, v.Name)
	}
	return nil
}

type providerSource struct{ plainSource }

func (providerSource) describe(plan types.Plan, described *overview.Plan) {
	if terms, isProvider := providertypes.TermsOf(plan); isProvider {
		described.Words, described.Provider = "provider, as consumer "+terms.ConsumerId, &overview.ProviderTerms{
			Consumer: terms.ConsumerId, Connection: terms.ConnectionId, TransferChannel: terms.TransferChannelId, RewardDenoms: terms.RewardDenoms,
			FeeShare: float64(terms.Share().Numerator) / float64(max(1, terms.Share().Denominator)),
		}
	}
}

func (providerSource) names(ctx context.Context, n Network, plan *overview.Plan, visit func(types.PublicKey, string)) error {
	if n.Provider == nil || plan.Provider == nil {
		return nil
	}
	response, err := icsprovider.NewQueryClient(n.Provider).QueryConsumerValidators(ctx, &icsprovider.QueryConsumerValidatorsRequest{ConsumerId: plan.Provider.Consumer})
	for _, v := range response.GetValidators() {
		if v.ConsumerKey != nil {
			visit(types.KeyFromComet(*v.ConsumerKey), v.Description.Moniker)
		}
	}
	return err
}
