// Package followedhub plays what a chain may do while another follows its validators: they opt out, leave its set, fork it, or hand it over.
package followedhub

import (
	"context"
	"errors"
	"slices"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	slashing "github.com/cosmos/cosmos-sdk/x/slashing/types"
	staking "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/lab/rehearsal/chains"
	"example.org/changeover/lab/rehearsal/genesis"
	"example.org/changeover/lab/rehearsal/governance"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/types"
)

// Hub is the chain that is followed.
type Hub struct {
	*site.Site
	Chains     *chains.Chains
	Governance *governance.Governance
}

// Impose carries out a fault with one of [scenario.FollowVerbs]. Only one that is for a time has an undo.
func (h Hub) Impose(ctx context.Context, f scenario.Fault, nodes []*layout.Process) (undo func() error, _ error) {
	validators := slices.DeleteFunc(slices.Clone(nodes), func(p *layout.Process) bool { return p.GenesisPower == 0 })
	set := func(undone bool) error {
		switch f.Do {
		case scenario.OptOut:
			return h.Governance.Opt(ctx, validators, undone)
		case scenario.Unbond:
			return h.bond(ctx, validators, undone)
		default:
			return h.handOver(ctx, undone)
		}
	}
	switch {
	case f.Do == scenario.ForkHub:
		return nil, h.fork(ctx, nodes)
	case f.For > 0:
		undo = func() error { return set(true) }
	}
	return undo, set(false)
}

// bond has operators take all their own stake out, for which the hub jails their validators, or put it back and unjail them.
func (h Hub) bond(ctx context.Context, validators []*layout.Process, bonded bool) (failures error) {
	hub := h.Layout.Hub
	for _, v := range validators {
		owner, operator := hub.Spell(v.Operator()), hub.OperatorAddress(v)
		own := sdk.NewCoin(hub.Denom, genesis.Validator{Tokens: sdk.TokensFromConsensusPower(v.GenesisPower, hub.PowerReduction)}.OwnStake())
		msgs := []sdk.Msg{staking.NewMsgUndelegate(owner, operator, own)}
		if bonded {
			msgs = []sdk.Msg{staking.NewMsgDelegate(owner, operator, own), slashing.NewMsgUnjail(operator)}
		}
		failures = errors.Join(failures, h.Chains.AsHubOperator(ctx, v, msgs...))
	}
	return failures
}

// handOver gives the hub to its heir, whose key is no validator's in its staking module, or back to those that are.
func (h Hub) handOver(ctx context.Context, back bool) error {
	if back {
		return h.Governance.HandOverHub(ctx, &types.StakingTerms{})
	}
	heir := h.Layout.Hub.Nodes[len(h.Layout.Hub.Nodes)-1]
	key := types.PublicKey{Ed25519: heir.ConsensusKey().PubKey().Bytes()}
	return h.Governance.HandOverHub(ctx, &types.ListTerms{Validators: []types.ListedValidator{{PubKey: key, Power: 100}}})
}

// following is how the chain stands with the hub. It is false if no plan follows it.
func (h Hub) following(ctx context.Context) (followtypes.Following, bool, error) {
	answer, err := followtypes.NewQueryClient(h.Chains.Chain).Following(ctx, &followtypes.QueryFollowingRequest{})
	if len(answer.GetFollowing()) == 0 {
		return followtypes.Following{}, false, err
	}
	return answer.Following[0], true, nil
}

// Narrate tells when the number of seats changes, and when the alarm is raised or ends, until ctx ends.
func (h Hub) Narrate(ctx context.Context) error {
	if !slices.Contains(h.Scenario.Plan.Route, scenario.FromFollow) {
		return nil
	}
	seated, alarmed := 0, false
	return waiting.Poll(ctx, time.Second, func() (bool, error) {
		now, _, _ := h.following(ctx) // a chain that does not answer has nothing new to tell
		if !now.InPower {
			return false, nil
		}
		seats := slices.DeleteFunc(now.OptIns, func(o followtypes.OptIn) bool { return o.SeatPower == 0 })
		if len(seats) != seated {
			h.Narrator.Say("%d of the hub's validators are opted in and seated", len(seats))
		}
		if now.Trouble != "" && !alarmed {
			h.Narrator.Say("the alarm is raised: %s", now.Trouble)
		} else if now.Trouble == "" && alarmed {
			h.Narrator.Say("the alarm has ended")
		}
		seated, alarmed = len(seats), now.Trouble != ""
		return false, nil
	})
}
