package changeover_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/testing/knownbug"
	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/payroll"
	"example.org/changeover/x/changeover/types"
)

// consented signs a message for a validator, with any key. Each consent is a little later than the last.
func consented[M types.Consented](c *chain, validator, key string, msg M) M {
	c.now = c.now.Add(time.Millisecond)
	consent := msg.Consenting()
	consent.Validator, consent.Time = consAddress(validator).String(), c.now
	consent.Signature = must(consensusKey(key).Sign(msg.Text(chainID)))
	return msg
}

func (c *chain) newPayee(validator, from, to string) *types.MsgEditValidator {
	return consented(c, validator, validator, &types.MsgEditValidator{Sender: account(from).String(), Payee: account(to).String()})
}

func (c *chain) newName(validator, name string) *types.MsgEditValidator {
	return consented(c, validator, validator, &types.MsgEditValidator{Sender: account(validator).String(), Name: name})
}

func (c *chain) resignation(validator string) *types.MsgResign {
	return consented(c, validator, validator, &types.MsgResign{Sender: account(validator).String()})
}

func (p powers) without(names ...string) powers {
	next := maps.Clone(p)
	maps.DeleteFunc(next, func(name string, _ int64) bool { return slices.Contains(names, name) })
	return next
}

// paidTo adds up the events that an indexer would find by a payee.
func (c *chain) paidTo(payee string) (total int64) {
	for _, event := range c.events {
		if event.Type == payroll.EventPaid && event.Attributes[0] == (abci.EventAttribute{Key: "payee", Value: account(payee).String(), Index: true}) {
			total += must(sdk.ParseCoinsNormalized(event.Attributes[2].Value)).AmountOf(larkspur.Denom).Int64()
		}
	}
	return total
}

func TestAListedValidatorChangesItsNameDetailsAndPayee(t *testing.T) {
	set := listedSet.replacing("listed1", "user")
	c := onAList(t, set)
	details := types.Details{Identity: "0123456789ABCDEF", Website: "https://alder.example", SecurityContact: "ops@alder.example", Details: "Since 2019"}
	c.send(consented(c, "user", "user", &types.MsgEditValidator{Sender: account("user").String(), Name: "Alder", Details: &details}))
	keep := stakingtypes.DoNotModifyDesc
	edit := &types.MsgEditValidator{Sender: account("user").String(), Payee: account("cold").String(), Details: &types.Details{Identity: keep, SecurityContact: keep, Details: keep}}
	c.send(consented(c, "user", "user", edit))
	details.Website = ""

	for range 2 {
		signer, before, cold := c.signer("user"), c.balance(account("user")), c.balance(account("cold"))
		require.Equal(t, []any{"Alder", account("cold").String(), details}, []any{signer.Name, signer.Payee, signer.Details})
		c.blocks(3)
		require.Equal(t, before, c.balance(account("user")))
		require.Greater(t, c.balance(account("cold")), cold)
		c = c.reborn(c.height + 1)
	}
	require.ErrorContains(t, c.try(c.newPayee("user", "user", "user")), "only the validator's payee")
	c.do(c.newPayee("user", "cold", "user"))
	c.block()
	require.Equal(t, account("user").String(), c.signer("user").Payee)
}

func TestNoPlanUndoesAnEditAndAVoteCanStillChooseAnotherPayee(t *testing.T) {
	c := onAList(t, listedSet)
	withPayee := func(payee string) *types.ListTerms {
		list := paidList(listedSet)
		for i, listed := range list.Validators {
			if listed.Name == "listed1" {
				list.Validators[i].Payee = strings.ToUpper(account(payee).String())
			}
		}
		return list
	}
	pass := func(msg *types.MsgPlan, payee string) {
		t.Helper()
		c.do(msg)
		c.complete(listedSet)
		require.Equal(t, account(payee).String(), strings.ToLower(c.signer("listed1").Payee))
		require.Equal(t, "Alder", c.signer("listed1").Name)
	}
	drafted := c.draft(withPayee("listed1"))
	c.do(c.newName("listed1", "Alder"))
	c.do(c.newPayee("listed1", "listed1", "second"))
	pass(drafted, "second")

	drafted = c.draft(withPayee("second"))
	c.do(c.newPayee("listed1", "second", "third"))
	pass(drafted, "third")

	pass(c.draft(withPayee("recovered")), "recovered") // the key of the third is lost
	c.do(c.newPayee("listed1", "recovered", "fourth"))
	pass(c.draft(withPayee("third")), "fourth")
}

