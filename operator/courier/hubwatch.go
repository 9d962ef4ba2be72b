package courier

import (
	"context"
	"fmt"
	"time"

	providertypes "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"

	hubtypes "example.org/changeover/x/changeover/hub/types"
)

// watch keeps the chain informed about a consumer that is linked: it shows
// the chain that it has the hub's newest set, or that the hub has stopped the consumer.
func (e *hubErrands) watch(ctx context.Context, state hubtypes.Link) error {
	if state.Dropped {
		return knownRisk{Dropped, fmt.Sprintf("the hub has stopped consumer %s: governance must plan a changeover", state.Terms.ConsumerId)}
	}
	if time.Since(e.watched[state.Id]) < remotePoll {
		return nil
	}
	consumer, err := providertypes.NewQueryClient(e.hub.chain).QueryConsumerChain(ctx,
		&providertypes.QueryConsumerChainRequest{ConsumerId: state.Terms.ConsumerId})
	if err != nil {
		return err
	}
	if consumer.Phase != providertypes.CONSUMER_PHASE_LAUNCHED.String() {
		err = e.reportDrop(ctx, state)
	} else {
		err = e.proveNewest(ctx, state)
	}
	if err == nil {
		e.watched[state.Id] = time.Now()
	}
	return err
}

func (e *hubErrands) reportDrop(ctx context.Context, state hubtypes.Link) error {
	updates, phase, err := e.prove(ctx, hubtypes.PhaseKey(state.Terms.ConsumerId))
	if err != nil || !hubtypes.IsStopped(phase.Value) { // no header vouches for it yet
		return err
	}
	return e.submit(ctx, "reported that the hub has stopped the consumer", updates,
		&hubtypes.MsgReportDrop{Signer: e.chain.sender.Address(), LinkId: state.Id, Phase: phase})
}
