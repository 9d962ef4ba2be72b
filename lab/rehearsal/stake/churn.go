package stake

import (
	"context"
	"fmt"
	"slices"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/query"
	staking "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/lab/rehearsal/layout"
)

// Churn moves a percentage of the hub's power between its validators, in one
// transaction. Those named, by either of their nodes, are the first to lose it.
func (s *Stake) Churn(ctx context.Context, percent float64, first []*layout.Process) error {
	s.churns.Lock() // two at once could both take the same stake
	defer s.churns.Unlock()
	s.churns.count++

	order := s.Layout.Draws(fmt.Sprint("churn/", s.churns.count)).Perm(len(s.Layout.Hub.Founders()))
	lateness := func(validator int) int {
		if slices.ContainsFunc(first, func(p *layout.Process) bool { return p.Index == validator }) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(order, func(a, b int) int { return lateness(a) - lateness(b) })

	return waiting.Persist(ctx, func() error {
		powers, err := s.delegatedPowers(ctx)
		if err != nil {
			return err
		}
		if msgs := s.restake(shift(powers, order, percent)); len(msgs) > 0 {
			_, err = s.chains.HubHolder.Submit(ctx, msgs...)
		}
		return err
	})
}

// shift gives the change in each validator's power when a percentage of the
// total is taken from the first in the order, and shared among the rest.
// Nobody is left with nothing, so a large share may not be reached in full.
func shift(powers []int64, order []int, percent float64) []int64 {
	var total int64
	for _, power := range powers {
		total += power
	}
	wanted := max(1, int64(float64(total)*percent/100))
	changes := make([]int64, len(powers))
	var taken int64
	for ; taken < wanted && len(order) > 1; order = order[1:] {
		take := min(wanted-taken, max(0, powers[order[0]]-1))
		changes[order[0]] = -take
		taken += take
	}
	for i, validator := range order {
		changes[validator] = taken / int64(len(order)-i)
		taken -= changes[validator]
	}
	return changes
}

// delegatedPowers is how much of each hub validator's power is the holder's to move.
func (s *Stake) delegatedPowers(ctx context.Context) ([]int64, error) {
	validators := s.Layout.Hub.Founders()
	answer, err := staking.NewQueryClient(s.chains.Hub).DelegatorDelegations(ctx, &staking.QueryDelegatorDelegationsRequest{
		DelegatorAddr: s.chains.HubHolder.Address(),
		Pagination:    &query.PageRequest{Limit: uint64(len(validators))},
	})
	if err != nil {
		return nil, err
	}
	byOperator := map[string]int64{}
	for _, d := range answer.DelegationResponses {
		byOperator[d.Delegation.ValidatorAddress] = sdk.TokensToConsensusPower(d.Balance.Amount, sdk.DefaultPowerReduction)
	}
	powers := make([]int64, len(validators))
	for i, validator := range validators {
		powers[i] = byOperator[validator.Operator().String()]
	}
	return powers, nil
}

// restake unbonds and bonds anew, since stake that was redelegated may not move again for weeks.
func (s *Stake) restake(changes []int64) []sdk.Msg {
	var msgs []sdk.Msg
	for i, change := range changes {
		operator := s.Layout.Hub.Nodes[i].Operator().String()
		amount := sdk.NewCoin(s.Layout.Hub.Denom, sdk.TokensFromConsensusPower(max(change, -change), sdk.DefaultPowerReduction))
		switch {
		case change < 0:
			msgs = append(msgs, staking.NewMsgUndelegate(s.chains.HubHolder.Address(), operator, amount))
		case change > 0:
			msgs = append(msgs, staking.NewMsgDelegate(s.chains.HubHolder.Address(), operator, amount))
		}
	}
	return msgs
}

// ChurnSteadily makes the small changes that a hub's set always sees, until ctx ends.
func (s *Stake) ChurnSteadily(ctx context.Context) error {
	const percent = 1
	mean := s.Scenario.Hub.Churn
	if mean == 0 {
		return nil
	}
	gaps := s.Layout.Draws("churn gaps")
	for {
		if err := wait.For(ctx, time.Duration((0.5+gaps.Float64())*float64(mean))); err != nil {
			return err
		}
		if err := s.Churn(ctx, percent, nil); err != nil {
			return fmt.Errorf("changing the hub's set: %w", err)
		}
	}
}
