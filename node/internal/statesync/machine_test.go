package statesync

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/statesync/join"
)

var (
	errSome    = errors.New("some reason")
	errNothing = fmt.Errorf("fetch the state: %w", join.ErrNothingOffered)
)

func TestMachine(t *testing.T) {
	tidy := func(s step) step { return s.after(forgetMismatch, undoSkip) }
	for name, c := range map[string]struct {
		at      stage
		facts   facts
		failure error
		want    step
	}{
		"a sound state":                      {inspecting, facts{height: 9}, nil, tidy(to(following))},
		"a mismatch that was rolled back":    {inspecting, facts{height: 9, hadMismatch: true}, nil, tidy(to(following))},
		"a mismatch":                         {inspecting, facts{height: 9, mismatch: errSome}, nil, to(repairing, retractBlock, awaitOffer, quarantine)},
		"a mismatch that no state would end": {inspecting, facts{height: 9, mismatch: errSome, noRefetch: errSome}, nil, to(stopped, retractBlock)},
		"a mismatch is kept in quarantine":   {repairing, facts{quarantined: true, hadMismatch: true}, nil, to(joining, undoSkip, fetchState)},
		"a state that the binary refuses":    {inspecting, facts{height: 9, refusal: errSome}, nil, to(repairing, awaitOffer, quarantine)},
		"the same, with no other to be had":  {inspecting, facts{height: 9, refusal: errSome, noRefetch: errSome}, nil, to(stopped)},
		"no state":                           {inspecting, facts{}, nil, tidy(to(joining, fetchState))},
		"a new chain":                        {inspecting, facts{noTrust: errSome}, nil, tidy(to(following, startFromGenesis, forgetMismatch))},
		"state sync with nothing to trust":   {inspecting, facts{noTrust: errSome, syncIsOn: true}, nil, tidy(to(stopped))},
		"the same, with a state set aside": {
			inspecting, facts{noTrust: errSome, syncIsOn: true, quarantined: true, givenUpAt: 9}, nil, to(following, undoSkip, takeBack, undoSkip, forgetMismatch),
		},
		"left behind":                      {inspecting, facts{height: 9, wanted: byAnyMeans}, nil, tidy(to(skipping, fetchNewer))},
		"far behind":                       {inspecting, facts{height: 9, chunked: true, wanted: byChangesets}, nil, tidy(to(skipping, fetchChangesets))},
		"far behind on IAVL":               {inspecting, facts{height: 9, missedMany: true, wanted: byChangesets}, nil, tidy(to(following))},
		"restarted for block sync":         {inspecting, facts{height: 9, chunked: true, wanted: byBlockSync}, nil, tidy(to(following))},
		"long stopped":                     {inspecting, facts{height: 9, chunked: true, missedMany: true}, nil, tidy(to(scouting, scout))},
		"worth skipping":                   {scouting, facts{height: 9}, nil, to(skipping, fetchChangesets)},
		"not worth skipping":               {scouting, facts{height: 9}, errSome, to(following)},
		"skipped":                          {skipping, facts{height: 9}, nil, to(following, giveUp, install, forgetMismatch)},
		"a skip fails":                     {skipping, facts{height: 9}, errSome, to(following, noteFailedSkip, undoSkip)},
		"a skip fails in a snapshot":       {skipping, facts{quarantined: true, givenUpAt: 9}, errSome, to(following, takeBack, undoSkip, forgetMismatch)},
		"the same, with no way back":       {skipping, facts{quarantined: true}, errNothing, to(joining, fetchState)},
		"joined":                           {joining, facts{quarantined: true}, nil, to(following, install, forgetMismatch)},
		"a join fails":                     {joining, facts{quarantined: true}, errSome, to(stopped)},
		"nothing for a new node":           {joining, facts{quarantined: true}, errNothing, to(following, startFromGenesis, forgetMismatch)},
		"nothing for one that had a state": {joining, facts{quarantined: true, hasFollowed: true}, errNothing, to(following, awaitFollower, startFromGenesis, forgetMismatch)},
		"nothing, and it cannot replay":    {joining, facts{quarantined: true, noReplay: errSome}, errNothing, to(stopped)},
	} {
		got := c.at.advance(c.facts, c.failure)
		require.Equal(t, c.want, got.because(nil), name)
	}
}

// everyFacts gives each combination of the facts that the machine reads, possible or not.
func everyFacts(yield func(facts) bool) {
	for bits := range 1 << 12 {
		has := func(bit int) bool { return bits>>bit&1 == 1 }
		number, reason := func(bit int) int64 { return int64(bits >> bit & 1) }, func(bit int) error { return map[bool]error{true: errSome}[has(bit)] }
		for _, wanted := range []means{"", byBlockSync, byChangesets, byAnyMeans} {
			if !yield(facts{
				height: number(0), quarantined: has(1), givenUpAt: number(2), hasFollowed: has(3), chunked: has(4), missedMany: has(5), syncIsOn: has(6),
				mismatch: reason(7), noRefetch: reason(8), noTrust: reason(9), noReplay: reason(10), refusal: reason(11), wanted: wanted,
			}) {
				return
			}
		}
	}
}

func TestNoStepBreaksAnInvariant(t *testing.T) {
	for f := range everyFacts {
		for at := inspecting; at < following; at++ {
			for _, failure := range []error{nil, errSome, errNothing} {
				got := at.advance(f, failure)
				place := func(e effect) int { return slices.Index(got.effects, e) }
				does := func(e effect) bool { return place(e) >= 0 }
				searches := slices.IndexFunc(got.effects, effect.isSearch)
				for rule, holds := range map[string]bool{
					"only a search that has succeeded is installed": !does(install) || failure == nil && (at == skipping || at == joining),
					"sound data is given up only for such a state":  !does(giveUp) || place(install) > place(giveUp),
					"a wrong state stays until another is on offer": !does(quarantine) || does(awaitOffer) && place(awaitOffer) < place(quarantine) && f.noRefetch == nil,
					"a wrong state is never followed or forgotten":  at != inspecting || f.mismatch == nil || f.quarantined || !does(forgetMismatch) && (got.next == repairing || got.next == stopped),
					"genesis is the last resort":                    !does(startFromGenesis) || f.givenUpAt == 0 && f.noReplay == nil,
					"a search is last, and has a stage to hear it":  searches < 0 || searches == len(got.effects)-1 && got.next > repairing && got.next < following,
					"the machine only goes forward":                 got.next > at || at == repairing && got.next == repairing,
					"a node that stops says why":                    got.next != stopped || got.why != nil,
				} {
					if !holds {
						t.Fatalf("%s: stage %d, %+v and %v give %+v", rule, at, f, failure, got)
					}
				}
			}
		}
	}
}

func TestOnlyANodeThatCouldReplayTheChainRunsOutOfPatience(t *testing.T) {
	for f, want := range map[facts]time.Duration{
		{}: genesisPatience, {hasStore: true}: storePatience, {hasStore: true, mustJoin: true}: 0, {hadMismatch: true}: 0, {noReplay: errSome}: 0,
	} {
		require.Equal(t, want, f.patience(), "%+v", f)
	}
}
