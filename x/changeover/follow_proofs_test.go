package changeover_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/types"
)

func TestAPlanToFollowNeedsAnActiveClientOfThatChain(t *testing.T) {
	f := newChain(t, oldSet).connectFollowed("meridian-1", hubSet)
	for says, spoil := range map[string]func(*followtypes.Terms){
		"no 07-tendermint client":   func(t *followtypes.Terms) { t.ClientId = "07-tendermint-9" },
		"client 09-localhost":       func(t *followtypes.Terms) { t.ClientId = "09-localhost" },
		"is a client of meridian-1": func(t *followtypes.Terms) { t.ChainId = "sorrel-1" },
		"cannot follow itself":      func(t *followtypes.Terms) { t.ChainId = chainID },
		"min opted in is 0/0":       func(t *followtypes.Terms) { t.MinOptedIn = types.Fraction{} },
		"the power cap is 0/1":      func(t *followtypes.Terms) { t.PowerCap.Numerator, t.PowerCap.Denominator = 0, 1 },
		"must be from 4 to":         func(t *followtypes.Terms) { t.MinValidators = 3 },
		"at most 1/3":               func(t *followtypes.Terms) { t.DailyTurnover = types.Fraction{Numerator: 34, Denominator: 100} },
		"neither may be negative":   func(t *followtypes.Terms) { t.Delay = -time.Second },
		"three times the delay":     func(t *followtypes.Terms) { t.MaxSilence = 2 * t.Delay },
		"not an operator's address": func(t *followtypes.Terms) { t.Deny = []string{"a"} },
		"only 1 operators":          func(t *followtypes.Terms) { t.Allow = []string{hubOperator("a")} },
	} {
		terms := f.terms()
		spoil(terms)
		require.ErrorContains(t, f.try(plan(t, terms, types.Rules{})), says)
	}
}

func TestOnlyTheWholeSetOfAYoungHeaderIsTaken(t *testing.T) {
	f := newChain(t, oldSet).connectFollowed("meridian-1", hubSet)
	early := f.setProof()
	f.do(plan(t, f.terms(), types.Rules{}))
	f.block()
	require.ErrorIs(t, f.try(early), followtypes.ErrStaleProof)

	for name, spoil := range map[string]func(*followtypes.MsgProveSet){
		"one left out":   func(m *followtypes.MsgProveSet) { m.Validators = m.Validators[1:] },
		"none":           func(m *followtypes.MsgProveSet) { m.Validators = nil },
		"another power":  func(m *followtypes.MsgProveSet) { m.Validators[1].Power++ },
		"no key":         func(m *followtypes.MsgProveSet) { m.Validators[1].PubKey = []byte{10} },
		"no such header": func(m *followtypes.MsgProveSet) { m.Height++ },
	} {
		msg := f.setProof()
		spoil(msg)
		require.ErrorIs(t, f.try(msg), followtypes.ErrFalseProof, name)
	}

	lower, higher, heldBack := f.setProof(), f.setProof(), f.setProof()
	f.do(higher)
	for range followDelay {
		require.ErrorIs(t, f.try(f.setProof()), followtypes.ErrSetWaiting)
		f.block()
	}
	require.Equal(t, higher.Height, f.followed()[0].Provider.Set.Height)
	require.ErrorIs(t, f.try(lower), followtypes.ErrStaleProof)
	f.steps(5)
	require.ErrorIs(t, f.try(heldBack), followtypes.ErrStaleProof)

	f.do(f.setProofOf(f.headerAt(f.now.Add(5 * time.Second))))
	f.blocks(followDelay + 4)
	require.NotNil(t, f.followed()[0].Provider.Waiting, "a header from the future waits from its own time")
}