func TestAProfileKeepsABoundedPast(t *testing.T) {
	var name types.Override
	for i := range 100 {
		name.Set(strings.Repeat("x", i+1), "listed")
	}
	require.Len(t, name.Replaced, 16)
	require.Equal(t, strings.Repeat("x", 100), types.Profile{Name: name}.Over(types.Identity{Name: "listed"}).Name)
}

func TestNobodyEditsOrResignsForAnother(t *testing.T) {
	staked := newChain(t, oldSet)
	require.ErrorContains(t, staked.try(staked.resignation("old1")), "neither from a list nor from a followed chain")

	c := onAList(t, listedSet.and("listed5").and("listed6"))
	c.rotateListed("listed5", "listed5", "fresh")
	c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "listed6", 1, c.height, c.now)
	c.blocks(2)
	for kind, request := range map[string]func(sender string) types.Consented{
		"edit": func(sender string) types.Consented {
			return &types.MsgEditValidator{Sender: account(sender).String(), Payee: account("thief").String()}
		},
		"resignation": func(sender string) types.Consented { return &types.MsgResign{Sender: account(sender).String()} },
	} {
		dated := func(by time.Duration) types.Consented {
			msg := consented(c, "listed1", "listed1", request("listed1"))
			msg.Consenting().Time = c.now.Add(by)
			msg.Consenting().Signature = must(consensusKey("listed1").Sign(msg.Text(chainID)))
			return msg
		}
		elsewhere, renewed, swapped := dated(0), dated(-time.Hour), dated(0)
		elsewhere.Consenting().Signature, renewed.Consenting().Time = must(consensusKey("listed1").Sign(elsewhere.Text("other"))), c.now
		*swapped.Consenting() = c.newName("listed1", "Alder").Consent
		for name, attempt := range map[string]struct {
			msg     types.Consented
			refusal string
		}{
			"a thief of the consensus key":   {consented(c, "listed1", "listed1", request("thief")), "only the validator's payee"},
			"a thief of the payee's key":     {consented(c, "listed1", "thief", request("listed1")), "has not signed it"},
			"another member":                 {consented(c, "listed1", "listed2", request("listed2")), "only the validator's payee"},
			"another, with the payee's key":  {consented(c, "listed1", "listed2", request("listed1")), "has not signed it"},
			"a stranger":                     {consented(c, "thief", "thief", request("thief")), "not the present key"},
			"a key that was rotated away":    {consented(c, "listed5", "listed5", request("listed5")), "not the present key"},
			"a key that was struck off":      {consented(c, "listed6", "listed6", request("listed6")), "not the present key"},
			"a consent for another chain":    {elsewhere, "has not signed it"},
			"a consent to something else":    {swapped, "has not signed it"},
			"a consent with its time edited": {renewed, "has not signed it"},
			"an old consent":                 {dated(-25 * time.Hour), "over a day old"},
			"a consent dated ahead":          {dated(time.Hour), "dated ahead"},
		} {
			err := c.try(attempt.msg)
			require.ErrorIs(t, err, types.ErrOwnChange, "%s: %s", kind, name)
			require.ErrorContains(t, err, attempt.refusal, "%s: %s", kind, name)
		}
		require.NotZero(t, c.block(c.tx(dated(0)))[0].Code, "a thief cannot sign for the true payee")
	}
	require.ErrorContains(t, c.try(c.newName("listed1", "listed2")), "another validator has the name")
	require.ErrorContains(t, c.try(c.newName("listed1", "one\ntwo")), "one line")
	require.ErrorContains(t, c.try(c.newName("listed1", strings.Repeat("x", 71))), "may have 70")
	blocked := &types.MsgEditValidator{Sender: account("listed1").String(), Payee: authtypes.NewModuleAddress(authtypes.FeeCollectorName).String()}
	require.ErrorContains(t, c.try(consented(c, "listed1", "listed1", blocked)), "may not be paid")
}

