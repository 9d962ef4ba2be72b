package changeover_test

import (
	"maps"
	"slices"
	"strconv"
	"testing"

	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff/following"
	"example.org/changeover/internal/testing/knownbug"
	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/types"
)

// claim is a stranger's opt-in under a key on the provider that it does not hold. Staking asks for no proof of that.
func (f *followedChain) claim(stranger, key string) *followtypes.MsgProveOptIn {
	listing := f.listing(stranger, stranger)
	f.edit(stranger, key, listing.Tag())
	f.run(stranger)
	return f.recordProof(stranger, listing)
}

// outlastUnbonding keeps the client alive meanwhile.
func (f *followedChain) outlastUnbonding() {
	for range 3 {
		f.now = f.now.Add(unbonding / 3)
		f.header()
		f.blocks(10)
	}
}

func TestStrangersCannotClaimTheKeysOfAProviderThatHasLeftItsStaking(t *testing.T) {
	for name, deserved := range map[string]int64{"afterwards": 0, "with a coin each, beforehand": following.WholePower * 3 / 4 / 304} {
		t.Run(name, func(t *testing.T) {
			f := followingFounders(t)
			heirs := powers{"w": 1, "x": 1, "y": 1, "z": 1}
			if deserved > 0 {
				for key := range heirs {
					f.bonded[key] = 1
				}
				f.do(f.setProof())
				for key := range heirs {
					f.do(f.claim("thief/"+key, key))
					f.stop("thief/" + key)
				}
				f.blocks(followDelay)
			}
			f.staked, f.bonded = f.bonded.set().TotalVotingPower(), heirs
			f.do(f.setProof())
			for key := range heirs {
				_ = f.try(f.claim("thief/"+key, key))
			}
			f.steps(30)
			for key := range heirs {
				require.InDelta(t, deserved, f.seat("thief/"+key), 1)
			}
			require.Contains(t, f.status().Alarm, "are not those of its staking")

			f.staked, f.bonded = 0, powers{"hub/a": 1, "hub/b": 1, "hub/c": 1, "hub/d": 1}
			f.do(f.setProof())
			f.steps(25)
			f.requireSeats(powers{"a": 25, "b": 25, "c": 25, "d": 25})
			require.Empty(t, f.status().Alarm)
		})
	}
}

func TestAStrangerCannotClaimAKeyThatWasFreedSinceTheLastGoodSet(t *testing.T) {
	f := followingFounders(t)
	f.bonded = powers{"hub/b": 100, "hub/c": 100, "hub/f": 100, "hub/g": 100}
	f.do(f.setProof()) // which has too few who have opted in
	f.outlastUnbonding()
	_ = f.try(f.claim("thief", "hub/a"))
	f.steps(40)
	f.requireSeats(founded)

	f.do(f.setProof())
	f.optIn("b", "c", "f", "g") // the keys of the first two could have changed hands as well
	f.run("f", "g")
	f.steps(65)
	f.requireSeats(powers{"b": 25, "c": 25, "f": 25, "g": 25})
	require.NotContains(t, f.standings(), "thief")
}

func TestAStrangerKeepsNoClaimToAKeyThatChangedHandsWhileNoSetCounted(t *testing.T) {
	for name, wait := range map[string]func(*followedChain){
		"while none is proven": func(f *followedChain) { f.outlastUnbonding() },
		"while sets are refused": func(f *followedChain) {
			f.blocks(followDelay)
			bonded := f.bonded
			f.bonded = powers{"hub/f": 1, "hub/g": 1}
			for range 4 {
				f.now = f.now.Add(unbonding / 3)
				f.do(f.setProof())
				f.blocks(followDelay)
			}
			f.bonded = bonded
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := followingFounders(t)
			f.bonded["hub/h"] = 1
			f.do(f.setProof())
			f.do(f.claim("thief", "hub/h"))
			f.stop("thief")
			wait(f)

			f.bonded["hub/h"] = 200
			f.edit("h", "hub/h", "")
			f.do(f.setProof())
			f.run("thief")
			f.steps(40)
			require.InDelta(t, following.WholePower*3/4/301, f.seat("thief"), 1, "what its coin had in the last good set")

			for _, optIn := range f.followed()[0].OptIns {
				require.True(t, optIn.Outdated)
			}
			for _, optIn := range f.followed()[0].OptIns {
				if name := optIn.Listing.Name; name != "thief" { // which has no record left to prove
					f.do(f.recordProof(name, &optIn.Listing))
					require.ErrorIs(t, f.try(f.recordProof(name, &optIn.Listing)), followtypes.ErrNothingNew)
				}
			}
			f.steps(40)
			f.requireSeats(founded)
			require.Len(t, f.standings(), len(founders))
			require.Empty(t, f.status().Alarm)
		})
	}
}

