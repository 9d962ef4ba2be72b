package rehearsal

import (
	"fmt"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/internal/varied"
	"example.org/changeover/lab/rehearsal/gateway"
	"example.org/changeover/lab/rehearsal/genesis"
	"example.org/changeover/lab/rehearsal/home"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
)

// A manifest is written afresh whenever more of it is known.
type manifest struct {
	*site.Site
	consumers func() []string // that the plans have named so far
	rival     bool            // changes the set, in place of our module
	mu        sync.Mutex
}

// heldFor is the 15 s for which a node keeps blocks for a peer that has gone quiet, and as much for the peer to have been behind.
const heldFor = 30 * time.Second

// write tells the audit what was set up.
func (w *manifest) write() error {
	s, l, people := w.Scenario, w.Layout, genesis.Population(w.Scenario)
	retention := home.RetentionFor(s.Chain)
	w.mu.Lock()
	defer w.mu.Unlock()
	route, err := w.route()
	if err != nil {
		return err
	}
	m := &record.Manifest{
		Receipts:       true,
		YesWaits:       s.Daemon == nil && !w.rival, // a team may have set broadcast-waits-for
		Name:           s.Name,
		Seed:           s.Seed,
		Expect:         string(s.Expect),
		Chain:          manifestChain(l.Chain),
		Hub:            manifestChain(l.Hub),
		Route:          route,
		Contracts:      s.Chain.App == scenario.Wasm,
		BlockTime:      s.Chain.BlockTime,
		HubEpoch:       w.HubEpoch(),
		Rescue:         s.Couriers.Rescue,
		Gateway:        string(s.Gateway.Eject),
		Lanes:          gateway.Lanes(s.Gateway.Lanes, len(l.Chain.Public())),
		NoLoad:         s.Load.Rate == 0,
		WatcherTrust:   s.Links.TrustingPeriod,
		Patience:       s.Plan.Patience,
		ShedAfter:      s.Plan.ShedAfter,
		OnlyNotices:    s.Plan.ShedAfter == 0,
		Overlap:        s.Plan.Overlap,
		KeepBlocks:     s.Chain.KeepBlocks,
		SnapshotBlocks: retention.SnapshotInterval * retention.Snapshots,
		HeldBlocks:     int64(heldFor / s.Chain.BlockTime),
		StateBytes:     s.Chain.StateBytes,
		StateLeaves:    int64(people.Leaves()),
		Machines:       len(w.Hosts),
		FirstMachine:   w.Hosts[0].Name,
		Processes:      len(l.Processes),
	}
	if s.Load.Varied {
		m.Chain.SecondDenom = varied.Denom
	}
	if m.Sample, err = genesis.Sample(s, m.Chain.Denom); err != nil {
		return err
	}
	describeDaemon(m, s)
	for _, link := range l.Links {
		m.Linked = append(m.Linked, manifestChain(link))
	}
	for _, p := range l.Processes {
		m.Placement = append(m.Placement, record.Placed{Name: p.Name, Role: string(p.Role), Host: p.Host.Name})
		switch {
		case p.IsNode():
			node := manifestNode(p)
			node.Fast = p.Fast && !p.StockComet && s.Daemon.AllowsFastMempool()
			node.Stock = p.StockComet
			m.Nodes = append(m.Nodes, node)
		case p.Role == layout.Relayer || p.Role == layout.Courier:
			m.Relayers = append(m.Relayers, manifestRelayer(l, p))
		case p.Role == layout.Stranger:
			m.Strangers = append(m.Strangers, p.Name)
		case p.Role == layout.Load:
			m.LoadClients = append(m.LoadClients, p.Name)
		case p.Role == layout.Watcher:
			m.Watchers = append(m.Watchers, p.Name)
		}
	}
	for _, f := range s.Faults {
		m.Faults = append(m.Faults, record.PlannedFault{At: f.At.String(), Leg: f.Leg, Do: string(f.Do), Who: f.Who.String(), For: f.For, Amount: amount(f)})
	}
	return record.WriteManifest(w.RecordDir(), m)
}

func (w *manifest) route() (route []record.Leg, err error) {
	consumers := w.consumers()
	for i, source := range w.Scenario.Plan.Route {
		leg := record.Leg{Source: string(source)}
		if i < len(consumers) {
			leg.ConsumerID = consumers[i]
		}
		if source == scenario.FromList {
			for _, node := range w.Layout.Crew(i + 1) {
				leg.List = append(leg.List, record.Validator{PubKey: node.ConsensusKey().PubKey().Bytes(), Power: node.Power})
			}
		}
		if source == scenario.FromFollow {
			if leg.Follow, err = w.following(); err != nil {
				return nil, err
			}
		}
		route = append(route, leg)
	}
	return route, nil
}

func (w *manifest) following() (*record.Following, error) {
	share := func(f scenario.Fraction) float64 { return float64(f.Numerator) / float64(f.Denominator) }
	terms := w.Scenario.Follow
	following := &record.Following{
		MinOptedIn: share(terms.MinOptedIn), PowerCap: share(terms.PowerCap), DailyTurnover: share(terms.DailyTurnover),
		MinValidators: terms.Fewest(), Delay: terms.Delay, Step: terms.Step,
	}
	for _, validator := range w.Layout.Hub.Founders() {
		entry, err := w.Layout.Listing(validator)
		if err != nil {
			return nil, err
		}
		following.Listings = append(following.Listings, record.Listing{
			Operator: entry.Operator, HubKey: validator.ConsensusKey().PubKey().Bytes(), PubKey: entry.Key.Ed25519, Tag: entry.Message().Tag(),
		})
	}
	return following, nil
}

func manifestChain(chain layout.Chain) record.Chain {
	described := record.Chain{ID: chain.ID, Denom: chain.Denom, FirstHeight: chain.FirstHeight}
	if chain.FeeDenom != chain.Denom {
		described.FeeDenom = chain.FeeDenom
	}
	for _, node := range chain.Founders() {
		described.Validators = append(described.Validators, record.Validator{PubKey: node.ConsensusKey().PubKey().Bytes(), Power: node.GenesisPower})
	}
	return described
}

func manifestNode(p *layout.Process) record.Node {
	node := record.Node{Name: p.Name, Chain: p.Chain, Old: p.Principal().Role == layout.OldNode, PubKey: p.ConsensusKey().PubKey().Bytes()}
	node.KeepsAll = p.Role == layout.FullNode
	if p.Shields != nil {
		node.SentryOf = p.Shields.Name
	}
	return node
}

func manifestRelayer(l *layout.Layout, p *layout.Process) record.Relayer {
	relayer := record.Relayer{Name: p.Name, Courier: p.Role == layout.Courier, Style: string(p.Group.Style), Behind: p.Group.Behind}
	relayer.Account = layout.Address(p.AccountKey())
	for _, chain := range l.Served(p)[1:] {
		relayer.Chains = append(relayer.Chains, chain.ID)
	}
	return relayer
}

func amount(f scenario.Fault) string {
	switch f.Do {
	case scenario.Slow, scenario.Skew:
		return f.Amount.Duration.String()
	case scenario.Throttle:
		return humanize.Bytes(uint64(f.Amount.BytesPerSecond)) + "/s"
	case scenario.Churn, scenario.Delegate:
		return fmt.Sprintf("%g%%", f.Amount.Percent)
	default:
		return ""
	}
}
