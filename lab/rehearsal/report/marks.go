package report

import (
	"cmp"
	"slices"

	"example.org/changeover/internal/standard/trace"
	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/verify"
)

// marks are all that the nodes traced, by subject.
type marks struct {
	admissions map[uint64]admission // the first of each transaction
	pooled     map[atNode]trace.Time
	heights    map[atNode]*steps
}

type atNode struct {
	node    string
	subject uint64
}

type admission struct {
	node           string
	came, admitted trace.Time
}

// steps are one node's marks of one height.
type steps [trace.Vouched + 1]trace.Time

func readMarks(run *history.Run) marks {
	m := marks{map[uint64]admission{}, map[atNode]trace.Time{}, map[atNode]*steps{}}
	for node, pieces := range run.Traces {
		came := map[uint64]trace.Time{}
		for _, piece := range pieces {
			for mark := range trace.Marks(piece) {
				m.add(node, mark, came)
			}
		}
	}
	return m
}

// add is given a node's marks in order, and when each transaction last came to it.
func (m marks) add(node string, mark trace.Mark, came map[uint64]trace.Time) {
	at := atNode{node, mark.Subject}
	switch {
	case mark.Kind == trace.Came:
		came[mark.Subject] = mark.At
	case mark.Kind == trace.Admitted:
		if first, known := m.admissions[mark.Subject]; !known || mark.At < first.admitted {
			m.admissions[mark.Subject] = admission{node, came[mark.Subject], mark.At}
		}
	case mark.Kind == trace.Pooled:
		m.pooled[at] = mark.At
	case mark.Kind <= trace.Vouched:
		if m.heights[at] == nil {
			m.heights[at] = new(steps)
		}
		// Up to the decision, a later round's mark replaces an earlier one's. After it, a second mark is a restart's replay.
		if s := m.heights[at]; s[trace.Decided] == 0 || mark.Kind > trace.Decided && s[mark.Kind] == 0 {
			s[mark.Kind] = mark.At
		}
	}
}

func (m marks) at(node string, height int64) steps {
	if s := m.heights[atNode{node, uint64(height)}]; s != nil {
		return *s
	}
	return steps{}
}

// A proposal is the part of its way that all of a block's payments share.
type proposal struct {
	by    string
	began trace.Time
	// These are when a quorum had.
	received, precommitted trace.Time
}

func (m marks) proposalOf(chain *history.Chain, block *history.Block) (p proposal) {
	for _, node := range chain.NodesOf(verify.Address(block.ProposerAddress)) {
		if began := m.at(node, block.Height)[trace.Proposing]; began >= p.began {
			p.by, p.began = node, began
		}
	}
	p.received, p.precommitted = m.quorumAt(chain, block, trace.Received, p.began), m.quorumAt(chain, block, trace.Precommitted, p.began)
	return p
}

// quorumAt is when over two-thirds of a block's voting power had passed a point, or zero. Marks from before since are an earlier round's.
func (m marks) quorumAt(chain *history.Chain, block *history.Block, kind trace.Kind, since trace.Time) trace.Time {
	type passing struct {
		at    trace.Time
		power int64
	}
	var passed []passing
	for address, power := range block.Set.Power {
		for _, node := range chain.NodesOf(address) {
			if at := m.at(node, block.Height)[kind]; at > since {
				passed = append(passed, passing{at, power})
				break
			}
		}
	}
	slices.SortFunc(passed, func(a, b passing) int { return cmp.Compare(a.at, b.at) })
	var power int64
	for _, p := range passed {
		if power += p.power; history.Quorum(power, block.Set.Total) {
			return p.at
		}
	}
	return 0
}