func TestAnOldConsentCannotBeSentAgain(t *testing.T) {
	c := onAList(t, listedSet)
	unsent, away := c.resignation("listed1"), c.newPayee("listed1", "listed1", "custodian")
	c.do(away)
	c.do(c.newPayee("listed1", "custodian", "listed1"))
	c = c.reborn(c.height + 1)
	require.ErrorContains(t, c.try(away), "no later than")
	require.ErrorContains(t, c.try(unsent), "no later than")
}

func TestARemoteSignerConsentsToAnEditByItsGrantee(t *testing.T) {
	c := onAList(t, listedSet)
	granted := func(by string, at time.Time) sdk.Msg {
		msg := consented(c, "listed1", "node", &types.MsgEditValidator{Sender: account("listed1").String(), Name: "Alder"})
		grant := &types.HeartbeatKeyGrant{Key: consensusKey("node").PubKey().Bytes(), Height: 1, Time: at}
		grant.Signature, msg.Consent.Grant = must(consensusKey(by).Sign(cmttypes.ProposalSignBytes(chainID, grant.Proposal()))), grant
		return msg
	}
	require.ErrorContains(t, c.try(granted("listed2", c.now)), "has not signed it")
	require.ErrorContains(t, c.try(granted("listed1", c.now.Add(-25*time.Hour))), "warrant")
	c.do(granted("listed1", c.now))
}

func TestAValidatorWithNoPayeeCanResignButNotNameOne(t *testing.T) {
	c, list := newChain(t, oldSet), paidList(listedSet)
	for i := range list.Validators {
		list.Validators[i].Payee = ""
	}
	c.handOver(list, listedSet)
	require.ErrorContains(t, c.try(c.newPayee("listed1", "thief", "thief")), "no payee to agree")
	c.do(consented(c, "listed1", "listed1", &types.MsgResign{Sender: account("anyone").String()}))
	c.blocks(4)
	c.requireActive(listedSet.without("listed1"))
}

func TestARotationGoesByTheEditedListingAndKeepsIt(t *testing.T) {
	c := onAList(t, listedSet)
	asAlder := func(at time.Time) func(*types.Listing) {
		return func(l *types.Listing) { l.Name, l.Payee, l.Proof.Time = "Alder", account("cold").String(), at }
	}
	published := listRotation("listed1", "listed1", "newcomer", asAlder(c.now.Add(-time.Minute)))
	c.do(c.newName("listed1", "Alder"))
	c.do(c.newPayee("listed1", "listed1", "cold"))
	require.ErrorContains(t, c.try(listRotation("listed1", "listed1", "fresh")), "must name the present payee")
	require.ErrorContains(t, c.try(published), "older than the validator's last edit")

	c.do(listRotation("listed1", "listed1", "fresh", asAlder(c.now)))
	c.beating["fresh"] = true
	before := c.balance(account("listed1"))
	c.blocks(8)
	require.Equal(t, "Alder", c.signer("fresh").Name)
	require.Equal(t, before, c.balance(account("listed1")), "the old key's last votes are paid to the new payee too")
	require.Equal(t, earned(c.signer("listed2")), earned(c.signer("fresh")))
}

func TestABackdatedEditClaimsNoListingThatWasPublishedBeforeIt(t *testing.T) {
	c := onAList(t, listedSet)
	published := listRotation("listed1", "listed1", "newcomer", func(l *types.Listing) {
		l.Name, l.Payee, l.Proof.Time = "Alder", account("cold").String(), c.now.Add(-time.Minute)
	})
	edit := &types.MsgEditValidator{Sender: account("listed1").String(), Name: "Alder", Payee: account("cold").String()}
	edit.Consent = types.Consent{Validator: consAddress("listed1").String(), Time: c.now.Add(-time.Hour)}
	edit.Consent.Signature = must(consensusKey("listed1").Sign(edit.Text(chainID)))
	c.do(edit)
	require.ErrorContains(t, c.try(published), "older than the validator's last edit")
}

