package changeover_test

import (
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"

	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/types"
)

func TestAHaltedProviderLeavesItsLastSetLessTheAbsent(t *testing.T) {
	f := followingFounders(t)
	f.now = f.now.Add(24 * time.Hour)
	f.block()
	require.Contains(t, f.status().Alarm, "has halted, or no courier")
	f.do(f.setProof())
	f.blocks(followDelay)
	require.Empty(t, f.status().Alarm)

	f.now = f.now.Add(unbonding)
	f.block()
	require.Contains(t, f.status().Alarm, "Expired")
	f.requireSeats(founded)
	f.stop("e")
	f.blocks(2 * followStep)
	f.requireSeats(powers{"a": 25, "b": 25, "c": 25, "d": 25})
}

func TestNoSwapIsMadeToAProviderThatIsCutOff(t *testing.T) {
	f := planToFollow(t)
	f.optIn(founders...)
	f.run(founders...)
	f.until(types.PhaseArmed)
	f.changeClient(func(client *ibctm.ClientState) { client.FrozenHeight = ibctm.FrozenHeight })
	f.blocks(40)
	f.requireActive(oldSet)
	require.Contains(t, f.status().Gate.Reason, "Frozen")
}

func TestAForkThatIsReportedInTimeLeavesNoTrace(t *testing.T) {
	f := followingFounders(t)
	honest := f.bonded
	f.bonded = powers{"hub/a": 1, "hub/b": 1, "hub/c": 1, "hub/thief": 1000}
	forgedSet, forgedOptIn := f.setProof(), f.tagged("thief", f.listing("thief", "thief"))
	f.do(forgedSet)
	f.do(forgedOptIn)
	f.do(f.tagged("a", f.listing("a", "old4")))
	f.optOut("b")
	f.run("thief", "old4")
	f.blocks(followDelay - 1)
	f.changeClient(func(client *ibctm.ClientState) { client.FrozenHeight = ibctm.FrozenHeight })
	f.block()
	require.Contains(t, f.status().Alarm, "Frozen")
	require.Equal(t, 1, f.countEvents("changeover.follow.v1.EventProofsDiscarded"))
	require.False(t, f.validatorStatus("thief").Awaited)
	require.ErrorIs(t, f.try(forgedSet), followtypes.ErrCutOff)

	// A client that governance recovers still has the forged headers.
	f.changeClient(func(client *ibctm.ClientState) { client.FrozenHeight = clienttypes.ZeroHeight() })
	require.ErrorIs(t, f.try(forgedSet), followtypes.ErrCutOff)
	f.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old4", oldSet["old4"], 2, f.now) // which must not bar the operator that it was foisted on
	f.block()
	require.ErrorIs(t, f.try(forgedSet), followtypes.ErrStaleProof)
	require.ErrorIs(t, f.try(forgedOptIn), followtypes.ErrStaleProof)
	f.bonded = honest
	f.block()
	f.do(f.setProof())
	f.steps(15)
	f.requireSeats(founded)
	require.Empty(t, f.status().Alarm)
}

func TestAProviderWithAnotherChainIDTakesANewPlan(t *testing.T) {
	f := followingFounders(t)
	f.id = "meridian-2"
	f.changeClient(func(client *ibctm.ClientState) { client.ChainId = f.id })
	require.ErrorIs(t, f.try(f.setProof()), followtypes.ErrCutOff)
	f.steps(3)
	require.Contains(t, f.status().Alarm, "is a client of meridian-2")
	f.requireSeats(founded)

	f.plan(f.terms())
	f.optIn("a", "b", "c", "d") // with the keys that they have
	f.until(types.PhaseSwitched)
	f.requireSeats(powers{"a": 25, "b": 25, "c": 25, "d": 25})
	require.Empty(t, f.status().Alarm)
}

