package lostset

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"

	upgradetypes "cosmossdk.io/x/upgrade/types"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/x/changeover/types"
)

// unexported is what the old chain's nodes know of its future, and no export has.
type unexported struct {
	params  map[string]object // CometBFT's, by section, some of which this release may not know
	upgrade *types.ScheduledUpgrade
	// stale is set if no node answers for the state after the last block, so that one of them is as the block before left it.
	stale bool
}

// carriesOverFrom is the first version of the module that takes [types.CarriedOver].
const carriesOverFrom = 5

// carry puts the parameters into the export, and gives the rest that it lacks, if there is any.
func (r *Restart) carry(ctx context.Context, network gather.Network, ibc *exportedIBC) (*types.CarriedOver, error) {
	known, err := readUnexported(ctx, network, r.from)
	if err != nil {
		return nil, err
	}
	if r.from, err = r.from.withParams(known.params); err != nil {
		return nil, err
	}
	if known.stale {
		r.note("No node answers for all of the state after block %s. Only if that very block changed the vote extensions, the authority or the scheduled upgrade is the change lost.", overview.Count(r.from.Height))
	}
	packets, err := findInFlight(ctx, network.Chain, ibc, r.links.checked)
	if err != nil {
		return nil, err
	}
	if len(packets.missing) > 0 {
		r.note("WARNING: no node that was named has these events of packets in flight: %s. Name one with an index that reaches them, or their coins stay in escrow.",
			overview.Some(packets.missing, 10))
	}
	upgrade := known.upgrade
	if version, _ := strconv.Atoi(strings.Trim(string(r.from.ours["version"]), `"`)); version < carriesOverFrom {
		if upgrade != nil {
			r.note("WARNING: this release of the daemon cannot keep the upgrade %q, which was scheduled for block %s. Propose it again.", upgrade.Name, overview.Count(upgrade.Height))
		}
		if len(packets.events) > 0 {
			r.note("WARNING: this release of the daemon cannot emit the %s events of packets in flight, so relayers will not find them. "+
				"Keep a node on the old data, and give a courier its address as the chain's second `rpc`.", overview.Count(int64(len(packets.events))))
		}
		return nil, nil
	}
	if upgrade != nil {
		// A new release cannot add its stores to a chain that has committed no block, and the trial's daemon is the old one.
		upgrade.Height = max(upgrade.Height, r.from.Height+trialBlocks+1)
		r.note("The upgrade %q is scheduled for block %s.", upgrade.Name, overview.Count(upgrade.Height))
	}
	if len(packets.events) > 0 {
		r.note("The first block emits the events of the packets and acknowledgements in flight again, for relayers: %s.", overview.Count(int64(len(packets.events))))
	} else if upgrade == nil {
		return nil, nil
	}
	return &types.CarriedOver{Upgrade: upgrade, PacketEvents: packets.events}, nil
}

// readUnexported asks for the state after the export's last block. One of our nodes refuses that if the chain stalled before a quorum had
// signed its results, and any node refuses the next block's parameters if it was started in the stall.
func readUnexported(ctx context.Context, network gather.Network, g *Genesis) (u unexported, err error) {
	asOf := func(read func(height int64) error) error {
		if read(g.Height) == nil {
			return nil
		}
		u.stale = true
		return read(g.Height - 1)
	}
	if err := asOf(func(height int64) (err error) {
		u.params, err = paramsAfter(ctx, network.Servers, height)
		return err
	}); err != nil {
		return u, fmt.Errorf("no node gives the consensus parameters (%s), of which an export lacks some: name one that does", gather.Brief(err))
	}
	if err := asOf(func(height int64) error {
		current, err := upgradetypes.NewQueryClient(network.Chain.At(height)).CurrentPlan(ctx, &upgradetypes.QueryCurrentPlanRequest{})
		if gather.NotServed(err) {
			return nil
		}
		if err == nil && current.Plan != nil && current.Plan.Height > g.Height {
			u.upgrade = &types.ScheduledUpgrade{Name: current.Plan.Name, Height: current.Plan.Height, Info: current.Plan.Info}
		}
		return err
	}); err != nil {
		return u, fmt.Errorf("no node says whether an upgrade is scheduled (%s), which an export lacks: name one that answers queries", gather.Brief(err))
	}
	return u, nil
}

func paramsAfter(ctx context.Context, servers []string, height int64) (_ map[string]object, failures error) {
	for _, server := range servers {
		var answer json.RawMessage
		var result struct {
			Params map[string]object `json:"consensus_params"`
		}
		client, err := admit.DialPlain(server)
		if err == nil {
			_, err = client.Call(ctx, "consensus_params", map[string]any{"height": height + 1}, &answer)
		}
		if err == nil {
			err = json.Unmarshal(answer, &result)
		}
		if err == nil {
			return result.Params, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// withParams fills in the sections that the SDK leaves out of an export, such as the vote extensions' and the authority's.
func (g *Genesis) withParams(known map[string]object) (*Genesis, error) {
	var params map[string]object
	if err := g.consensus.get("params", &params); err != nil {
		return nil, err
	}
	whole := maps.Clone(known)
	for _, exported := range []string{"block", "evidence", "validator"} {
		whole[exported] = params[exported]
	}
	// Applications demand the last block's extensions at any height above this one, and the first block has none.
	const enabled = "vote_extensions_enable_height"
	if from, _ := strconv.ParseInt(strings.Trim(string(whole["abci"][enabled]), `"`), 10, 64); from > 0 {
		whole["abci"] = maps.Clone(whole["abci"])
		whole["abci"].set(enabled, strconv.FormatInt(max(from, g.Height+1), 10))
	}
	filled := *g
	filled.consensus = maps.Clone(g.consensus)
	filled.consensus.set("params", whole)
	return &filled, nil
}
