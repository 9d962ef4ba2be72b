package faults

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	cmtbytes "github.com/cometbft/cometbft/libs/bytes"

	"changeover/rehearsal/layout"
	"changeover/rehearsal/scenario"
	changeovertypes "changeover/x/changeover/types"
)

// A set is the powers of a group's nodes, by name, and the total of the validator set that they are in.
type set struct {
	powers map[string]int64
	total  int64
}

// firstSets are the scenario's powers, which stand until a chain shows others.
func firstSets(l *layout.Layout) map[layout.Role]set {
	sets := map[layout.Role]set{}
	for _, role := range []layout.Role{layout.OldNode, layout.NewNode, layout.HubNode, layout.LinkNode} {
		s := set{powers: map[string]int64{}}
		for _, node := range l.Role(role) {
			s.powers[node.Name] = node.Power
			s.total += node.Power
		}
		if role == layout.OldNode {
			for _, shared := range l.Role(layout.NewNode) {
				s.total += shared.GenesisPower
			}
		}
		sets[role] = s
	}
	return sets
}

// sawSets keeps, for the old and the new nodes, the last set that was theirs.
// A shared node is in both, so it says nothing about whose a set is.
func (l *lookout) sawSets(sets ...[]changeovertypes.Member) {
	for _, members := range slices.Backward(sets) {
		s := set{powers: map[string]int64{}}
		var owners []layout.Role
		for _, m := range members {
			s.total += m.Power
			if node := l.byKey[string(m.PubKey.Ed25519)]; node != nil {
				s.powers[node.Name] = m.Power
				if node.Role == layout.OldNode || node.Joins() {
					owners = append(owners, node.Role)
				}
			}
		}
		for _, role := range owners {
			l.sets[role] = s
		}
	}
}

func nodesByKey(l *layout.Layout) map[string]*layout.Process {
	byKey := map[string]*layout.Process{}
	for _, chain := range l.Chains() {
		for _, node := range chain.Nodes {
			byKey[string(node.ConsensusKey().PubKey().Bytes())] = node
		}
	}
	return byKey
}

// field describes a selector's group. A chain that doesn't answer is taken to be as last seen.
func (l *lookout) field(ctx context.Context, who scenario.Selector, random *rand.Rand) field {
	role := layout.Role(who.Group)
	l.mu.Lock()
	s, informant := l.sets[role], l.leader
	l.mu.Unlock()
	switch {
	case role == layout.HubNode:
		informant = l.layout.Hub.Gateway
		if current, err := l.askSet(ctx, informant); err == nil {
			s = current
		}
	case role == layout.LinkNode && len(l.layout.Links) > 0:
		informant = l.layout.Links[random.IntN(len(l.layout.Links))].Gateway
	}

	from := field{total: s.total}
	group := l.layout.Role(role)
	for _, p := range group {
		from.candidates = append(from.candidates, candidate{name: p.Name, power: s.powers[p.Name]})
	}
	if who.Pick == scenario.Proposer && s.total > 0 {
		from.proposer = nextProposer(ctx, informant, group, s)
	}
	return from
}

func (l *lookout) askSet(ctx context.Context, of *layout.Process) (set, error) {
	s := set{powers: map[string]int64{}}
	for page, seen, size := 1, 0, 1; seen < size; page++ {
		var answer struct {
			Total      int `json:"total,string"`
			Validators []struct {
				PubKey struct{ Value []byte } `json:"pub_key"`
				Power  int64                  `json:"voting_power,string"`
			}
		}
		if err := ask(ctx, of, fmt.Sprintf("validators?per_page=100&page=%d", page), &answer); err != nil {
			return set{}, err
		}
		seen, size = seen+max(1, len(answer.Validators)), answer.Total
		for _, v := range answer.Validators {
			s.total += v.Power
			if node := l.byKey[string(v.PubKey.Value)]; node != nil {
				s.powers[node.Name] = v.Power
			}
		}
	}
	return s, nil
}

// nextProposer is whoever proposes next if that is one of the group. Otherwise
// the group isn't seated, and CometBFT would begin with the largest, by address among equals.
func nextProposer(ctx context.Context, informant *layout.Process, group []*layout.Process, s set) string {
	var answer struct {
		RoundState struct {
			Proposer struct{ Address cmtbytes.HexBytes }
		} `json:"round_state"`
	}
	_ = ask(ctx, informant, "consensus_state", &answer) // with no answer, no address matches
	address := func(p *layout.Process) []byte { return p.ConsensusKey().PubKey().Address() }
	first := group[0]
	for _, p := range group {
		if bytes.Equal(address(p), answer.RoundState.Proposer.Address) {
			return p.Name
		}
		if power, most := s.powers[p.Name], s.powers[first.Name]; power > most || power == most && bytes.Compare(address(p), address(first)) < 0 {
			first = p
		}
	}
	return first.Name
}