func TestAListedValidatorResignsAndNoPlanBringsItBack(t *testing.T) {
	set := listedSet.and("listed5")
	c := onAList(t, set)
	drafted := c.draft(paidList(set.and("new")))
	c.do(listRotation("listed1", "listed1", "fresh"))
	c.do(c.resignation("listed1"))
	require.ErrorContains(t, c.try(c.resignation("listed1")), "resigned already")
	c.block()
	require.Equal(t, types.Accepted, c.signer("listed1").Resignation)
	require.False(t, c.validatorStatus("listed1").MayLeave)
	c.beating["fresh"] = true
	c.blocks(5)
	c.requireActive(set.without("listed1"))
	require.True(t, c.validatorStatus("listed1").MayLeave)
	require.False(t, c.validatorStatus("listed1").Signing)
	require.True(t, c.validatorStatus("listed2").Signing)
	require.Nil(t, c.status().HeldSince)

	c = c.reborn(c.height + 1)
	c.do(drafted)
	c.complete(set.and("new").without("listed1"))
	require.ErrorContains(t, c.try(listRotation("listed2", "listed2", "listed1")), "in use")
}

func TestAResignationThatWouldStallTheChainWaitsAndSaysSo(t *testing.T) {
	c := onAList(t, listedSet.and("listed5"))
	c.down["listed5"] = true
	c.block()
	c.do(c.resignation("listed1"))
	c.do(c.resignation("listed2"))
	c.blocks(10)
	waiting := "listed1"
	if !c.isActive(waiting) {
		waiting = "listed2"
	}
	rest := listedSet.and("listed5").without("listed1", "listed2")
	c.requireActive(rest.and(waiting))
	require.Equal(t, 2, c.countEvents("changeover.v1.EventResignation"))

	c = c.reborn(c.height + 1)
	c.down["listed5"] = true
	c.blocks(5)
	require.Contains(t, c.signer(waiting).Resignation, "the chain would stall")
	require.True(t, slices.ContainsFunc(c.status().Active, func(m types.Member) bool { return m.Name == waiting && strings.Contains(m.Resignation, "stall") }))
	require.False(t, c.validatorStatus(waiting).MayLeave)
	require.Nil(t, c.status().HeldSince, "it holds no other update up")

	clear(c.down)
	c.blocks(3)
	c.requireActive(rest)
	for name := range rest {
		c.do(c.resignation(name))
	}
	c.blocks(10)
	require.Len(t, c.signers().Signers, 1, "the last one stays")
}

func TestAResignationIsCarriedAcrossASwap(t *testing.T) {
	set := listedSet.and("listed5")
	c := onAList(t, set)
	c.do(plan(t, paidList(set.and("new")), types.Rules{}))
	c.startBeating(set.and("new"))
	c.until(types.PhaseArmed)
	c.do(c.resignation("listed1"))
	c.block()
	require.Contains(t, c.signer("listed1").Resignation, "being swapped")
	c.until(types.PhaseSwitched)
	c.requireSet(c.height, set.and("new"))
	c.blocks(3)
	c.requireActive(set.and("new").without("listed1"))
}

func TestAFollowingValidatorEditsItsListingAndResigns(t *testing.T) {
	f := followingFounders(t)
	f.do(f.newName("a", "Alder"))
	f.do(f.newPayee("a", "a", "cold"))
	f.bonded["hub/a"] *= 2 // so that the same listing is proven again
	f.do(f.setProof())
	f.optIn("a")
	f.blocks(followDelay + 2)
	require.Equal(t, []string{"Alder", account("cold").String()}, []string{f.signer("a").Name, f.signer("a").Payee})
	require.Positive(t, f.paidTo("cold"))
	require.Equal(t, f.balance(account("cold")), f.paidTo("cold"))

	f.do(f.resignation("e"))
	f.blocks(2)
	f.do(f.resignation("d"))
	f.steps(1)
	require.Positive(t, f.seat("e"), "its seat shrinks by steps, as after an opt-out")
	require.Equal(t, followtypes.StandingResigned, f.standings()["e"])
	f.steps(40)
	f.requireSeats(powers{"a": 25, "b": 25, "c": 25, "d": 25})
	require.True(t, f.validatorStatus("e").MayLeave)
	require.Contains(t, f.signer("d").Resignation, "the plan asks for 4 validators")

	f.optOut("c") // which the resigned must not make room for
	f.steps(12)
	require.Equal(t, followtypes.StandingSeated, f.standings()["c"])
	f.optIn("f", "g")
	f.run("f", "g")
	f.steps(90)
	require.Equal(t, []int64{0, 0}, []int64{f.seat("c"), f.seat("d")})
	require.Len(t, f.signers().Signers, 4)
}