func TestOptInsNeedNoNewProofWhileSetsKeepCounting(t *testing.T) {
	f := followingFounders(t)
	for range 6 {
		f.now = f.now.Add(unbonding / 3)
		f.do(f.setProof())
		first := f.followed()[0].OptIns[0]
		require.ErrorIs(t, f.try(f.recordProof(first.Listing.Name, &first.Listing)), followtypes.ErrNothingNew)
		f.blocks(followDelay)
		require.Empty(t, f.status().Alarm)
	}
	f.requireSeats(founded)
}

func TestStrangersCannotReviveARefusedSetWhoseKeysHaveBeenFreed(t *testing.T) {
	f := followingFounders(t)
	f.bonded = powers{"w": 1, "x": 1, "y": 1, "z": 1}
	f.do(f.setProof())
	f.outlastUnbonding()
	for key := range f.bonded {
		_ = f.try(f.claim("thief/"+key, key))
	}
	f.steps(15)
	f.requireSeats(founded)
}

func TestAClaimNeedsABondedValidatorWithTheSameTypeOfKey(t *testing.T) {
	f := planToFollow(t)
	listing := f.listing("thief", "thief")
	for name, change := range map[string]func(*stakingtypes.Validator){
		"no stake":     func(v *stakingtypes.Validator) { v.Status = stakingtypes.Unbonded },
		"another type": func(v *stakingtypes.Validator) { v.ConsensusPubkey.TypeUrl = "/cosmos.crypto.secp256k1eth.PubKey" },
	} {
		f.edit("thief", "hub/a", listing.Tag(), change)
		require.ErrorIs(t, f.try(f.recordProof("thief", listing)), followtypes.ErrNotMember, name)
	}
}

func TestASetComesWithTheStakedPowerOfItsOwnHeader(t *testing.T) {
	f := followingFounders(t)
	earlier := f.setProof()
	f.staked = 1111 // a few more are bonded than sign
	for name, spoil := range map[string]func(*followtypes.MsgProveSet){
		"no proof":       func(m *followtypes.MsgProveSet) { m.StakedPower, m.Proof = nil, nil },
		"another power":  func(m *followtypes.MsgProveSet) { m.StakedPower = earlier.StakedPower },
		"an earlier one": func(m *followtypes.MsgProveSet) { m.StakedPower, m.Proof = earlier.StakedPower, earlier.Proof },
	} {
		msg := f.setProof()
		spoil(msg)
		require.ErrorIs(t, f.try(msg), followtypes.ErrFalseProof, name)
	}
	for staked, counts := range map[int64]bool{999: false, 1000: true, 1111: true, 1112: false} {
		f.staked = staked
		msg := f.setProof()
		f.do(msg)
		f.blocks(followDelay)
		require.Equal(t, counts, f.followed()[0].Provider.Set.Height == msg.Height, staked)
	}
}

func TestAStrangersClientOfTheSameNameProvesNothing(t *testing.T) {
	f := followingFounders(t)
	twin := f.connectFollowed(f.id, powers{"a": 1, "b": 1, "c": 1, "d": 1})
	listing := twin.listing("a", "thief")
	set, optIn := twin.setProof(), twin.tagged("a", listing)
	require.ErrorIs(t, f.try(set), followtypes.ErrNotFollowed)
	require.ErrorIs(t, f.try(optIn), followtypes.ErrNotFollowed)
	set.ClientId, set.Height, optIn.ClientId, optIn.Height = f.clientID, f.header(), f.clientID, f.header()
	require.ErrorIs(t, f.try(set), followtypes.ErrFalseProof)
	require.ErrorIs(t, f.try(optIn), followtypes.ErrFalseProof)
}

