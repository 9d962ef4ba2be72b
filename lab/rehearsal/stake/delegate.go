package stake

import (
	"context"
	"errors"
	"fmt"

	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	staking "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
)

// Delegate shares a fault's amount among the validators that some nodes sign for, in one transaction on each chain.
func (s *Stake) Delegate(ctx context.Context, f scenario.Fault, nodes []*layout.Process) error {
	var validators []*layout.Process
	for _, node := range nodes {
		if validator := s.validatorOf(node, f); validator != nil {
			validators = append(validators, validator)
		}
	}
	var errs []error
	for _, chain := range s.Layout.Chains() {
		var msgs []sdk.Msg
		holder := s.holders[chain.ID]
		for _, validator := range validators {
			if validator.Chain == chain.ID {
				part := math.MaxInt(s.tokens(f, chain).QuoRaw(int64(len(validators))), math.OneInt())
				msgs = append(msgs, staking.NewMsgDelegate(holder.Address(), chain.OperatorAddress(validator), sdk.NewCoin(chain.Denom, part)))
			}
		}
		if len(msgs) > 0 {
			errs = append(errs, waiting.Persist(ctx, func() error { _, err := holder.Submit(ctx, msgs...); return err }))
		}
	}
	return errors.Join(errs...)
}

// tokens are the fault's share of the power that the scenario gives the old set.
func (s *Stake) tokens(f scenario.Fault, chain layout.Chain) math.Int {
	var power int64
	for _, node := range s.Layout.Crew(f.Leg) {
		power += node.PowerIn(f.Leg)
	}
	share := math.LegacyMustNewDecFromStr(fmt.Sprintf("%.18f", f.Amount.Percent)).QuoInt64(100)
	return share.MulInt(sdk.TokensFromConsensusPower(power, chain.PowerReduction)).RoundInt()
}

// validatorOf finds where a node's power is staked: for a member of the hub's set, that is on the hub.
// It is nil for a process with no stake, such as a member of a list, a sentry or a relayer.
func (s *Stake) validatorOf(node *layout.Process, f scenario.Fault) *layout.Process {
	reign, source := f.Leg, scenario.FromStaking
	if f.Who.Group == scenario.NewNodes {
		reign++
	}
	if node.Chain == s.Layout.Chain.ID && reign > 0 {
		source = s.Scenario.Plan.Route[reign-1]
	}
	switch {
	case source.IsTheHubs() && node.Serves(reign):
		return s.Layout.Hub.Nodes[node.Index]
	case source == scenario.FromStaking && node.GenesisPower > 0:
		return node
	}
	return nil
}
