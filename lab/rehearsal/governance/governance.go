// Package governance does what a chain's community does in a changeover: it launches the consumer on
// the hub, and passes the proposals that approve or cancel a plan.
package governance

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"cosmossdk.io/collections"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	gov "github.com/cosmos/cosmos-sdk/x/gov/types/v1"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/rehearsal/chains"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/internal/steps"
	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/x/changeover/types"
)

// Governance remembers what it has approved.
type Governance struct {
	*site.Site
	chains *chains.Chains
	steps  *steps.Steps
	hooks  Hooks

	proposing sync.Mutex

	mu       sync.Mutex
	approved []string // for each leg so far, the consumer that its plan names, if any
}

// Hooks tie governance to the rest of a run.
type Hooks struct {
	// Approved is called when a plan has taken effect.
	Approved func(context.Context, Approval) error
	// LastSeen is the chain's status as the run last saw it.
	LastSeen func() *types.QueryStatusResponse
	// Instead, if set, makes what is passed in place of a plan.
	Instead func(ctx context.Context, consumer string) ([]sdk.Msg, error)
}

// An Approval is that of the plan for a leg of the route.
type Approval struct {
	Leg     int
	Renewed bool                 // the leg has been approved before
	Header  *cmttypes.LightBlock // from just before the proposal
}

// New does no I/O.
func New(at *site.Site, chains *chains.Chains, steps *steps.Steps, hooks Hooks) *Governance {
	return &Governance{Site: at, chains: chains, steps: steps, hooks: hooks}
}

// Consumers lists, for each leg approved so far, the consumer that its plan names, if any.
func (g *Governance) Consumers() []string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Clone(g.approved)
}

// Authority is the account in whose name proposals take effect.
func (g *Governance) Authority() string {
	return g.Layout.Chain.Spell(authtypes.NewModuleAddress(govtypes.ModuleName))
}

// Pass puts messages to the chain's governance, votes for them, and returns
// once they have taken effect. It waits out a chain that cannot be reached.
func (g *Governance) Pass(ctx context.Context, title string, msgs ...sdk.Msg) error {
	g.proposing.Lock() // each must know its own id beforehand
	defer g.proposing.Unlock()
	id, err := g.nextProposal(ctx)
	if err != nil {
		return err
	}
	deposit := sdk.NewCoins(sdk.NewCoin(g.Layout.Chain.Denom, gov.DefaultMinDepositTokens))
	proposal, err := gov.NewMsgSubmitProposal(msgs, deposit, g.chains.Holder.Address(), "", title, title, false)
	if err != nil {
		return err
	}
	vote := &gov.MsgVote{ProposalId: id, Voter: g.chains.Holder.Address(), Option: gov.OptionYes}
	// A second try cannot propose twice: its vote would name a proposal that is closed.
	if err := waiting.Persist(ctx, func() error { _, err := g.chains.Holder.Submit(ctx, proposal, vote); return err }); err != nil {
		return fmt.Errorf("proposing %q: %w", title, err)
	}
	var decided *gov.Proposal
	err = waiting.Poll(ctx, 50*time.Millisecond, func() (bool, error) {
		answer, err := gov.NewQueryClient(g.chains.Chain).Proposal(ctx, &gov.QueryProposalRequest{ProposalId: id})
		decided = answer.GetProposal()
		return err == nil && decided.GetStatus() != gov.StatusVotingPeriod, nil
	})
	if err == nil && decided.GetStatus() != gov.StatusPassed {
		err = fmt.Errorf("the proposal %q did not take effect: %s", title, decided.GetFailedReason())
	}
	return err
}

// nextProposal reads the module's counter, since a chain with a past may have dropped its latest proposals.
func (g *Governance) nextProposal(ctx context.Context) (id uint64, err error) {
	err = waiting.Persist(ctx, func() error {
		answer, err := ibcclient.Call(ctx, g.chains.Chain, func(ctx context.Context, node *rpchttp.HTTP) (*coretypes.ResultABCIQuery, error) {
			return node.ABCIQuery(ctx, "/store/"+govtypes.StoreKey+"/key", govtypes.ProposalIDKey.Bytes())
		})
		if err != nil {
			return err
		}
		if id, err = collections.Uint64Value.Decode(answer.Response.Value); err != nil {
			return fmt.Errorf("the next proposal's id: %w: %s", err, answer.Response.Log)
		}
		return nil
	})
	return id, err
}