func TestAnOperatorWithTwoKeysGainsNoMoreByARemovalThanWithOne(t *testing.T) {
	five := powers{"a": 1, "b": 1, "c": 1, "d": 1, "e": 1}
	f := newChain(t, oldSet).connectFollowed("meridian-1", five)
	terms := f.terms()
	terms.PowerCap.Denominator = 5
	f.plan(terms)
	f.optIn(founders...)
	f.run(founders...)
	f.until(types.PhaseSwitched)
	f.do(f.tagged("a", f.listing("a", "a2")))
	f.run("a2")
	f.steps(15)
	require.Positive(t, f.seat("a")*f.seat("a2"))
	for f.stop("e"); f.seat("e") > 0; {
		f.block()
	}
	require.EqualValues(t, following.WholePower/4, f.seat("a")+f.seat("a2"))
}

// The list's powers add up to the provider's stake, as they do if they were copied from it.
func TestStrangersCannotClaimKeysThatHaveMorePowerThanTheirStake(t *testing.T) {
	for name, beforehand := range map[string]bool{"afterwards": false, "with a coin each, beforehand": true} {
		t.Run(name, func(t *testing.T) {
			f := followingFounders(t)
			heirs := powers{"w": 250, "x": 250, "y": 250, "z": 250}
			for key := range heirs {
				f.bonded[key], f.stakes["thief/"+key] = 1, 1
			}
			if beforehand {
				f.do(f.setProof())
				for key := range heirs {
					f.do(f.claim("thief/"+key, key))
				}
				f.blocks(followDelay)
			}
			f.staked, f.bonded = f.bonded.set().TotalVotingPower(), heirs
			f.do(f.setProof())
			for key := range heirs {
				if err := f.try(f.claim("thief/"+key, key)); !beforehand {
					require.ErrorContains(t, err, "has a stake of 1")
				}
			}
			f.steps(40)
			for key := range heirs {
				require.Less(t, f.seat("thief/"+key), int64(following.WholePower/400), "which is more than a coin is due")
			}
			require.Contains(t, f.status().Alarm, "still counts")
		})
	}
}

func TestAnOptInComesWithItsOwnOperatorsStake(t *testing.T) {
	f := planToFollow(t)
	for name, spoil := range map[string]func(*followtypes.MsgProveOptIn){
		"no proof":      func(m *followtypes.MsgProveOptIn) { m.Stake, m.StakeProof = nil, nil },
		"another power": func(m *followtypes.MsgProveOptIn) { m.Stake = []byte{8, 127} },
		"another's": func(m *followtypes.MsgProveOptIn) {
			m.Stake, m.StakeProof = f.proven(stakingtypes.GetLastValidatorPowerKey(operator("a")), m.Height)
		},
	} {
		msg := f.tagged("b", f.listing("b", "b"))
		spoil(msg)
		require.ErrorIs(t, f.try(msg), followtypes.ErrFalseProof, name)
	}
}

// proveOutdated does as a courier would.
func (f *followedChain) proveOutdated() (names []string) {
	f.Helper()
	for _, optIn := range f.followed()[0].OptIns {
		if optIn.Outdated {
			names = append(names, optIn.Listing.Name)
			f.do(f.recordProof(optIn.Listing.Name, &optIn.Listing))
		}
	}
	return names
}

func TestAValidatorThatOutgrowsItsProvenStakeKeepsItsPlaceWhileThatIsProvenAgain(t *testing.T) {
	f := followingFounders(t)
	f.bonded["hub/d"], f.bonded["hub/e"] = 100, 55
	f.do(f.setProof())
	f.blocks(followDelay / 2)
	require.Equal(t, []string{"d"}, f.proveOutdated())
	for range followDelay + 1 {
		f.block()
		require.Equal(t, followtypes.StandingSeated, f.standings()["d"])
		require.Empty(t, f.status().Alarm)
	}
	f.steps(15)
	f.requireSeats(powers{"a": 25, "b": 21, "c": 21, "d": 21, "e": 11})
}

func TestAnOperatorCannotKeepASetWaitingByProvingItselfOverAndOver(t *testing.T) {
	f := followingFounders(t)
	f.bonded["hub/d"] = 100
	set := f.setProof()
	f.do(set)
	for i := range 2*followDelay + 1 {
		f.do(f.tagged("d", f.listing("d", "d", func(l *types.Listing) { l.Name = strconv.Itoa(i) })))
		f.block()
	}
	require.Equal(t, set.Height, f.followed()[0].Provider.Set.Height)
}

