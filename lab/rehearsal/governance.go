package rehearsal

import (
	"context"
	"fmt"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/query"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	gov "github.com/cosmos/cosmos-sdk/x/gov/types/v1"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/x/changeover/types"
)

func authority() string { return authtypes.NewModuleAddress(govtypes.ModuleName).String() }

// Status asks the chain how far its changeover has come.
func (n *Network) Status(ctx context.Context) (*types.QueryStatusResponse, error) {
	return types.NewQueryClient(n.Chain).Status(ctx, &types.QueryStatusRequest{})
}

// Await returns the first status that is wanted. It outlasts a chain that does not answer.
func (n *Network) Await(ctx context.Context, wanted func(*types.QueryStatusResponse) bool) (status *types.QueryStatusResponse, err error) {
	err = poll(ctx, 100*time.Millisecond, func() (bool, error) {
		status, err = n.Status(ctx)
		return err == nil && wanted(status), nil
	})
	return status, err
}

// ApprovePlan has governance approve a leg of the route, counted from 0; for the
// hub it names a consumer. A plan that is still pending is cancelled by the
// same proposal. A leg's first approval also starts its new nodes.
func (n *Network) ApprovePlan(ctx context.Context, leg int, consumer string) error {
	before, err := n.Await(ctx, func(s *types.QueryStatusResponse) bool { return int(s.Handoffs) >= leg })
	if err != nil {
		return err
	}
	msgs, err := n.proposal(ctx, before, leg, consumer)
	if err != nil {
		return err
	}
	// Fetched first, since a fault that is tied to the approval may silence the chain.
	var trusted *cmttypes.LightBlock
	if err := persist(ctx, func() (err error) { trusted, err = n.Chain.Tip(ctx); return err }); err != nil {
		return err
	}
	source := n.Scenario.Plan.Route[leg]
	if err := n.Pass(ctx, fmt.Sprintf("Hand the chain over: %s", source), msgs...); err != nil {
		return err
	}
	n.mu.Lock()
	renewed := leg < len(n.approved)
	n.approved = append(n.approved[:leg], consumer)
	n.mu.Unlock()

	status, err := n.Await(ctx, func(s *types.QueryStatusResponse) bool { return s.Changeover.Id > before.Changeover.Id })
	if err != nil {
		return err
	}
	mark := record.Mark{Kind: record.PlanApproved, Height: status.Changeover.Planned.Height}
	if renewed {
		mark.Kind = record.PlanRenewed
	}
	n.mark(mark)
	n.narrator.say("governance approved the plan at height %d (handoff %d: %s)", mark.Height, leg+1, source)
	if err := n.writeManifest(); err != nil || renewed {
		return err
	}
	return planApproved(leg).pass(ctx, n, trustRoot{n.HubLink.B.ClientID, trusted.Height, trusted.Hash()})
}

func (n *Network) proposal(ctx context.Context, status *types.QueryStatusResponse, leg int, consumer string) ([]sdk.Msg, error) {
	if n.rival != nil {
		return n.rivalProposal(ctx, consumer)
	}
	plan, err := types.NewPlan(n.planTerms(leg, consumer), types.Rules{Patience: max(n.Scenario.Plan.Patience, time.Nanosecond)}) // zero would mean the default
	if err != nil {
		return nil, err
	}
	plan.HandoffBonus = sdk.NewCoins(sdk.NewInt64Coin(n.Layout.Chain.Denom, 1_000_000))
	var msgs []sdk.Msg
	if status.Changeover.Phase.Pending() {
		msgs = append(msgs, &types.MsgCancel{Authority: authority()})
	}
	return append(msgs, &types.MsgPlan{Authority: authority(), Plan: plan}), nil
}

// Cancel has governance withdraw the plan.
func (n *Network) Cancel(ctx context.Context) error {
	return n.Pass(ctx, "Cancel the changeover", &types.MsgCancel{Authority: authority()})
}

// Pass puts messages to the chain's governance, votes for them, and returns
// once they have taken effect. It waits out a chain that cannot be reached.
func (n *Network) Pass(ctx context.Context, title string, msgs ...sdk.Msg) error {
	n.proposing.Lock() // each must know its own id beforehand
	defer n.proposing.Unlock()
	id, err := n.nextProposal(ctx)
	if err != nil {
		return err
	}
	deposit := sdk.NewCoins(sdk.NewCoin(n.Layout.Chain.Denom, gov.DefaultMinDepositTokens))
	proposal, err := gov.NewMsgSubmitProposal(msgs, deposit, n.holder.Address(), "", title, title, false)
	if err != nil {
		return err
	}
	vote := &gov.MsgVote{ProposalId: id, Voter: n.holder.Address(), Option: gov.OptionYes}
	// A second try cannot propose twice: its vote would name a proposal that is closed.
	if err := persist(ctx, func() error { _, err := n.holder.Submit(ctx, proposal, vote); return err }); err != nil {
		return fmt.Errorf("proposing %q: %w", title, err)
	}
	var decided *gov.Proposal
	err = poll(ctx, 50*time.Millisecond, func() (bool, error) {
		answer, err := gov.NewQueryClient(n.Chain).Proposal(ctx, &gov.QueryProposalRequest{ProposalId: id})
		decided = answer.GetProposal()
		return err == nil && decided.GetStatus() != gov.StatusVotingPeriod, nil
	})
	if err == nil && decided.GetStatus() != gov.StatusPassed {
		err = fmt.Errorf("the proposal %q did not take effect: %s", title, decided.GetFailedReason())
	}
	return err
}

func (n *Network) nextProposal(ctx context.Context) (uint64, error) {
	var latest *gov.QueryProposalsResponse
	err := persist(ctx, func() (err error) {
		latest, err = gov.NewQueryClient(n.Chain).Proposals(ctx, &gov.QueryProposalsRequest{Pagination: &query.PageRequest{Limit: 1, Reverse: true}})
		return err
	})
	if err != nil || len(latest.Proposals) == 0 {
		return gov.DefaultStartingProposalID, err
	}
	return latest.Proposals[0].Id + 1, nil
}
