package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// The validators of the following specimen.
const (
	capped = iota
	second
	third
	absent
	optedOut
)

func TestATrueRecordOfFollowingPasses(t *testing.T) {
	s := copyOf(t, following)
	require.Empty(t, s.audit().Violations())
	// The hub's 600, 200, 150, 30 and 20, with none above a half.
	shares := s.handoff().NextSet.SharesOf(s.handoff().NextSet.Total)
	for i, want := range []float64{0.5, 0.25, 0.1875, 0.0375, 0.025} {
		require.InDelta(t, want, shares[verify.AddressOf(s.terms().Listings[i].PubKey)], 1e-8)
	}
	require.Len(t, lastWhole(s.main()).NextSet.Members, 3)

	s.forgetTheFork()
	require.False(t, s.fails("5.3"), "the seats had reached what was due")
}

func TestADoctoredFollowingFails(t *testing.T) { requireEachToFail(t, following, followingDoctorings) }

// terms are the specimen's own, and may be changed.
func (s *specimen) terms() *record.Following {
	terms := *s.manifest.Route[0].Follow
	terms.Listings, s.manifest.Route[0].Follow = slices.Clone(terms.Listings), &terms
	return &terms
}

func (s *specimen) forgetTheFork() { s.manifest.Faults = s.manifest.Faults[:len(s.manifest.Faults)-1] }

// move seats a last set in which one validator has given a share of all the power to another.
func (s *specimen) move(share float64, from, to int) {
	set, listings := lastWhole(s.main()).NextSet, s.terms().Listings
	change := func(validator int, by float64) record.Validator {
		key := listings[validator].PubKey
		return record.Validator{PubKey: key, Power: set.Power[verify.AddressOf(key)] + int64(by*float64(set.Total))}
	}
	handTo(s, must(set.With([]record.Validator{change(from, -share), change(to, share)})))
}

var followingDoctorings = []doctoring{
	{"a seat for one that has opted out", "5.6", "[new4] has a seat, and by the hub's record no opt-in", []string{"5.2"}, func(s *specimen) { s.move(0.001, second, optedOut) }},
	{"a seat for one that is not running", "5.6", "[new3] has a seat, and had given no sign", []string{"5.2"}, func(s *specimen) { s.move(0.001, second, absent) }},
	{"a step away from the hub's set", "5.6", "is no step towards the hub's set", []string{"5.2"}, func(s *specimen) { s.move(0.001, second, third) }},
	{"a step over the cap", "5.6", "is no step towards the hub's set", []string{"5.2"}, func(s *specimen) { s.move(0.001, third, capped) }},
	{"too long a step", "5.6", "2.00% of the power moved", []string{"5.2"}, func(s *specimen) { s.move(0.02, second, third) }},
	{"a seat taken from one that signs", "5.6", "of the power moved", []string{"5.2"}, func(s *specimen) {
		half, listings := s.handoff().NextSet.Total/2, s.terms().Listings
		handTo(s, must(verify.NewSet([]record.Validator{{PubKey: listings[capped].PubKey, Power: half}, {PubKey: listings[second].PubKey, Power: half}})))
	}},
	{"steps that come too soon", "5.6", "after the last step", []string{"5.2"}, func(s *specimen) { s.terms().Step = 5 * time.Second }},
	{"a tag that the hub never had", "5.6", "[new1] has a seat, and by the hub's record no opt-in", anything, func(s *specimen) { s.terms().Listings[second].Tag += "x" }},
	{"two validators with each other's power", "1.5", "the follow never committed", anything, func(s *specimen) {
		listings := s.terms().Listings
		listings[second].HubKey, listings[third].HubKey = listings[third].HubKey, listings[second].HubKey
	}},
	{"a cap that was not kept", "5.6", "[new0] has 50.0000% of the power, and is due 40.0000%", anything, func(s *specimen) { s.terms().PowerCap = 0.4 }},
	{"a delay that was not kept", "5.6", "waited for the delay", anything, func(s *specimen) { s.terms().Delay = time.Minute }},
	{"too few at the swap", "5.6", "too few for the plan", anything, func(s *specimen) { s.terms().MinOptedIn = 1.1 }},
	{"seats that never reach what is due", "5.3", "were not those that the hub's validators were due", anything, func(s *specimen) {
		s.forgetTheFork()
		s.terms().PowerCap = 0.49
	}},
	{"a fork that no fault asked for", "1.3", "two quorum-signed blocks", []string{"1.10", "2.4", "2.1"}, (*specimen).forgetTheFork},
	{"a fork that nobody reports", "5.7", "no courier had reported it", anything, func(s *specimen) {
		forged, _ := s.truth.HubForgery()
		s.branch(s.main(), forged.Block, s.truth.Last, forgery{})
	}},
}
