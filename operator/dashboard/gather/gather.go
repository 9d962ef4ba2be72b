// Package gather asks live chains and nodes for a picture of a changeover.
package gather

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/overview"
	"example.org/changeover/x/changeover/types"
)

const (
	// patience is how long anything but the chain itself may keep a picture waiting.
	patience = 10 * time.Second
	// nodePatience is less, since a node answers from memory, and in a large set some always hang.
	nodePatience = 4 * time.Second
	// atOnce bounds the questions in flight.
	atOnce = 64
)

// A Gatherer takes pictures, and remembers between them what seldom changes. It is not for
// concurrent use.
type Gatherer struct {
	Network

	names    overview.Names
	namedAt  time.Time
	namedFor int      // the size of the waiting set then
	unnamed  []string // why some names are missing

	retired   []types.Member
	retiredAt int64 // the L that they signed

	handoffs   []int64
	inPower    *overview.Plan   // nil before the first swap
	plans      []*overview.Plan // the latest last
	handoffsAt types.Changeover // the latest changeover when they were read

	routes   []route
	routedAt time.Time
}

// New prepares to take pictures of a network.
func New(network Network) *Gatherer {
	return &Gatherer{Network: network, names: overview.Names{}}
}

// PlanInPower is the latest plan whose swap was made, as of the last picture. It is nil if there is none.
func (g *Gatherer) PlanInPower() *overview.Plan { return g.inPower }

// Take gathers a whole picture. It fails only if the chain itself cannot be read.
func (g *Gatherer) Take(ctx context.Context) (*overview.Picture, error) {
	p, err := g.Glance(ctx)
	if err != nil {
		return nil, err
	}
	var parts sync.WaitGroup
	var ungoverned error
	parts.Go(func() {
		p.Nodes = AskNodes(ctx, g.Nodes)
		for i, n := range p.Nodes {
			p.Nodes[i] = Against(p, n)
		}
	})
	parts.Go(func() { g.addLinks(ctx, p) })
	if p.InPower != overview.Staking {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		p.Governance, ungoverned = ReadGovernance(ctx, g.Chain)
	}
	if parts.Wait(); ungoverned != nil {
		p.Unread = append(p.Unread, "governance: "+Brief(ungoverned))
	}
	return p, nil
}

// Glance leaves out links and nodes, and so mostly costs two questions.
func (g *Gatherer) Glance(ctx context.Context) (_ *overview.Picture, err error) {
	defer admit.Recover(&err)
	status, err := types.NewQueryClient(g.Chain).Status(ctx, &types.QueryStatusRequest{})
	if err != nil {
		return nil, g.explain(err)
	}
	// A node that is behind refuses that question, but gives its own last header to this one.
	tip, err := g.Chain.LatestFrom(ctx, status.Height)
	if err != nil {
		return nil, g.explain(err)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	past := errors.Join(g.readHandoffs(ctx, status.Changeover), g.readRetired(ctx, status))
	g.readNames(ctx, status)

	p := overview.Draw(status, g.retired, g.names)
	if p.Plan != nil {
		sourceNamed(p.Plan.Source).describe(status.Changeover.Plan, p.Plan)
	}
	p.Chain, p.BlockTime, p.Taken, p.InPower = g.Chain.ID(), tip.Time, time.Now().UTC(), overview.ModuleSource(status.Incumbent)
	if g.inPower != nil {
		p.InPower = g.inPower.Source
	}
	p.Handoffs, p.Unread = append(p.Handoffs, g.handoffs...), append(p.Unread, g.unnamed...)
	if past != nil {
		p.Unread = append(p.Unread, "past handoffs: "+Brief(past))
	}
	if p.Stalled() > 0 {
		g.readStall(ctx, p)
	}
	watched := []string{p.InPower}
	if p.Phase.Pending() && p.Plan.Source != p.InPower {
		watched = append(watched, p.Plan.Source)
	}
	for _, name := range watched {
		if err := sourceNamed(name).watch(ctx, g.Network, p); err != nil {
			p.Unread = append(p.Unread, "the source "+name+": "+Brief(err))
		}
	}
	return p, nil
}

func (g *Gatherer) explain(err error) error {
	if errors.Is(err, sdkerrors.ErrUnknownRequest) {
		return fmt.Errorf("%s has no changeover module: name a node of the chain that changes hands, or first add the module in an upgrade", g.Chain.ID())
	}
	return fmt.Errorf("cannot read %s (%s): name a node of it that is up and has caught up", g.Chain.ID(), Brief(err))
}

func (g *Gatherer) readHandoffs(ctx context.Context, latest types.Changeover) error {
	if latest.Id == g.handoffsAt.Id && latest.Phase == g.handoffsAt.Phase {
		return nil
	}
	history, err := types.NewQueryClient(g.Chain).History(ctx, &types.QueryHistoryRequest{})
	if err != nil {
		return err
	}
	// What was read may be another node's, and a block older: it is then read again next time.
	g.handoffs, g.handoffsAt = nil, types.History(history.Changeovers).Latest()
	g.inPower, g.plans = nil, nil
	g.names, g.namedAt = overview.Names{}, time.Time{} // a plan may rename anyone
	for _, past := range history.Changeovers {
		plan := PlanOf(past.Plan)
		if past.Phase.Swapped() {
			g.inPower = plan
		}
		if past.Phase.Swapped() && !overview.IsRestart(past) {
			g.handoffs = append(g.handoffs, past.HandoffHeight)
		}
		g.plans = append(g.plans, plan)
	}
	return nil
}

// AskNodes asks each node how it is getting on.
func AskNodes(ctx context.Context, nodes []Node) []overview.Node {
	return each(ctx, nodes, func(ctx context.Context, n Node) overview.Node {
		ctx, cancel := context.WithTimeout(ctx, nodePatience)
		defer cancel()
		status, err := nodestatus.Fetch(ctx, n.RPC)
		if err != nil && strings.Contains(err.Error(), "Method not found") {
			return askStock(ctx, n)
		} else if err != nil {
			return overview.Node{Name: n.Name, Stage: overview.Unanswered}
		}
		return overview.Node{
			Name: n.Name, Stage: string(status.Stage), Height: status.Height,
			Fetched: status.StateBytesFetched, Total: status.StateBytesTotal, MayLeave: status.MayLeave,
			Uncounted: overview.Plain(status.Uncounted), Withholding: overview.Plain(status.Signing.Reason), Override: overview.Plain(status.Signing.Override),
			Cause: overview.Plain(status.Signing.Cause), Standby: status.Signing.Standby,
		}
	})
}

// each asks many questions side by side. Each has its own time, so that those who hang cannot make
// the rest seem to.
func each[Q, A any](ctx context.Context, questions []Q, ask func(context.Context, Q) A) []A {
	answers := make([]A, len(questions))
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i, question := range questions {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			answers[i] = ask(ctx, question)
			return nil
		})
	}
	_ = group.Wait() // none fails
	return answers
}
