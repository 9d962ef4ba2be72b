package daemon

import (
	"errors"
	"fmt"
	"slices"

	sdk "github.com/cosmos/cosmos-sdk/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"

	"example.org/changeover/internal/module/rehearsable"
	"example.org/changeover/lab/rehearsal/scenario"
	followtypes "example.org/changeover/x/changeover/follow/types"
	providertypes "example.org/changeover/x/changeover/provider/types"
)

// mostAccounts keeps a genesis file within what a node reads in seconds.
const mostAccounts = 100_000

// An adaptation fits a scenario to what a daemon can do.
//
// A key that only sets the scene gives way, and so does any that is at its default. The report says so.
// A run that could no longer test what the scenario set out to is refused.
type adaptation struct {
	*scenario.Scenario
	able     rehearsable.Description
	defaults scenario.Scenario
	refusals []error
}

// adapt changes s, whose Daemon it needs only for the kind of store and for any fork.
func adapt(s *scenario.Scenario, able rehearsable.Description) error {
	defaults, err := scenario.Parse("")
	if err != nil {
		return err
	}
	a := &adaptation{Scenario: s, able: able, defaults: defaults}
	a.state()
	a.nodes()
	a.route()
	a.links()
	a.faults()
	return errors.Join(a.refusals...)
}

func note(s *scenario.Scenario, format string, args ...any) {
	s.Daemon.Adapted = append(s.Daemon.Adapted, fmt.Sprintf(format, args...))
}

func (a *adaptation) note(format string, args ...any) { note(a.Scenario, format, args...) }

func (a *adaptation) refuse(format string, args ...any) {
	a.refusals = append(a.refusals, fmt.Errorf(format, args...))
}

func (a *adaptation) handles(msgs ...sdk.Msg) bool {
	return !slices.ContainsFunc(msgs, func(msg sdk.Msg) bool { return !slices.Contains(a.able.Messages, sdk.MsgTypeURL(msg)) })
}

func (a *adaptation) state() {
	const accountBytes = 190
	chain, forked := &a.Chain, a.Daemon.Fork != nil
	if _, governed := a.able.Modules["gov"]; !governed {
		a.refuse("the daemon has no x/gov, through which a rehearsal approves its plans")
	}
	if chain.Accounts > mostAccounts {
		chain.Accounts = mostAccounts
		a.note("chain.accounts is %d, since each has to be listed.", mostAccounts)
	}
	if !forked {
		chain.StateBytes = int64(chain.Accounts) * accountBytes
		a.note("chain.state and load.cold are of Larkspur's records, so the state is only the accounts. Give --state for a real one.")
	} else {
		a.note("chain.state is the real chain's, and load.cold is of Larkspur's records, so there is none.")
	}
	a.Load.Cold = 0
	switch _, mints := a.able.Modules["mint"]; {
	case chain.Inflation > 0 && !mints:
		a.refuse("chain.inflation: the daemon has no x/mint")
	case mints && forked:
		a.note("chain.inflation is the real chain's.")
	case mints && chain.Inflation == 0:
		a.note("chain.inflation is that of the daemon's default genesis.")
	}
}

func (a *adaptation) nodes() {
	chain := &a.Chain
	switch {
	case a.able.StockStart && chain.Node != scenario.Stock:
		a.note("chain.node is %q and not %q, since the daemon runs the SDK's own start command.", scenario.Stock, chain.Node)
		chain.Node = scenario.Stock
	case a.able.StockStart:
	case chain.Node.HasStock() || chain.FullNode:
		a.refuse("chain.node, chain.full_node: stock nodes need a daemon that runs the SDK's own start command, and this one runs ours")
	case !a.able.Fast && chain.Node != scenario.Standard:
		a.note("chain.node is %q and not %q, since the daemon was built without the fast node.", scenario.Standard, chain.Node)
		chain.Node = scenario.Standard
	}
	if a.able.OwnMempool && chain.Node != scenario.Standard {
		a.note("Fast nodes keep CometBFT's mempool, since the application has one of its own, or a CheckTx handler.")
	}
	if !a.Daemon.ChunkedStore {
		chain.Snapshots = true
		a.note("Every node is on stock IAVL, so new ones join from the SDK's snapshots.")
	} else if a.Daemon.Fork != nil && chain.StockNodes > 0 {
		a.refuse("chain.stock_nodes: the data of --state is in the chunked store, which a node on stock IAVL cannot read")
	}
	if chain.Seeds > 0 && len(a.able.Extensions) > 0 {
		a.note("Nodes list peers beside chain.seeds, since they take snapshot extensions from nobody else. The run does not show that seeds alone connect them.")
	}
	if chain.App != a.defaults.Chain.App {
		a.refuse("chain.app: %q is an example chain, and --daemon takes its place: leave one of them out", chain.App)
	}
	if chain.StockSentries && !a.able.StockStart {
		a.refuse("chain.stock_sentries: those need a second build of the chain, on the SDK's own start command")
	}
}

func (a *adaptation) route() {
	consumes, follows := a.handles(&providertypes.MsgProveLaunch{}), slices.Contains(a.Plan.Route, scenario.FromFollow)
	if follows && !a.handles(&followtypes.MsgProveSet{}, &transfertypes.MsgTransfer{}) {
		a.refuse(`plan.route: the daemon lacks the follow source or IBC transfers, so it cannot go to "follow": use "list" or "staking", or add them in its wiring`)
	}
	if a.Daemon.Provider = consumes || follows; consumes || !slices.Contains(a.Plan.Route, scenario.FromHub) {
		return
	}
	if !slices.Equal(a.Plan.Route, a.defaults.Plan.Route) {
		a.refuse(`plan.route: the daemon has no provider source, so it cannot go to "hub": use "list" or "staking", or set Provider in its wiring`)
		return
	}
	a.Plan.Route = []scenario.Source{scenario.FromList}
	a.note(`plan.route is ["list"] and not ["hub"], since the daemon has no provider source. The list has the hub's number of validators, and their power.`)
}

// links leaves the last word on them to the trial.
func (a *adaptation) links() {
	if a.Links.Chains > 0 && !a.handles(&transfertypes.MsgTransfer{}, &channeltypes.MsgRecvPacket{}) {
		if a.Links.Chains != a.defaults.Links.Chains || a.Behind() > 0 || a.Links.V2 > 0 {
			a.refuse("links.chains: the daemon has no IBC transfers, so it can have no links: set 0")
		}
		a.Links.Chains, a.Links.Ordered, a.Relayers = 0, 0, nil
		a.note("There are no links or relayers, since the daemon has no IBC transfers.")
	}
	if a.Daemon.Provider {
		return
	}
	a.note("The chain has no link to the hub, since the daemon has no provider source.")
	if a.Couriers.Count > 0 && (a.Links.Chains == 0 || !a.Couriers.Links) {
		a.Couriers.Count = 0
		a.note("There are no couriers, since they would have nothing to serve.")
	}
}

func (a *adaptation) faults() {
	lies := false
	for i, f := range a.Faults {
		switch f.Who.Group {
		case scenario.Relayers, scenario.LinkNodes, scenario.CourierProcesses:
			if !a.HasLinks() || f.Who.Group == scenario.CourierProcesses && a.Couriers.Count == 0 {
				a.refuse("faults[%d].who: with this daemon there is no %s", i+1, f.Who.Group)
			}
		case scenario.OldNodes, scenario.NewNodes, scenario.Sentries:
			lies = lies || f.Do == scenario.Lie
		}
	}
	if lies {
		a.note("A node of the chain lies only in the headers that its RPC serves. False chunks and false readiness would take a rogue build of the daemon.")
	}
}