func TestAProviderThatChangesHandsIsFollowedOnceEnoughHaveOptedIn(t *testing.T) {
	f := followingFounders(t)
	f.bonded = powers{"hub/a": 1, "hub/x": 1, "hub/y": 1, "hub/z": 1}
	f.do(f.setProof())
	f.optIn("x")
	f.run("x", "y", "z")
	f.steps(20)
	require.Contains(t, f.status().Alarm, "fewer than 4 of the present validators")
	f.requireSeats(founded)
	require.Len(t, f.standings(), 6, "no entry has lapsed")

	f.optIn("y", "z")
	f.steps(10)
	require.Len(t, f.standings(), 4)
	require.Empty(t, f.status().Alarm)
	f.steps(73)
	require.Positive(t, f.seat("b"))
	f.steps(1)
	f.requireSeats(powers{"a": 25, "x": 25, "y": 25, "z": 25})
}

// A forged header can prove an upgrade of the client, after which every true header in it has expired.
func TestAForgerWhoShortensTheTrustingPeriodSeatsNobody(t *testing.T) {
	shorten := func(client *ibctm.ClientState) { client.TrustingPeriod = time.Hour }
	for name, first := range map[string]bool{"before its proofs": true, "after them": false} {
		t.Run(name, func(t *testing.T) {
			f := followingFounders(t)
			honest := f.bonded
			f.bonded = powers{"hub/a": 1, "hub/b": 1, "hub/c": 1, "hub/thief": 1000}
			if first {
				f.changeClient(shorten)
				require.ErrorIs(t, f.try(f.setProof()), followtypes.ErrCutOff)
			} else {
				f.do(f.setProof())
				f.optIn("thief")
				f.changeClient(shorten)
			}
			f.run("thief")
			f.steps(30)
			f.requireSeats(founded)
			require.Contains(t, f.status().Alarm, "trusting period")

			f.changeClient(func(client *ibctm.ClientState) { client.FrozenHeight = ibctm.FrozenHeight })
			f.block()
			f.changeClient(func(client *ibctm.ClientState) { client.FrozenHeight = clienttypes.ZeroHeight() }) // as only governance can
			f.blocks(2)
			f.bonded = honest
			f.do(f.setProof())
			f.blocks(followDelay)
			require.Empty(t, f.status().Alarm)
		})
	}
}

func TestAPlanIsRefusedIfItsClientForgetsHeadersWithinTheDelay(t *testing.T) {
	f := newChain(t, oldSet).connectFollowed("meridian-1", hubSet)
	f.changeClient(func(client *ibctm.ClientState) { client.TrustingPeriod = followDelay * time.Second })
	require.ErrorContains(t, f.try(plan(t, f.terms(), types.Rules{})), "trusting period")
}

func TestAForkThatIsReportedLateMovesNoMoreSeats(t *testing.T) {
	f := followingFounders(t)
	honest := f.bonded
	f.bonded = powers{"hub/a": 100, "hub/b": 100, "hub/c": 100, "hub/d": 50, "hub/e": 50, "hub/thief": 1000}
	f.do(f.setProof())
	f.optIn("thief")
	f.run("thief")
	f.blocks(followDelay + followStep)
	taken := f.seat("thief")
	require.Positive(t, taken)
	for _, frozen := range []clienttypes.Height{ibctm.FrozenHeight, clienttypes.ZeroHeight()} {
		f.changeClient(func(client *ibctm.ClientState) { client.FrozenHeight = frozen })
		f.steps(10)
		require.Equal(t, taken, f.seat("thief"))
	}

	f.bonded = honest
	f.do(f.setProof())
	f.steps(15)
	f.requireSeats(founded)
}

// ibc-go recovers a client only with one that is higher.
func TestAfterAForgeryAtAHugeHeightAPlanNamesAnotherClient(t *testing.T) {
	f := followingFounders(t)
	f.changeClient(func(client *ibctm.ClientState) {
		client.LatestHeight.RevisionHeight, client.FrozenHeight = 1<<62, ibctm.FrozenHeight
	})
	f.block()
	next := f.connectFollowed(f.id, hubSet)
	require.ErrorContains(t, f.try(clienttypes.NewMsgRecoverClient(governance, f.clientID, next.clientID)), "height")
	next.plan(next.terms())
	next.optIn(founders...)
	next.until(types.PhaseSwitched)
	next.requireSeats(founded)
	require.Empty(t, next.status().Alarm)
}
