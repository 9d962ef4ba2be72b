package main

import (
	"math"
	"math/rand/v2"

	"example.org/changeover/handoff"
)

// world is a way in which a new set can turn up. Shares are of power.
type world struct {
	name string
	// absent validators never come. With firstAbsent they are the first proposers.
	absent      float64
	firstAbsent bool
	// liars claim to be ready from the start, and are so ten minutes late.
	liars float64
	// crashing validators go down together for two minutes, at a time drawn
	// from the first five.
	crashing float64
}

var worlds = []world{
	{name: "2% never come", absent: 0.02},
	{name: "28% never come", absent: 0.28},
	{name: "the first proposers (28%) never come", absent: 0.28, firstAbsent: true},
	{name: "20% claim falsely", liars: 0.20},
	{name: "40% crash for 2 min", crashing: 0.40},
}

// validator says when, in seconds from the plan, a node can sign and says that it can.
type validator struct {
	readyAt, downFrom, downUntil int
	lies                         bool
}

func (v validator) signs(second int) bool {
	return second >= v.readyAt && (second < v.downFrom || second >= v.downUntil)
}

func (v validator) claims(second int) bool { return v.lies || v.signs(second) }

// cast is a set, and how each member behaves.
type cast struct {
	set        handoff.Set
	validators map[handoff.Address]validator
}

func (c cast) signing(second int) handoff.AddressSet {
	roll := handoff.AddressSet{}
	for address, v := range c.validators {
		roll[address] = v.signs(second)
	}
	return roll
}

func zipfSet(size int, skew float64, seed int) handoff.Set {
	members := make([]handoff.Member, size)
	for rank, n := range rand.New(rand.NewPCG(uint64(seed), 1)).Perm(size) {
		members[rank] = handoff.Member{Address: handoff.Address{byte(n >> 8), byte(n)}, Power: int64(1e6 / math.Pow(float64(rank+1), skew))}
	}
	return handoff.NewSet(members...)
}

func (w world) draw(set handoff.Set, seed int) cast {
	random := rand.New(rand.NewPCG(uint64(seed), 2))
	shuffled := func() (order []handoff.Address) {
		for _, i := range random.Perm(len(set)) {
			order = append(order, set[i].Address)
		}
		return order
	}
	absentOrder := shuffled()
	if w.firstAbsent {
		absentOrder = set.Proposers(len(set))
	}
	absent, liars, crashing := pick(set, absentOrder, w.absent), pick(set, shuffled(), w.liars), pick(set, shuffled(), w.crashing)
	crashAt := random.IntN(300)

	c := cast{set, map[handoff.Address]validator{}}
	for _, m := range set {
		// Half have their state in 90 s, and one in twenty takes twice that.
		v := validator{readyAt: int(90 * math.Exp(0.42*random.NormFloat64())), lies: liars[m.Address]}
		switch {
		case absent[m.Address]:
			v.readyAt = never
		case v.lies:
			v.readyAt += 600
		case crashing[m.Address]:
			v.downFrom, v.downUntil = crashAt, crashAt+120
		}
		c.validators[m.Address] = v
	}
	return c
}

// pick takes validators in order, as near to a share of the power as it can without going over.
func pick(set handoff.Set, order []handoff.Address, share float64) handoff.AddressSet {
	picked, left := handoff.AddressSet{}, int64(share*float64(set.Total()))
	for _, address := range order {
		if m, _ := set.Find(address); !picked[address] && m.Power <= left {
			picked[address], left = true, left-m.Power
		}
	}
	return picked
}
