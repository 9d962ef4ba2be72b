package rehearsal

import (
	"context"
	"errors"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

// followRoute sees the first plan through, and has each later one approved when
// the load has run for its time since the last switch. It begins nothing new
// once onward has ended, but leaves no approval half done.
func (n *Network) followRoute(ctx, onward context.Context) error {
	defer n.routeOver.Store(true)
	for leg := 1; n.awaitSwitch(onward, leg) && leg < len(n.Scenario.Plan.Route); leg++ {
		due := time.Now().Add(n.Scenario.Load.Before)
		var consumer string
		err := persist(onward, func() (err error) { consumer, err = n.consumerFor(onward, leg); return err })
		if !wait.Sleep(onward, time.Until(due)) || onward.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		if err := n.approveUnlessStalled(ctx, leg, consumer); err != nil {
			return err
		}
	}
	return nil
}

// awaitSwitch waits for the chain to have changed hands so many times. It
// reports false if ctx ends first, or the plan is cancelled for good.
func (n *Network) awaitSwitch(ctx context.Context, handoffs int) (done bool) {
	_ = poll(ctx, 50*time.Millisecond, func() (bool, error) {
		mayBeRenewed := n.faults.Outlook().Busy
		status := n.lastTip().status
		if done = switched(status) && int(status.Handoffs) == handoffs; done {
			n.narrator.say("the new set committed block %d", status.Changeover.HandoffHeight+1)
		}
		return done || status.Changeover.Phase == types.PhaseCancelled && !mayBeRenewed, nil
	})
	return done
}

// Renew has governance approve a leg's plan again, once it has approved it at all. With cancelled, it waits to
// see an earlier cancellation. Otherwise one proposal cancels and approves, so that no block comes between.
func (n *Network) Renew(ctx context.Context, leg int, cancelled bool) error {
	var consumer string
	before, err := n.Await(ctx, func(s *types.QueryStatusResponse) bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		lagging := s.Changeover.Phase == types.PhaseIdle || switched(s) && int(s.Handoffs) == leg
		if leg >= len(n.approved) || lagging {
			return false
		}
		consumer = n.approved[leg]
		return !cancelled || s.Changeover.Phase == types.PhaseCancelled
	})
	if err != nil {
		return err
	}
	if int(before.Handoffs) > leg {
		return errors.New("it is too late: the chain has changed hands")
	}
	if err := n.ApprovePlan(ctx, leg, consumer); err != nil {
		return err
	}
	return poll(ctx, 50*time.Millisecond, func() (bool, error) { return n.lastTip().status.Changeover.Id > before.Changeover.Id, nil })
}

// consumerFor launches the consumer for a leg to the hub. It cannot be done
// ahead of an earlier leg: the hub gives the next channel to the newest consumer.
func (n *Network) consumerFor(ctx context.Context, leg int) (string, error) {
	if n.Scenario.Plan.Route[leg] != scenario.FromHub {
		return "", nil
	}
	consumer, err := n.LaunchConsumer(ctx, n.NewSet())
	if err == nil {
		n.narrator.say("the hub has launched the chain as consumer %s", consumer)
	}
	return consumer, err
}

func (n *Network) planTerms(leg int, consumer string) types.Terms {
	switch n.Scenario.Plan.Route[leg] {
	case scenario.FromStaking:
		return &types.StakingTerms{}
	case scenario.FromList:
		list := &types.ListTerms{Pay: types.Fraction{Numerator: 1, Denominator: 4}}
		for _, node := range n.Layout.Crew(leg + 1) {
			key := types.PublicKey{Ed25519: node.ConsensusKey().PubKey().Bytes()}
			list.Validators = append(list.Validators, types.ListedValidator{PubKey: key, Power: node.Power, Payee: layout.Address(node.AccountKey()).String()})
		}
		return list
	default:
		return &providertypes.Terms{
			ConsumerId:        consumer,
			ConnectionId:      n.HubLink.A.ConnectionID,
			TransferChannelId: n.HubLink.Transfer.A.ID,
			RewardDenoms:      []string{n.Layout.Chain.Denom},
		}
	}
}
