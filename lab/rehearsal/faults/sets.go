package faults

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"

	cmtbytes "github.com/cometbft/cometbft/libs/bytes"

	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
	changeovertypes "example.org/changeover/x/changeover/types"
)

// A set is the powers of a group's nodes, by name, and the total of the validator set that they are in.
type set struct {
	powers map[string]int64
	total  int64
}

// setOf has the scenario's powers, which stand until a chain shows others.
func setOf(nodes []*layout.Process, power func(*layout.Process) int64) set {
	s := set{powers: map[string]int64{}}
	for _, node := range nodes {
		s.powers[node.Name] = power(node)
		s.total += power(node)
	}
	return s
}

func firstSets(l *layout.Layout) (sets []set) {
	for reign := 0; len(l.Crew(reign)) > 0; reign++ {
		sets = append(sets, setOf(l.Crew(reign), func(p *layout.Process) int64 { return p.PowerIn(reign) }))
	}
	return sets
}

// sawSets keeps, for each reign, the last set that was seated in it or offered for it.
func (l *lookout) sawSets(status *changeovertypes.QueryStatusResponse) {
	keep := func(reign int, members []changeovertypes.Member) {
		if reign >= len(l.sets) || len(members) == 0 {
			return
		}
		s := set{powers: map[string]int64{}}
		for _, m := range members {
			s.total += m.Power
			if node := l.byKey[string(m.PubKey.Ed25519)]; node != nil {
				s.powers[node.Name] = m.Power
			}
		}
		l.sets[reign] = s
	}
	keep(int(status.Handoffs), status.Active)
	if status.Changeover.Phase.Pending() {
		keep(int(status.Handoffs)+1, status.Next)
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
func (l *lookout) field(ctx context.Context, f scenario.Fault, random *rand.Rand) field {
	role, group := layout.Role(f.Who.Group), l.layout.Group(f)
	l.mu.Lock()
	outgoing, incoming, informant := l.sets[f.Leg], l.sets[f.Leg+1], l.leader
	l.mu.Unlock()
	s := setOf(group, func(p *layout.Process) int64 { return p.Power })
	switch {
	case role == layout.OldNode:
		s = outgoing
	case role == layout.NewNode:
		s = incoming
	case role == layout.HubNode:
		informant = l.layout.Hub.Gateway
		if current, err := l.askSet(ctx, informant); err == nil {
			s = current
		}
	case role == layout.LinkNode && len(l.layout.Links) > 0:
		informant = l.layout.Links[random.IntN(len(l.layout.Links))].Gateway
	}

	from := field{total: s.total}
	for _, p := range group {
		from.candidates = append(from.candidates, candidate{name: p.Name, power: s.powers[p.Name]})
	}
	if f.Who.Pick == scenario.Proposer && s.total > 0 && len(group) > 0 {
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
