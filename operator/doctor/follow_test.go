package doctor

import (
	"errors"
	"time"

	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/types"
)

// toFollow changes a sound draft to follow a chain.
func toFollow(change func(*Facts, *followtypes.Terms)) func(*Facts) {
	return own(func() *overview.Plan {
		half := types.Fraction{Numerator: 1, Denominator: 2}
		return &overview.Plan{Source: overview.Follow, Follow: new(followtypes.Terms{ClientId: "07-tendermint-0", ChainId: "meridian-1", MinOptedIn: half, Pay: half}.WithDefaults())}
	}, func(f *Facts) {
		f.Follow = &Follow{Provider: "meridian-1", Unbonding: 21 * day, Eligible: 5, Share: handoff.Fraction{Numerator: 50, Denominator: 100}, Client: &ibcclient.Client{
			ID: "07-tendermint-0", Consensus: &ibctm.ConsensusState{Timestamp: now},
			State: ibctm.NewClientState("meridian-1", ibctm.DefaultTrustLevel, 14*day, 21*day, time.Minute, clienttypes.NewHeight(1, 9), commitmenttypes.GetSDKSpecs(), nil),
		}}
		change(f, f.Subject.Follow)
	})
}

func optedIn(state overview.OptInState) func(*Facts) {
	return func(f *Facts) {
		f.Followed = []overview.Followed{{Chain: "meridian-1", Total: 10, OptIns: []overview.OptIn{{Name: "alder", Address: "alder-key", Power: 1, State: state}}}}
		f.Node.Validator = "alder-key"
	}
}

var followCases = []ruleCase{
	{"follow-client", Sound, "", toFollow(func(*Facts, *followtypes.Terms) {})},
	{"follow-client", Problem, "cannot follow another", toFollow(func(f *Facts, _ *followtypes.Terms) { f.Follow.Unwired = true })},
	{"follow-client", Problem, "not found", toFollow(func(f *Facts, _ *followtypes.Terms) {
		f.Follow.Client, f.Follow.ClientErr = nil, errors.New("not found")
	})},
	{"follow-client", Problem, "client of meridian-2", toFollow(func(f *Facts, _ *followtypes.Terms) { f.Follow.Client.State.ChainId = "meridian-2" })},
	{"follow-client", Problem, "frozen", toFollow(func(f *Facts, _ *followtypes.Terms) { f.Follow.Client.State.FrozenHeight = ibctm.FrozenHeight })},
	{"follow-client", Problem, "any opt-in", toFollow(func(f *Facts, _ *followtypes.Terms) {
		f.Follow.Client.State.ProofSpecs = commitmenttypes.GetSDKSpecs()[:1]
	})},
	{"follow-client", Skipped, "No endpoint", toFollow(func(f *Facts, _ *followtypes.Terms) { f.Follow.Provider = "" })},
	{"follow-client", Problem, "at height 3", toFollow(func(f *Facts, _ *followtypes.Terms) { f.Follow.Forged = []int64{3} })},
	{"follow-client", Warning, "Not all", toFollow(func(f *Facts, _ *followtypes.Terms) { f.Follow.Unchecked = true })},
	{"follow-set", Problem, "Only 4", toFollow(func(f *Facts, _ *followtypes.Terms) { f.Follow.Eligible = 4 })},
	{"follow-set", Problem, "with 49%", toFollow(func(f *Facts, _ *followtypes.Terms) { f.Follow.Share.Numerator = 49 })},
	{"follow-set", Problem, "unbond in 14d", toFollow(func(f *Facts, _ *followtypes.Terms) { f.Follow.Unbonding = 14 * day })},
	{"follow-pace", Warning, "after 1m", toFollow(func(_ *Facts, t *followtypes.Terms) { t.Delay = time.Minute })},
	{"follow-pace", Warning, "24m behind", toFollow(func(_ *Facts, t *followtypes.Terms) { t.Step = time.Minute })},
	{"follow-risk", Warning, "with 6.6%", toFollow(func(_ *Facts, t *followtypes.Terms) { t.MinOptedIn.Denominator = 5 })},
	{"follow-risk", Sound, "", toFollow(func(_ *Facts, t *followtypes.Terms) { t.MinOptedIn.Denominator, t.Allow = 5, []string{"alder"} })},
	{"follow-risk", Warning, "stall", toFollow(func(_ *Facts, t *followtypes.Terms) { t.PowerCap.Denominator = 3 })},
	{"follow-pay", Warning, "nothing", toFollow(func(_ *Facts, t *followtypes.Terms) { t.Pay = types.Fraction{} })},
	{"follow-pay", Warning, "would earn more", toFollow(func(f *Facts, t *followtypes.Terms) {
		f.Own.Commissions, t.Pay.Denominator = map[string]float64{"old1-key": 0.2}, 100
	})},
	{"follow-seats", Warning, "alder (10%)", optedIn(overview.Candidate)},
	{"key", Sound, "", optedIn(overview.Delayed)},
	{"key", Problem, "is barred", optedIn(overview.Barred)},
}
