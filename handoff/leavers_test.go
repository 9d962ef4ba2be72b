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
	seats, unseated handoff.Set
	hasty           bool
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
	applied := d.Shedding
	seats, shed := d.Update(defaults, phase, view, d.seats, shed)
	if handoff.Hold(seats, live, nil, epoch) != nil {
		applied.Offered = d.seats.Plus(d.unseated)
		seats, shed = applied.Held(defaults, phase, view, d.seats)
	}
	d.unseated = applied.Offered.Minus(seats)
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
				// And no seats within the cap would have given those who stay a quorum.
				require.LessOrEqual(t, 3*offered.Without(gone).Total(), 2*(offered.Total()-defaults.ShedCap.Of(offered.Total())), "seed %d, step %d", seed, step)
				break
			}
			require.GreaterOrEqual(t, ours.seats.Total(), offered.Total()-defaults.ShedCap.Of(offered.Total()), "seed %d, step %d", seed, step)
			require.Empty(t, set(powers...).Only(ours.Shed).Without(gone))
		}
	}
}

func TestWhatLeaversHoldBeyondTheCapOfAnOfferThatHasGrownStaysSeated(t *testing.T) {
	s := handoff.Shedding{Offered: set(16, 16, 68, 12, 20), Allowance: 33}
	view := handoff.View{Leaving: addresses(0, 1, 4), Silences: each(at(0), 0, 1)}
	var seats handoff.Set
	seats, s.Shed = s.Update(defaults, handoff.Planned, view, s.Offered, nil)
	require.Equal(t, s.Offered.Total()*2/3, seats.Total())
	require.Equal(t, seats, s.Seats(defaults, seats, s.Shed))
}

func seated(powers ...int64) *departures {
	offered := set(powers...)
	return &departures{Shedding: handoff.Shedding{Offered: offered, Allowance: defaults.ShedCap.Of(offered.Total())}, seats: offered}
}

// stop has the last of those who are gone give notice while it signs. It reports whether the chain goes on without them.
func (d *departures) stop(gone ...int) bool {
	leaving := addresses(gone...)
	return d.block(handoff.AwaitingReadiness, leaving, addresses(gone[:len(gone)-1]...)) && d.block(handoff.AwaitingReadiness, leaving, leaving)
}

func TestAHeartbeatGivesASeatBackWhileAnUpdateIsHeld(t *testing.T) {
	for name, c := range map[string]struct {
		want        handoff.Set
		heard, shed []int
	}{
		"both return":             {set(200, 200, 590, 10), []int{0, 1}, nil},
		"one returns":             {set(0, 200, 590, 10).Without(addresses(0)), []int{1}, []int{0}},
		"nobody returns, unheard": {set(67, 0, 590, 10).Without(addresses(1)), nil, []int{0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			s := handoff.Shedding{Offered: set(200, 200, 590, 10), Shed: addresses(0, 1)}
			seats, shed := s.Held(defaults, handoff.AwaitingReadiness, handoff.View{Heartbeats: each(at(9), c.heard...)}, set(67, 0, 590, 10).Without(addresses(1)))
			require.Equal(t, c.want, seats)
			require.Equal(t, addresses(c.shed...), shed)
		})
	}
}

func TestALeaverIsShedInPartBesideOneThatWasShedEarlier(t *testing.T) {
	d := seated(220, 290, 490)
	d.Shed, d.seats = addresses(0), d.seats.Without(addresses(0))
	require.True(t, d.stop(0, 1))
	require.EqualValues(t, 667, d.seats.Total())
}

func TestADelegationToALeaverVoidsNoNotice(t *testing.T) {
	d := seated(300, 200, 500)
	require.True(t, d.stop(0))
	d.Offered = set(400, 200, 500)
	require.True(t, d.block(handoff.AwaitingReadiness, addresses(0), addresses(0)))
	require.True(t, d.stop(0, 1), "the chain has stalled")
}

func TestLeaversInBothSetsAreShedFirst(t *testing.T) {
	s := seated(1, 1, 1, 1, 1, 16, 17, 62).Shedding
	view := handoff.View{Old: s.Offered, New: set(1, 1, 1, 1, 1), Leaving: addresses(span(0, 7)...)}
	require.Equal(t, addresses(0, 1, 2, 3, 4, 6), s.Next(defaults, handoff.Progress{Phase: handoff.AwaitingReadiness}, view))
}

func TestALaterLeaverBringsNoEarlierOneBack(t *testing.T) {
	d := seated(300, 240, 460)
	d.Shed, d.seats = addresses(0), d.seats.Without(addresses(0))
	require.True(t, d.stop(0, 1))
	require.Equal(t, set(300, 207, 460).Without(addresses(0)), d.seats)
}
