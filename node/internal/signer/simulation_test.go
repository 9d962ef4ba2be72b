package signer

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

var seeds = flag.Uint64("seeds", 100, "how many worlds to simulate")

// An accident takes some machines down at once, and brings them back with their disks sound, old or empty.
type accident struct {
	*world
	staggered bool // they return one by one, and some of the smallest only among themselves at first
	lostPower int64
}

func simulate(seed uint64, guarded bool) (a accident, resumed bool) {
	random := rand.New(rand.NewPCG(seed, 0))
	powers := make([]int64, 1+random.IntN(7))
	for i := range powers {
		powers[i] = 1 + random.Int64N([]int64{1, 10}[seed%2])
	}
	a.staggered = random.IntN(2) == 0
	a.world = newWorld(random, guarded, !a.staggered, powers)
	for _, m := range a.machines {
		m.liar = random.IntN(8) == 0
	}
	if !a.advances(200) {
		return a, false
	}
	backups := map[*machine]simDisk{}
	for _, m := range a.machines {
		backups[m] = m.disk.copy()
	}
	a.run(random.IntN(40))
	a.bringBack(a.strike(backups))

	// 15 s for a crash. Those who lost sign state must catch up, and then wait longer.
	if a.lostPower == 0 {
		return a, a.advances(150)
	}
	return a, a.advances(600)
}

func (a *accident) strike(backups map[*machine]simDisk) (victims []*machine) {
	struck, damaged := 1+a.random.IntN(4), a.random.IntN(5) // each in quarters
	for i, m := range a.machines[:len(a.validators)] {
		if a.random.IntN(4) >= struck {
			continue
		}
		m.stop()
		victims = append(victims, m)
		if a.random.IntN(4) < damaged {
			m.disk = []simDisk{emptyDisk(), backups[m]}[a.random.IntN(2)]
			m.refetchTicks = a.random.IntN(200)
			a.lostPower += a.validators[i].VotingPower
		}
		if a.staggered {
			a.run(a.random.IntN(10))
		}
	}
	a.run(a.random.IntN(60))
	return victims
}

func (a *accident) bringBack(victims []*machine) {
	const isolation = 200
	apart, power := map[*machine]bool{}, int64(0)
	for _, m := range victims {
		if power += a.validators[m.index].VotingPower; a.staggered && 3*power <= 2*totalPower(view{Validators: a.validators}) {
			apart[m] = a.random.IntN(2) == 0
		}
	}
	healed := a.now
	for _, m := range victims {
		m.start()
		for peer := range m.peers {
			if apart[m] != apart[peer] {
				healed = a.now + isolation
				m.connect(peer, healed)
			}
		}
		if a.staggered {
			a.run(a.random.IntN(60))
		}
	}
	a.run(healed - a.now)
}

func TestNoAccidentMakesAKeySignTwiceAndTheChainResumesUnlessAThirdForgot(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			a, resumed := simulate(seed, true)
			require.Empty(t, a.doubled)
			if 3*a.lostPower < totalPower(view{Validators: a.validators}) {
				require.True(t, resumed)
			}
		})
	}
}

func TestTheSameAccidentsDoSoWithoutTheGuard(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		if a, _ := simulate(seed, false); len(a.doubled) > 0 {
			return
		}
	}
	t.Fatal("no key signed twice")
}
