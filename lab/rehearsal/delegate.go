package rehearsal

import (
	"context"
	"errors"
	"fmt"

	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	staking "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
)

// delegator bonds new stake out of the holder's spare funds.
type delegator struct {
	layout  *layout.Layout
	route   []scenario.Source
	holders map[string]*ibcclient.Account // by chain
}

func newDelegator(n *Network) (d delegator, err error) {
	d = delegator{n.Layout, n.Scenario.Plan.Route, map[string]*ibcclient.Account{layout.ChainID: n.holder, layout.HubID: n.hubHolder}}
	for _, link := range n.Links {
		if d.holders[link.Counterparty.ID], err = n.Account(link.B.Chain, n.Layout.HolderKey()); err != nil {
			return d, err
		}
	}
	return d, nil
}

// delegate shares a fault's amount among the validators that some nodes sign for, in one transaction on each chain.
func (d delegator) delegate(ctx context.Context, f scenario.Fault, nodes []*layout.Process) error {
	var validators []*layout.Process
	for _, node := range nodes {
		if validator := d.validatorOf(node, f); validator != nil {
			validators = append(validators, validator)
		}
	}
	var errs []error
	for _, chain := range d.layout.Chains() {
		var msgs []sdk.Msg
		holder := d.holders[chain.ID]
		for _, validator := range validators {
			if validator.Chain == chain.ID {
				part := math.MaxInt(d.tokens(f).QuoRaw(int64(len(validators))), math.OneInt())
				msgs = append(msgs, staking.NewMsgDelegate(holder.Address(), validator.Operator().String(), sdk.NewCoin(chain.Denom, part)))
			}
		}
		if len(msgs) > 0 {
			errs = append(errs, persist(ctx, func() error { _, err := holder.Submit(ctx, msgs...); return err }))
		}
	}
	return errors.Join(errs...)
}

// tokens are the fault's share of the power that the scenario gives the old set.
func (d delegator) tokens(f scenario.Fault) math.Int {
	var power int64
	for _, node := range d.layout.Crew(f.Leg) {
		power += node.PowerIn(f.Leg)
	}
	share := math.LegacyMustNewDecFromStr(fmt.Sprintf("%.18f", f.Amount.Percent)).QuoInt64(100)
	return share.MulInt(sdk.TokensFromConsensusPower(power, sdk.DefaultPowerReduction)).RoundInt()
}

// validatorOf finds where a node's power is staked: for a member of the hub's set, that is on the hub.
// It is nil for a process with no stake, such as a member of a list, a sentry or a relayer.
func (d delegator) validatorOf(node *layout.Process, f scenario.Fault) *layout.Process {
	reign, source := f.Leg, scenario.FromStaking
	if f.Who.Group == scenario.NewNodes {
		reign++
	}
	if node.Chain == layout.ChainID && reign > 0 {
		source = d.route[reign-1]
	}
	switch {
	case source == scenario.FromHub && node.Serves(reign):
		return d.layout.Hub.Nodes[node.Index]
	case source == scenario.FromStaking && node.GenesisPower > 0:
		return node
	}
	return nil
}