func TestAClientThatChecksProofsByOtherRulesProvesNothing(t *testing.T) {
	loosen := func(client *ibctm.ClientState) { client.ProofSpecs[0].InnerSpec.MaxPrefixLength = 1 << 20 }
	const reason = "does not check proofs as the SDK's stores need"

	f := newChain(t, oldSet).connectFollowed("meridian-1", hubSet)
	f.changeClient(loosen)
	require.ErrorContains(t, f.try(plan(t, f.terms(), types.Rules{})), reason)

	f = followingFounders(t)
	f.changeClient(loosen)
	require.ErrorContains(t, f.try(f.setProof()), reason)
	f.block()
	require.Contains(t, f.status().Alarm, reason)

	h := newChain(t, oldSet).connectProvider()
	connection, _ := h.app.IBCKeeper.ConnectionKeeper.GetConnection(h.state(), terms("0").ConnectionId)
	(&followedChain{chain: h.chain, clientID: connection.ClientId}).changeClient(loosen)
	require.ErrorContains(t, h.try(plan(t, terms("0"), types.Rules{})), reason)
}

// The delegation is gone by the time that a courier could prove it.
func TestABriefDelegationUnseatsNobody(t *testing.T) {
	f := followingFounders(t)
	f.bonded["hub/d"] = 100
	f.do(f.setProof())
	f.bonded["hub/d"] = 50
	f.block()
	require.Equal(t, []string{"d"}, f.proveOutdated())
	f.steps(30)
	f.requireSeats(powers{"a": 25, "b": 24, "c": 24, "d": 13, "e": 12})
	require.EqualValues(t, 805, f.followed()[0].SeatedPower)
}

func TestNoStepIsTakenTowardsTheLastSetWhileTheNextWaitsForARenewal(t *testing.T) {
	f := followingFounders(t)
	f.bonded["hub/b"] = 10
	f.do(f.setProof())
	f.blocks(followDelay)
	f.bonded["hub/b"], f.bonded["hub/d"] = 100, 100
	f.do(f.setProof())
	f.blocks(followDelay - 1)
	require.Equal(t, []string{"d"}, f.proveOutdated())
	before := f.seat("b")
	f.blocks(followDelay - 1)
	require.Equal(t, before, f.seat("b"))
	f.blocks(2)
	require.NotEqual(t, before, f.seat("b"), "the step that was due is taken at once")
}

func TestStrangersWhoBackOnlyTheSmallKeysOfAListTakeNoSeat(t *testing.T) {
	f := followingFounders(t)
	small := []string{"w", "x", "y", "z"}
	f.staked, f.bonded = 1004, powers{"large": 1000, "w": 1, "x": 1, "y": 1, "z": 1}
	f.do(f.setProof())
	for _, key := range small {
		f.do(f.claim("thief/"+key, key))
	}
	f.steps(40)
	f.requireSeats(founded)
	require.Contains(t, f.status().Alarm, "still counts")
}

func TestCandidatesWhoArriveOneByOnePutTheSwapOffForTenPatiencesAtMost(t *testing.T) {
	const patience, latecomers = 30, 15
	hub := maps.Clone(hubSet)
	for i := range latecomers {
		hub[strconv.Itoa(i)] = 1
	}
	f := newChain(t, oldSet).connectFollowed("meridian-1", hub)
	f.plan(f.terms())
	f.optIn(slices.Sorted(maps.Keys(hub))...)
	f.run(founders...)
	f.blocks(followDelay)
	for i := range 10*patience + 15 {
		if i%(patience-5) == 0 {
			f.run(strconv.Itoa(i / (patience - 5)))
		}
		f.block()
	}
	require.Equal(t, types.PhaseSwitched, f.phase())
}

// To the chain, a heartbeat that every proposer leaves out is one that was never sent.
func TestProposersCannotChooseAmongTheCandidatesAtTheSwap(t *testing.T) {
	if knownbug.Open(t, "K4-19", "it runs, and has no seat") {
		return
	}
	f := planToFollow(t)
	f.optIn("a", "b", "c", "d", "e", "f") // the last never starts, so the swap waits out its patience
	f.run(founders...)
	f.blocks(followDelay)
	delete(f.beating, "e") // proposers leave its heartbeats out
	f.until(types.PhaseSwitched)
	require.Positive(t, f.seat("e"), "it runs, and has no seat")
}
