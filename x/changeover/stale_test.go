package changeover_test

import (
	"bytes"
	"encoding/json"
	"maps"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/x/changeover/types"
)

// draft is a plan as the tools write it now, for a vote that ends later.
func (c *chain) draft(terms types.Terms) *types.MsgPlan {
	var history types.QueryHistoryResponse
	c.query("/changeover.v1.Query/History", &types.QueryHistoryRequest{}, &history)
	msg := plan(c, terms, types.Rules{})
	msg.Basis = history.Basis
	return msg
}

func (p powers) and(name string) powers {
	next := maps.Clone(p)
	next[name] = 1
	return next
}

func TestAPlanIsStaleOnceAnotherHasTakenEffect(t *testing.T) {
	c := newChain(t, oldSet)
	onStaking := c.draft(paidList(listedSet.and("bad")))
	c.do(onStaking)
	c.complete(listedSet.and("bad"))

	onlyAdds, toStaking := c.draft(paidList(listedSet.and("bad").and("new"))), c.draft(&types.StakingTerms{})
	c.do(c.draft(paidList(listedSet)))
	require.ErrorIs(t, c.try(onlyAdds), types.ErrPlanUnderWay)
	c.complete(listedSet)
	for _, late := range []*types.MsgPlan{onStaking, onlyAdds, toStaking} {
		require.ErrorIs(t, c.try(late), types.ErrStale)
	}
	c.enact(onlyAdds)
	require.EqualValues(t, 2, c.status().Changeover.Id)
	c.requireActive(listedSet)

	c.enact(c.draft(paidList(listedSet.and("new"))))
	c.complete(listedSet.and("new"))
}

func TestAPlanIsNotMadeStaleByValidatorsAndUndoesNothingOfTheirs(t *testing.T) {
	set := listedSet.and("listed5").and("listed6").and("listed7").and("listed8").and("listed9").and("cheat")
	c := onAList(t, set)
	amendment := c.draft(paidList(set.and("new")))

	c.rotateListed("listed1", "listed1", "rotated")
	c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "cheat", 1, c.height, c.now)
	c.blocks(3)
	c.do(plan(t, &types.StakingTerms{}, types.Rules{}))
	c.do(&types.MsgCancel{Authority: governance}) // which leaves the list as it was
	c.do(listRotation("listed2", "listed2", "waiting"))
	c = c.reborn(c.height + 1)
	c.blocks(2)

	c.do(amendment)
	want := set.and("new").replacing("listed1", "rotated")
	delete(want, "cheat")
	c.complete(want)
	c.beating["waiting"] = true
	c.blocks(6)
	c.requireActive(want.replacing("listed2", "waiting"))
}

func TestAPlanIsStaleOnceAnEditedExportHasChangedTheList(t *testing.T) {
	c := onAList(t, listedSet)
	amendment := c.draft(paidList(listedSet.and("new")))
	sections := must(c.app.Modules.ExportGenesis(c.state(), c.app.Codec))
	sections[types.ModuleName] = bytes.ReplaceAll(sections[types.ModuleName], []byte(account("listed1").String()), []byte(account("user").String()))
	next := startChain(t, must(json.Marshal(sections)), c.state().ConsensusParams(), c.height+1, c.now)
	next.block()
	require.ErrorIs(t, next.try(amendment), types.ErrStale)
}

func TestACancellationOrAReplacementTouchesOnlyThePlanThatItNames(t *testing.T) {
	c := newChain(t, oldSet)
	c.do(c.draft(paidList(newSet)))
	c.block()
	replacing := func(id uint64, terms types.Terms) *types.MsgPlan {
		msg := c.draft(terms)
		msg.Replaces = id
		return msg
	}
	cancel, rival := &types.MsgCancel{Authority: governance, PlanId: 1}, replacing(1, &types.StakingTerms{})

	unusable := paidList(listedSet)
	unusable.Validators[1].PubKey = types.PublicKey{Secp256K1: accountKey("x").PubKey().Bytes()}
	require.Error(t, c.try(replacing(1, unusable)))
	require.True(t, c.phase().Pending(), "a replacement that fails cancels nothing")

	c.enact(replacing(1, paidList(listedSet)))
	require.Len(t, c.eventsWith("PHASE_CANCELLED"), 1)
	require.ErrorIs(t, c.try(cancel), types.ErrStale)
	require.ErrorIs(t, c.try(rival), types.ErrStale)

	c.do(&types.MsgCancel{Authority: governance, PlanId: 2})
	require.ErrorIs(t, c.try(replacing(2, paidList(listedSet))), types.ErrNothingPending)
}

func (c *chain) eventsWith(value string) (found []abci.Event) {
	for _, event := range c.events {
		for _, attribute := range event.Attributes {
			if attribute.Value == value || attribute.Value == `"`+value+`"` {
				found = append(found, event)
				break
			}
		}
	}
	return found
}

func TestAPlanRaisesTheEvidenceAgeAndNoOtherParameter(t *testing.T) {
	const short = 48 * time.Hour
	for name, test := range map[string]struct {
		meanwhile, want time.Duration
		refusal         error
	}{
		"no vote has changed it":     {short, unbonding, nil},
		"a vote has raised it":       {2 * unbonding, 2 * unbonding, nil},
		"a vote has made it shorter": {time.Hour, time.Hour, types.ErrStale},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, oldSet)
			msg := c.draft(paidList(listedSet))
			msg.RaiseEvidenceAgeFrom = new(short)

			params := c.state().ConsensusParams()
			params.Block.MaxGas, params.Evidence.MaxAgeNumBlocks, params.Evidence.MaxAgeDuration = 77_000_000, 123_456, test.meanwhile
			require.NoError(t, c.app.StoreConsensusParams(c.state(), params))
			require.ErrorIs(t, c.try(msg), test.refusal)
			params.Evidence = &cmtproto.EvidenceParams{MaxAgeNumBlocks: 123_456, MaxAgeDuration: test.want, MaxBytes: params.Evidence.MaxBytes}
			require.Equal(t, params, c.state().ConsensusParams())
		})
	}
}

func TestAPlanWithNoBasisSeatsNobodyWhoWasDroppedDuringItsVote(t *testing.T) {
	if knownbug.Open(t, "U6", "the dropped validator signs again") {
		return
	}
	c := onAList(t, listedSet.and("bad"))
	onlyAdds := c.draft(paidList(listedSet.and("bad").and("new")))
	onlyAdds.Basis = nil // as 0.3.0 drafts it
	c.do(c.draft(paidList(listedSet)))
	c.complete(listedSet)

	c.enact(onlyAdds)
	c.startBeating(listedSet.and("bad").and("new"))
	c.blocks(30)
	require.False(t, c.sets[c.height].HasAddress(consAddress("bad")), "the dropped validator signs again")
}

func TestNoMemberFailsAPlanByRotatingToItsNewcomersKey(t *testing.T) {
	if knownbug.Open(t, "U32", "one member has undone the vote") {
		return
	}
	c := onAList(t, listedSet)
	amendment := c.draft(paidList(listedSet.replacing("listed2", "new")))
	c.rotateListed("listed1", "listed1", "new")

	refusal := c.try(amendment)
	c.startBeating(listedSet.replacing("listed1", "new"))
	c.blocks(30)
	require.False(t, c.sets[c.height].HasAddress(consAddress("listed2")), "one member has undone the vote: %v", refusal)
}
