package courier

import (
	"context"
	"fmt"
	"time"

	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"

	providertypes "example.org/changeover/x/changeover/provider/types"
)

// watch keeps the chain informed about a consumer whose set it has: it shows
// the chain that it has the provider's newest set, or that the provider has stopped the consumer.
func (e *providerRelayer) watch(ctx context.Context, state providertypes.ConsumerRecord) error {
	if state.Stopped {
		return knownRisk{Stopped, fmt.Sprintf("the provider has stopped consumer %s: governance must plan a changeover", state.Terms.ConsumerId)}
	}
	if time.Since(e.watched[state.Id]) < remotePoll {
		return nil
	}
	consumer, err := icsprovider.NewQueryClient(e.provider.chain).QueryConsumerChain(ctx,
		&icsprovider.QueryConsumerChainRequest{ConsumerId: state.Terms.ConsumerId})
	if err != nil {
		return err
	}
	if consumer.Phase != icsprovider.CONSUMER_PHASE_LAUNCHED.String() {
		err = e.reportStopped(ctx, state)
	} else {
		err = e.proveNewest(ctx, state)
	}
	if err == nil {
		e.watched[state.Id] = time.Now()
	}
	return err
}

func (e *providerRelayer) reportStopped(ctx context.Context, state providertypes.ConsumerRecord) error {
	updates, phase, err := e.prove(ctx, providertypes.PhaseKey(state.Terms.ConsumerId))
	if err != nil || !providertypes.IsStopped(phase.Value) { // no header vouches for it yet
		return err
	}
	return e.submit(ctx, "reported that the provider has stopped the consumer", updates,
		&providertypes.MsgReportStopped{Signer: e.chain.sender.Address(), RecordId: state.Id, Phase: phase})
}