func TestPayEventsAddUpAndANewPayeeHasNobodyElsePaid(t *testing.T) {
	c := onAList(t, longList(30))
	c.blocks(3)
	c.do(c.newPayee("listed3", "listed3", "cold"))
	before := c.countEvents(payroll.EventPaid)
	c.blocks(10)
	require.Equal(t, 10*payroll.PaidPerBlock, c.countEvents(payroll.EventPaid)-before)
	old := c.balance(account("listed3"))
	c.handOver(&types.StakingTerms{}, oldSet) // which pays all that is owed
	require.Equal(t, old, c.balance(account("listed3")))
	for _, payee := range []string{"listed2", "listed3", "cold"} {
		require.Positive(t, c.paidTo(payee))
		require.Equal(t, c.balance(account(payee)), c.paidTo(payee), payee)
	}
}

func TestStatusSaysWhenAChangeoverSettles(t *testing.T) {
	require.Nil(t, newChain(t, oldSet).status().Settles)
	c := onAList(t, listedSet)
	c.now = c.status().Settles.Add(-2 * time.Second)
	c.block()
	require.Equal(t, types.PhaseSwitched, c.phase())
	c.block()
	require.Equal(t, types.PhaseSettled, c.phase())
	require.Nil(t, c.status().Settles)
}

func TestSignersUnderStakingHaveTheirDetails(t *testing.T) {
	c := newChain(t, oldSet)
	c.do(stakingtypes.NewMsgEditValidator(operator("old1").String(), stakingtypes.NewDescription("old1", "id", "site", "mail", "words"), nil, nil))
	c.block()
	require.Equal(t, types.Details{Identity: "id", Website: "site", SecurityContact: "mail", Details: "words"}, c.signer("old1").Details)
}

func TestAListOfOnlyResignedKeysIsRefused(t *testing.T) {
	c := onAList(t, listedSet)
	c.do(c.resignation("listed1"))
	c.blocks(3)
	require.ErrorContains(t, c.try(plan(t, listOf(powers{"listed1": 1}), types.Rules{})), "has resigned")
}

func TestWhatIsOwedGoesToANewPayeeThoughTheSharesChangeAtOnce(t *testing.T) {
	set := longList(3 * payroll.PaidPerBlock)
	c := onAList(t, set)
	c.blocks(3)
	c.do(c.resignation("listed0"))
	for c.sets[c.height].HasAddress(consAddress("listed0")) { // the next block then has the first commit without it
		c.block()
	}
	before := c.balances(set)
	for name := range set.without("listed0") {
		c.do(c.newPayee(name, name, "cold "+name))
	}
	left := c.balance(account("listed0"))
	c.block()
	require.Equal(t, before-left, c.balances(set)-c.balance(account("listed0")))
}

func TestNobodyTakesANameThatLooksLikeAnothers(t *testing.T) {
	for name, lookalike := range map[string]string{"an invisible character": "Cedar\u200b", "other capitals": "cedar"} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Open(t, "B177", "it poses as Cedar") {
				return
			}
			c := onAList(t, listedSet)
			c.do(c.newName("listed1", "Cedar"))
			require.ErrorContains(t, c.try(c.newName("listed2", "Cedar")), "another validator has the name")
			require.Error(t, c.try(c.newName("listed2", lookalike)), "it poses as Cedar")
		})
	}
}
