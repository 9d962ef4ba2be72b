package handoff_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
)

// departures is a chain whose validators stop, pause and withdraw. If it is hasty, a notice sheds at once.
type departures struct {
	handoff.Shedding
	seats handoff.Set
	hasty bool
}

// block reports false if the chain has stalled.
func (d *departures) block(phase handoff.Phase, leaving, down handoff.AddressSet) bool {
	live := d.seats.Without(down).Addresses()
	if !d.seats.HasQuorum(live) {
		return false
	}
	view := handoff.View{Now: at(1000), Old: d.seats, Silences: handoff.Silences{}}
	for address := range d.seats.Only(down).Addresses() {
		view.Silences[address] = at(999)
	}
	if !d.hasty {
		view.Leaving = leaving
	}
	shed := d.Next(defaults, handoff.Progress{Phase: phase}, view)
	if d.hasty {
		for _, m := range slices.SortedFunc(slices.Values(d.Offered.Only(leaving).Without(d.Shed)), func(a, b handoff.Member) int { return cmp.Compare(b.Power, a.Power) }) {
			if d.Offered.Only(shed).Total()+m.Power <= defaults.ShedCap.Of(d.Offered.Total()) {
				shed[m.Address] = true
			}
		}
	}
	seats, shed := d.Update(defaults, phase, view, d.seats, shed)
	if handoff.Hold(seats, live, nil, epoch) != nil {
		seats, shed = d.Held(defaults, phase, view, d.seats)
	}
	d.seats, d.Shed = seats, shed
	return true
}

func TestPuttingOffANoticeStallsNoChainThatSheddingAtOnceWouldSave(t *testing.T) {
	for seed := range uint64(3000) {
		draws := rand.New(rand.NewPCG(seed, 0))
		powers := make([]int64, 3+draws.IntN(7))
		for n := range powers {
			powers[n] = 1 + draws.Int64N(1000)
		}
		offered, phase := set(powers...), handoff.AwaitingReadiness
		ours := departures{Shedding: handoff.Shedding{Offered: offered, Allowance: defaults.ShedCap.Of(offered.Total())}, seats: offered}
		hasty := ours
		hasty.hasty = true
		var stopped []int
		for step := 0; step < 12; step++ {
			// A pause, if it hits anyone, lasts for the step.
			down, n := append(slices.Clone(stopped), draws.IntN(2*len(powers))), draws.IntN(len(powers))
			switch event := draws.IntN(10); {
			case event == 0:
				phase = handoff.Armed
			case event < 4 && len(offered) > 1:
				powers[n] = powers[n] * draws.Int64N(3) / 3
				offered = offered.Apply([]handoff.Member{{Address: address(n), Power: powers[n]}})
			default:
				stopped = append(stopped, n)
			}
			gone := addresses(stopped...)
			survives := func(d *departures) bool {
				d.Offered = offered
				// A node signs until the chain has its notice.
				return (d.block(phase, gone, addresses(down...)) || d.block(phase, gone, addresses(down[:len(down)-1]...))) && d.block(phase, gone, gone)
			}
			if !survives(&hasty) {
				break
			}
			if !survives(&ours) {
				// It is no survival to run on withdrawn stake that ours has let go, by a hold that could end only in a stall.
				require.Greater(t, hasty.seats.Without(gone).Total(), ours.seats.Without(gone).Total(), "seed %d, step %d", seed, step)
				require.False(t, hasty.Seats(defaults, hasty.seats, hasty.Shed).HasQuorum(offered.Without(gone).Addresses()), "seed %d, step %d", seed, step)
				break
			}
			require.GreaterOrEqual(t, ours.seats.Total(), offered.Total()-defaults.ShedCap.Of(offered.Total()), "seed %d, step %d", seed, step)
			require.Empty(t, set(powers...).Only(ours.Shed).Without(gone))
		}
	}
}

func TestWhatLeaversHoldBeyondTheAllowanceStaysSeatedThoughTheOfferHasGrown(t *testing.T) {
	s := handoff.Shedding{Offered: set(16, 16, 68, 20, 12), Allowance: 33}
	view := handoff.View{Leaving: addresses(0, 1, 4), Silences: each(at(0), 0, 1)}
	var seats handoff.Set
	seats, s.Shed = s.Update(defaults, handoff.Planned, view, s.Offered, nil)
	require.Equal(t, s.Offered.Total()-s.Allowance, seats.Total())
	require.Equal(t, seats, s.Seats(defaults, seats, s.Shed))
}