func TestNoKeyIsTakenThatItsOperatorAndItsHolderHaveNotBothChosen(t *testing.T) {
	f := planToFollow(t)
	f.optIn("a")
	changed := func(change func(*types.Listing)) func() *followtypes.MsgProveOptIn {
		return func() *followtypes.MsgProveOptIn { return f.tagged("b", f.listing("b", "b", change)) }
	}
	for says, attempt := range map[string]func() *followtypes.MsgProveOptIn{
		"lack its tag": func() *followtypes.MsgProveOptIn {
			f.tagged("b", f.listing("b", "b"))
			return f.recordProof("b", f.listing("b", "thief"))
		},
		"does not hold": func() *followtypes.MsgProveOptIn {
			msg, stolen := f.tagged("b", f.listing("b", "b")), f.listing("b", "thief")
			msg.Record, msg.Listing = bytes.Replace(msg.Record, []byte(msg.Listing.Tag()), []byte(stolen.Tag()), 1), stolen
			return msg
		},
		"not a validator of x/staking": func() *followtypes.MsgProveOptIn {
			msg := f.tagged("b", f.listing("b", "b"))
			msg.Record = msg.Record[:5]
			return msg
		},
		"and not for " + hubOperator("c"):  func() *followtypes.MsgProveOptIn { return f.tagged("c", f.listing("b", "b")) },
		"is bound to " + hubOperator("a"):  func() *followtypes.MsgProveOptIn { return f.tagged("b", f.listing("b", "a")) },
		"signs for meridian-1":             func() *followtypes.MsgProveOptIn { return f.tagged("b", f.listing("b", "hub/b")) },
		"not in the provider's proven set": func() *followtypes.MsgProveOptIn { return f.tagged("unbonded", f.listing("unbonded", "unbonded")) },
		"would stay as it is":              func() *followtypes.MsgProveOptIn { return f.recordProof("a", f.listing("a", "a")) },
		"still have the tag":               func() *followtypes.MsgProveOptIn { return f.recordProof("a", nil) },
		`to sign "larkspur-2"`:             changed(func(l *types.Listing) { l.ChainId = "larkspur-2" }),
		`of "sorrel-1"`:                    changed(func(l *types.Listing) { l.ProviderChainId = "sorrel-1" }),
		"did not sign it":                  changed(func(l *types.Listing) { l.PubKey.Ed25519 = consensusKey("old1").PubKey().Bytes() }),
		"not one ed25519":                  changed(func(l *types.Listing) { l.PubKey.Secp256K1 = accountKey("b").PubKey().Bytes() }),
		"its payee":                        changed(func(l *types.Listing) { l.Payee = hubOperator("b") }),
		"one line of visible text":         changed(func(l *types.Listing) { l.Contact = "a\nprovider x" }),
		"and may have 2048":                changed(func(l *types.Listing) { l.Contact = string(bytes.Repeat([]byte("x"), 2048)) }),
	} {
		require.ErrorContains(t, f.try(attempt()), says)
	}
}

func TestNoProofUndoesALaterOne(t *testing.T) {
	f := planToFollow(t)
	untagged := f.recordProof("a", nil)
	optIn := f.tagged("a", f.listing("a", "a"))
	f.do(optIn)
	require.ErrorIs(t, f.try(untagged), followtypes.ErrStaleProof)

	second := f.listing("a", "a2")
	f.edit("a", "hub/a", optIn.Listing.Tag()+second.Tag())
	require.ErrorContains(t, f.try(f.recordProof("a", second)), "must first take out")

	f.blocks(followDelay)
	f.optOut("a")
	require.ErrorIs(t, f.try(optIn), followtypes.ErrStaleProof)
	f.blocks(followDelay)
	require.Empty(t, f.standings())
	require.ErrorContains(t, f.try(optIn), "must be of height")
}

func TestAnEntryLapsesWithItsKeyAndCanBeProvenAgain(t *testing.T) {
	f := followingFounders(t)
	tag := f.listing("e", "e").Tag()
	delete(f.bonded, "hub/e")
	f.do(f.setProof())
	f.steps(35)
	require.Zero(t, f.seat("e"))

	f.bonded["hub/e"] = 50 // which could now be another operator's
	f.do(f.setProof())
	f.steps(12)
	require.Zero(t, f.seat("e"))

	var kept followtypes.QueryListingResponse
	f.query("/changeover.follow.v1.Query/Listing", &followtypes.QueryListingRequest{Tag: tag}, &kept)
	f.do(f.recordProof("e", kept.Listing))
	f.steps(35)
	f.requireSeats(founded)
}

func TestOneOfTheLastFewCanChangeItsKeyOnTheProviderButNotLeave(t *testing.T) {
	f := followingFounders(t)
	f.optOut("e")
	f.steps(25)
	four := powers{"a": 25, "b": 25, "c": 25, "d": 25}
	f.requireSeats(four)

	delete(f.bonded, "hub/c")
	f.bonded["rotated"] = 100
	f.edit("c", "rotated", f.listing("c", "c").Tag())
	f.do(f.setProof())
	f.blocks(2)
	f.do(f.recordProof("c", f.listing("c", "c")))
	f.optOut("d")
	f.steps(15)
	f.requireSeats(four)
	require.Empty(t, f.status().Alarm)
	require.False(t, f.validatorStatus("d").MayLeave)

	f.optIn("f")
	f.steps(15)
	f.requireSeats(four)
	require.Contains(t, f.status().Alarm, "3 validators of meridian-1 have opted in and are running")
	f.run("f")
	f.steps(30)
	f.requireSeats(powers{"a": 25, "b": 25, "c": 25, "f": 25})
	require.True(t, f.validatorStatus("d").MayLeave)
}
