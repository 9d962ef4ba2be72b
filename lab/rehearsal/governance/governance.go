// Package governance does what a chain's community does in a changeover: it launches the consumer on
// the hub, and passes the proposals that approve or cancel a plan.
package governance

import (
	"context"
	"slices"
	"sync"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/lab/rehearsal/chains"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/internal/steps"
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
func (g *Governance) Authority() string { return g.electorate().authority() }

func (g *Governance) electorate() electorate {
	return electorate{g.Layout.Chain, g.chains.Chain, g.chains.Holder}
}

// Pass puts messages to the chain's governance, votes for them, and returns
// once they have taken effect. It waits out a chain that cannot be reached.
func (g *Governance) Pass(ctx context.Context, title string, msgs ...sdk.Msg) error {
	g.proposing.Lock() // each must know its own id beforehand
	defer g.proposing.Unlock()
	return g.electorate().pass(ctx, title, msgs...)
}
