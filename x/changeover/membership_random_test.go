package changeover_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// A listModel is what the votes and the members have decided, with none of the module's code.
type listModel struct {
	*chain
	listed   powers
	payees   map[string]string
	resigned map[string]bool
}

// canStop reports whether each set that may yet sign has a quorum without one more validator.
func (m listModel) canStop(name string) bool {
	for height := m.height; height <= m.height+2; height++ {
		if _, seat := m.sets[height].GetByAddress(consAddress(name)); seat != nil && 3*seat.VotingPower >= m.sets[height].TotalVotingPower() {
			return false
		}
	}
	return len(m.down) == 0 && !m.phase().Pending() && m.status().HeldSince == nil
}

func (m listModel) act(random *rand.Rand, step int) {
	names := slices.Sorted(maps.Keys(m.listed))
	name, fresh := names[random.IntN(len(names))], fmt.Sprint("fresh", step)
	staying := len(m.listed.without(slices.Collect(maps.Keys(m.resigned))...))
	switch action := random.IntN(12); {
	case action == 0:
		m.do(m.adding(fresh))
		m.listed[fresh], m.payees[fresh], m.beating[fresh] = 1, fresh, true
	case action == 1 && staying > 2:
		m.do(m.dropping(name))
		delete(m.listed, name)
	case action == 2:
		m.do(m.empowering(name, m.listed[name], m.listed[name]%3+1))
		m.listed[name] = m.listed[name]%3 + 1
	case action == 3 && staying > 2:
		if m.try(consented(m.chain, name, name, &types.MsgResign{Sender: account(m.payees[name]).String()})) == nil { // a newcomer cannot yet
			m.resigned[name] = true
		}
	case action == 4:
		if m.try(m.newPayee(name, m.payees[name], fresh)) == nil {
			m.payees[name] = fresh
		}
	}
}

// The test's chain fails if any set lacks a quorum of those who are up, or if any block fails.
func TestVotesAndValidatorsInAnyOrderLeaveTheListThatTheyAskedFor(t *testing.T) {
	for _, seed := range []uint64{1, 2, 27, 34} { // the last two plan between a switch and the queued plan's beginning
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			m := listModel{listed: listedSet.and("listed5"), payees: map[string]string{}, resigned: map[string]bool{}}
			m.chain = onAList(t, m.listed)
			for name := range m.listed {
				m.payees[name], m.beating[name] = name, true
			}
			for step := range 60 {
				m.act(random, step)
				m.blocks(1 + random.IntN(4))
				switch name := slices.Sorted(maps.Keys(m.listed))[0]; {
				case step%10 == 9:
					clear(m.down)
					m.startBeating(m.listed)
				case step%10 == 4 && m.canStop(name):
					m.down[name] = true
					delete(m.beating, name)
				case step == 30:
					beating := m.beating
					m.chain = m.reborn(m.height + 1)
					m.beating = beating
				}
			}
			m.blocks(40)
			want := m.listed.without(slices.Collect(maps.Keys(m.resigned))...)
			m.requireActive(want)
			for name := range want {
				require.Equal(t, account(m.payees[name]).String(), m.signer(name).Payee)
			}
		})
	}
}
