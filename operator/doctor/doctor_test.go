package doctor

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/x/changeover/types"
)

const day = 24 * time.Hour

var now = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// set has a validator of power 10 for each standing.
func set(prefix string, standings ...overview.Standing) overview.Set {
	var validators []overview.Validator
	for i, standing := range standings {
		name := fmt.Sprint(prefix, i)
		validators = append(validators, overview.Validator{Name: name, Address: name + "-key", Power: 10, State: standing})
	}
	return overview.NewSet(validators)
}

const (
	signing, silent = overview.Signing, overview.Silent
	ready, missing  = overview.Ready, overview.Missing
)

// armed is a healthy changeover just before the swap, seen from a new validator's node.
func armed() *Facts {
	channel := ibcclient.Channel{A: ibcclient.ChannelEnd{Port: "transfer", ID: "channel-0"}, B: ibcclient.ChannelEnd{Port: "transfer", ID: "channel-5"}}
	plan := &overview.Plan{ID: 1, Source: "provider", Bonus: "100ulark", Handoff: 105,
		Provider: &overview.ProviderTerms{Consumer: "7", Connection: "connection-0", TransferChannel: "channel-0", RewardDenoms: []string{"ulark"}}}
	newSet := set("new", ready, ready, ready, ready)
	return &Facts{
		Picture: &overview.Picture{
			Chain: "larkspur-1", Height: 100, BlockTime: now, Taken: now, Phase: handoff.Armed, Plan: plan,
			Gate: &overview.Gate{Open: true}, Old: set("old", signing, signing, signing, signing), New: newSet,
			Links: []overview.Link{{Chain: "sorrel-4", State: overview.Following, Watched: true, Ours: overview.Client{ID: "07-tendermint-1"}, TheirID: "07-tendermint-2",
				Theirs: &overview.Client{ID: "07-tendermint-2", Height: 95, TrustingPeriod: 14 * day, Expires: now.Add(10 * day)}}},
		},
		Subject: plan, Unbonding: 21 * day, EvidenceWindow: 21 * day, Governance: "gov", CommunityPool: sdk.NewCoins(sdk.NewInt64Coin("ulark", 100)),
		Provider: &Provider{
			Route: gather.ProviderRoute{Connection: "connection-0", ProviderConnection: "connection-3", Transfers: []ibcclient.Channel{channel}}, Unbonding: 21 * day,
			Consumer: Consumer{Chain: "larkspur-1", Connection: "connection-3", Phase: Launched, Unbonding: 21 * day, OptedIn: newSet,
				RewardDenoms: []string{"ibc/LARK"}},
			Rewards: []Reward{{Denom: "ulark", OnProvider: "ibc/LARK"}},
		},
		Couriers: map[string]error{"sorrel-4": nil},
		Node: &Node{Node: overview.Node{Stage: overview.NodeReady}, Validator: "new0-key", Peers: []string{"old0", "new1"},
			Archive: true, TrustServers: 2, DataBytes: 100, FreeBytes: 20},
	}
}

func switched(f *Facts) {
	f.Phase, f.Gate, f.Handoffs = handoff.Switched, nil, []int64{90}
	f.Old, f.New = set("old", overview.Retired), set("new", signing, signing, signing, signing)
}

func allowingKeys(keyTypes ...string) func(*Facts) {
	return func(f *Facts) { f.Consensus.Validator = &cmtproto.ValidatorParams{PubKeyTypes: keyTypes} }
}

func drafted(f *Facts) {
	f.Phase, f.Gate, f.Plan, f.New, f.Node = handoff.Idle, nil, nil, overview.Set{}, nil
	f.Draft, f.Provider.Consumer.Phase = &Draft{Plan: f.Subject, Authority: "gov"}, "registered"
}

func inAFile(edit func(*Submission)) func(*Facts) {
	return func(f *Facts) {
		drafted(f)
		f.Gov.MinDeposit, f.Gov.ExpeditedMinDeposit = sdk.NewCoins(sdk.NewInt64Coin("ulark", 1000)), sdk.NewCoins(sdk.NewInt64Coin("ulark", 5000))
		f.Gov.MinDepositRatio, f.Gov.MinInitialDepositRatio = "0.01", "0"
		f.Draft.Submission = &Submission{Title: "Title", Summary: "Summary", Deposit: "1000ulark"}
		edit(f.Draft.Submission)
	}
}

func TestAnEmptyStakingIsNotMendedByACourier(t *testing.T) {
	var found findings
	source(&Facts{Picture: &overview.Picture{Alarm: "the set is empty", InPower: overview.Staking}}, &found)
	require.Contains(t, fmt.Sprint(found), "bond stake")
	require.NotRegexp(t, "courier|--to staking", fmt.Sprint(found))
}

func TestOnlyStakersWhoAreLeavingAreToldOfTheirPay(t *testing.T) {
	remedy := func(phase handoff.Phase, inPower string) string {
		thin, found := set("v", signing, signing, signing, silent), findings{}
		margin(&Facts{Picture: &overview.Picture{Phase: phase, InPower: inPower, Old: thin, New: thin}}, &found)
		return found[0].Mend
	}
	require.Contains(t, remedy(handoff.Armed, overview.Staking), "Old validators are paid")
	require.Equal(t, "Ask them to come back.", remedy(handoff.Switched, overview.List))
	require.Equal(t, "Ask them to come back.", remedy(handoff.Armed, overview.List))
}

func TestOnlyAProposalIsNotToBeVotedFor(t *testing.T) {
	remedy := func(plan *overview.Plan, draft *Draft) string {
		var found findings
		published(&Facts{Subject: plan, Draft: draft, Own: &Own{}, Published: []types.ListedValidator{listedValidator("a")}}, &found)
		return found[0].Mend
	}
	plan := &overview.Plan{Source: overview.List, List: &types.ListTerms{}}
	require.Contains(t, remedy(plan, &Draft{}), "Do not vote")
	require.Contains(t, remedy(plan, nil), "Ask the team")
	require.Contains(t, remedy(&overview.Plan{}, nil), "propose check ID")
}

// limited is a draft for so many validators, on a chain with a limit on its blocks.
func limited(f *Facts, blockBytes int64, validators int) {
	drafted(f)
	f.Consensus.Block, f.Consensus.Evidence = &cmtproto.BlockParams{MaxBytes: blockBytes, MaxGas: -1}, &cmtproto.EvidenceParams{MaxBytes: 50_000}
	f.Provider.Consumer.OptedIn = set("new", slices.Repeat([]overview.Standing{ready}, validators)...)
}

// A ruleCase changes the healthy facts, and must trouble its rule and no other. One with no
// verdict is close to what its rule looks for, and must trouble none.
type ruleCase struct {
	rule    string
	verdict Verdict
	says    string
	change  func(*Facts)
}

var cases = []ruleCase{
	{"read", Warning, "names", func(f *Facts) { f.Unread = []string{"names"} }},
	{"blocks", Problem, "is 31s old", func(f *Facts) { f.Taken = now.Add(31 * time.Second) }},
	{"blocks", Sound, "", func(f *Facts) { f.Taken = now.Add(30 * time.Second) }},
	{"margin", Warning, "old3 (25%)", func(f *Facts) { f.Old = set("old", signing, signing, signing, silent) }},
	{"margin", Warning, "The chain stalls without old0", func(f *Facts) { f.Old = set("old", signing, signing, signing, signing, signing, silent) }},
	{"margin", Sound, "", func(f *Facts) { f.Old = set("old", signing, signing, signing, signing, signing, signing, silent) }},
	{"evidence", Problem, "after 2d", func(f *Facts) { f.EvidenceWindow = 2 * day }},
	{"evidence", Warning, "after 2d", func(f *Facts) { drafted(f); f.Draft, f.Subject, f.Provider, f.EvidenceWindow = nil, nil, nil, 2*day }},
	{"evidence", Problem, "can have 2224", func(f *Facts) { drafted(f); f.Consensus.Evidence = &cmtproto.EvidenceParams{MaxBytes: 2223} }},
	{"evidence", Sound, "", func(f *Facts) { drafted(f); f.Consensus.Evidence = &cmtproto.EvidenceParams{MaxBytes: 2224} }},
	{"room", Sound, "", func(f *Facts) { limited(f, 200_000, 4) }},
	{"room", Sound, "", func(f *Facts) { limited(f, -1, 160) }},
	{"room", Warning, "block.max_bytes from 200000 to 287008", func(f *Facts) { limited(f, 200_000, 60) }},
	{"room", Warning, "evidence.max_bytes from 50000 to 55024", func(f *Facts) { limited(f, -1, 180) }},
	{"room", Warning, "hold 461376 bytes of transactions where it now holds 985536", func(f *Facts) { limited(f, 1_000_000, 160) }},
	{"submission", Sound, "", inAFile(func(*Submission) {})},
	{"submission", Sound, "", inAFile(func(s *Submission) {
		s.Deposit, s.Summary, s.Metadata = "10ulark", strings.Repeat("x", 10200), "ipfs://plan"
	})},
	{"submission", Problem, "no title", inAFile(func(s *Submission) { s.Title = "" })},
	{"submission", Problem, "summary has 10201 bytes", inAFile(func(s *Submission) { s.Summary = strings.Repeat("x", 10201) })},
	{"submission", Problem, "another title", inAFile(func(s *Submission) { s.Metadata = `{"title": "Other"}` })},
	{"submission", Problem, "is less than", inAFile(func(s *Submission) { s.Deposit = "" })},
	{"submission", Problem, "is less than", inAFile(func(s *Submission) { s.Deposit, s.Expedited = "10ulark", true })},
	{"submission", Problem, "a coin that", inAFile(func(s *Submission) { s.Deposit = "1000uother" })},
	{"submission", Problem, "not an amount", inAFile(func(s *Submission) { s.Deposit = "a lot" })},
	{"proposal", Sound, "", drafted},
	{"proposal", Problem, "authority", func(f *Facts) { drafted(f); f.Draft.Authority = "me" }},
	{"proposal", Problem, "cancels plan 7, but", func(f *Facts) { f.Draft = &Draft{Plan: f.Subject, Authority: "gov", Cancels: true, CancelsID: 7} }},
	{"stale", Problem, "plan 2 has taken effect", func(f *Facts) {
		drafted(f)
		f.Draft.Msg, f.Basis = &types.MsgPlan{Basis: &types.Basis{PlanId: 1}}, &types.Basis{PlanId: 2}
	}},
	{"stale", Warning, "names no basis", func(f *Facts) { drafted(f); f.Draft.Msg, f.Basis = &types.MsgPlan{}, &types.Basis{} }},
	{"stale", Warning, "open on proposal 4", func(f *Facts) { drafted(f); f.Draft.Msg, f.Rivals = &types.MsgPlan{}, []uint64{4} }},
	{"proposal", Problem, "none is pending", func(f *Facts) { drafted(f); f.Draft.Cancels = true }},
	{"proposal", Problem, "still pending", func(f *Facts) { f.Draft = &Draft{Authority: "gov"} }},
	{"proposal", Sound, "", func(f *Facts) { f.Draft = &Draft{Authority: "gov", Cancels: true} }},
	{"stock", Sound, "", func(f *Facts) { f.Node.Stock, f.Node.Archive, f.Node.TrustServers = true, false, 0 }},
	{"stock", Problem, "connects by noise", func(f *Facts) { f.Node.Stock, f.Node.Settings.SignerAddress = true, "noise://id@host:1" }},
	{"stock", Warning, "keeps no room for heartbeats in its mempool", func(f *Facts) { f.Node.Stock, f.Node.NoRoom = true, true }},
	{"stock", Sound, "", func(f *Facts) {
		f.Node.Stock, f.Node.HasSender, f.Node.Settings.SignerAddress = true, true, "noise://id@host:1"
	}},
	{"stock", Sound, "", func(f *Facts) { f.Node.Stock, f.Node.NoRoom, f.Node.Settings.AppMempool = true, true, true }},
	{"stock", Problem, "passes nothing on", func(f *Facts) { f.Node.Stock, f.Node.Settings.NoBroadcast = true, true }},
	{"node", Problem, "It has fallen behind", func(f *Facts) { f.Node.Stock, f.Node.Stage = true, overview.NodeBehind }},
	{"key", Problem, "restart the node", func(f *Facts) {
		f.Node.Stock, f.Node.HasSender, f.Node.Uncounted = true, true, "it sends no heartbeat: restart the node"
		f.New = set("new", missing, ready, ready, ready)
	}},
	{"stock", Warning, "does not recheck", func(f *Facts) { f.Node.Stock, f.Node.Settings.NoRecheck = true, true }},
	{"stock", Warning, "keeps blocks for about 2d", func(f *Facts) {
		f.Node.Stock, f.Node.Settings.MinRetainBlocks, f.Node.BlockInterval = true, 48, time.Hour
	}},
	{"stock", Sound, "", func(f *Facts) { f.Node.Stock, f.Node.Settings.MinRetainBlocks, f.Node.BlockInterval = true, 14, day }},
	{"key", Problem, "has caught up, but the chain has no live heartbeat", func(f *Facts) { f.Node.Stock, f.New = true, set("new", missing, ready, ready, ready) }},
	{"bonus", Warning, "101ulark", func(f *Facts) { f.Subject.Bonus = "101ulark" }},
	{"gate", Warning, "new2 (25%), new3 (25%)", func(f *Facts) {
		f.Phase, f.Gate.Open, f.New = handoff.AwaitingReadiness, false, set("new", ready, ready, missing, missing)
	}},
	{"gate", Warning, "Transactions are queueing", func(f *Facts) { f.Phase, f.Gate = handoff.AwaitingReadiness, &overview.Gate{Backlog: true} }},
	{"gate", Warning, "software upgrade", func(f *Facts) {
		f.Phase, f.Gate = handoff.AwaitingReadiness, &overview.Gate{Reason: string(handoff.UpgradeDue)}
	}},
	{"gate", Warning, "not proven", func(f *Facts) { f.Gate, f.New, f.Node = &overview.Gate{Reason: "not proven"}, overview.Set{}, nil }},
	{"source", Problem, "dropped", func(f *Facts) { switched(f); f.Alarm = "dropped" }},
	{"source", Warning, "dropped", func(f *Facts) { drafted(f); f.Handoffs, f.Alarm = []int64{1}, "dropped" }},
	{"source", Warning, "another set", func(f *Facts) { f.Alarm = "another set" }},
	{"held", Sound, "", switched},
	{"held", Warning, "an outdated set.", func(f *Facts) { f.Held = &overview.Held{Until: now.Add(time.Hour)} }},
	{"held", Problem, "outdated set. Not ready: later0", func(f *Facts) {
		switched(f)
		f.Held = &overview.Held{Set: set("later", missing), Until: now.Add(time.Hour)}
	}},

	{"provider", Skipped, "no endpoint", func(f *Facts) { f.Provider = nil }},
	{"route", Problem, "trust level of 2/3", func(f *Facts) { f.Provider.Route.TrustLevel.Numerator, f.Provider.Route.TrustLevel.Denominator = 2, 3 }},
	{"route", Problem, "impostor", func(f *Facts) { f.Provider.RouteErr = errors.New("an impostor") }},
	{"route", Problem, "channel-1 is not", func(f *Facts) { f.Subject.Provider.TransferChannel = "channel-1" }},
	{"consumer", Problem, "no consumer", func(f *Facts) { f.Provider.ConsumerErr = errors.New("no consumer") }},
	{"consumer", Problem, "for tansy-1", func(f *Facts) { f.Provider.Consumer.Chain = "tansy-1" }},
	{"consumer", Problem, "is stopped", func(f *Facts) { f.Provider.Consumer.Phase = Stopped }},
	{"consumer", Problem, "connection-4", func(f *Facts) { f.Provider.Consumer.Connection = "connection-4" }},
	{"launch", Warning, "no spawn time", func(f *Facts) { f.Provider.Consumer.Phase = "registered" }},
	{"launch", Warning, "in 1d", func(f *Facts) { f.Provider.Consumer.Phase, f.Provider.Consumer.Spawn = "initialized", now.Add(day) }},
	{"shed", Warning, "more than the plan's 33", func(f *Facts) { f.ShedPower, f.ShedAllowance = 36, 33 }},
	{"shed", Sound, "", func(f *Facts) { f.ShedPower, f.ShedAllowance = 33, 33 }},
	{"newest", Warning, "Nobody has proven", func(f *Facts) { f.Provider.Unproven = &Queue{Bytes: 100, BlocksToEpoch: 412} }},
	{"newest", Warning, "next epoch, in 412 blocks", func(f *Facts) { f.Provider.Unproven = &Queue{Bytes: 1 << 20, BlocksToEpoch: 412} }},
	{"consumer", Problem, "has had its one channel", func(f *Facts) { drafted(f); f.Provider.Spent = true }},
	{"consumer", Sound, "", func(f *Facts) { f.Provider.Spent = true }},
	{"hijack", Problem, "consumer 8", func(f *Facts) { f.Provider.HijackedBy = "8" }},
	{"hijack", Warning, "same connection: 8", func(f *Facts) { drafted(f); f.Provider.Rivals = []string{"8"} }},
	{"hijack", Sound, "", func(f *Facts) { f.Provider.Rivals = []string{"8"} }},
	{"opt-ins", Warning, "None has", func(f *Facts) { f.Provider.Consumer.OptedIn = overview.Set{} }},
	{"opt-ins", Warning, "new0 (33.3%) could stall", func(f *Facts) { f.Provider.Consumer.OptedIn = set("new", ready, ready, ready) }},
	{"opt-ins", Warning, "provider key: new2", func(f *Facts) { f.Provider.Consumer.SharedKeys = []string{"new2"} }},
	{"provider-unbonding", Problem, "unbond in 14d", func(f *Facts) { f.Provider.Unbonding, f.Provider.Consumer.Unbonding = 14*day, 14*day }},
	{"provider-unbonding", Warning, "claims", func(f *Facts) { f.Provider.Unbonding = 20 * day }},
	{"rewards", Warning, "no telling", func(f *Facts) { f.Provider.Rewards[0].Err = errors.New("unknown") }},
	{"rewards", Warning, "ulark", func(f *Facts) { f.Provider.Consumer.RewardDenoms = []string{"ulark"} }},

	{"clients", Problem, "sorrel-4", func(f *Facts) { f.Links[0].State = overview.Expiring }},
	{"clients", Problem, "sorrel-4", func(f *Facts) { f.Links[0].State = overview.Frozen }},
	{"clients", Warning, "sorrel-4", func(f *Facts) { f.Links[0].State, f.Links[0].Watched, f.Links[0].Theirs = overview.Expired, false, nil }},
	{"trusting", Problem, "unbonds in 14d", func(f *Facts) { f.Unbonding = 14 * day }},
	{"crossed", Warning, "sorrel-4", func(f *Facts) { switched(f); f.Links[0].Theirs.Height = 89 }},
	{"crossed", Sound, "", func(f *Facts) { switched(f); f.Links[0].Theirs.Height = 90 }},
	{"delivery", Warning, "08-wasm-3, is not", func(f *Facts) { f.Links[0].TheirID, f.Links[0].Theirs = "08-wasm-3", nil }},
	{"delivery", Warning, "our client of it, 08-wasm-0", func(f *Facts) { f.Links[0].Ours.ID, f.Links[0].Theirs = "08-wasm-0", nil }},
	{"delivery", Warning, "nobody can", func(f *Facts) { f.Links[0].Theirs.Barred = true }},
	{"delivery", Warning, "only from alder, birch", func(f *Facts) { f.Links[0].Theirs.Relayers = []string{"alder", "birch"} }},
	{"delivery", Warning, "only from alder", func(f *Facts) {
		f.Links[0].Theirs.Relayers, f.Signers = []string{"alder"}, map[string]string{"sorrel-4": "birch", "tansy-1": "alder"}
	}},
	{"delivery", Sound, "", func(f *Facts) {
		f.Links[0].Theirs.Relayers, f.Signers = []string{"alder", "birch"}, map[string]string{"sorrel-4": "birch"}
	}},
	{"delivery", Skipped, "not seen: sorrel-4", func(f *Facts) { f.Links[0].Theirs = nil }},
	{"delivery", Sound, "", func(f *Facts) { f.Links[0].TheirID, f.Links[0].Theirs.ID = "08-wasm-3", "08-wasm-3" }},
	{"unseen", Skipped, "runs contracts", func(f *Facts) { f.RunsContracts = true }},
	{"verifiable", Warning, "allows secp256k1eth", allowingKeys("ed25519", "secp256k1eth")},
	{"verifiable", Sound, "", allowingKeys("ed25519", "secp256k1")},
	{"verifiable", Warning, "could cut off: sorrel-4", func(f *Facts) { allowingKeys("secp256k1")(f); f.Links[0].TheirID = "08-wasm-3" }},
	{"reach", Warning, "follows larkspur-0", func(f *Facts) { f.Links[0].State, f.Links[0].Follows = overview.Unreachable, "larkspur-0" }},
	{"reach", Warning, "sorrel-4", func(f *Facts) { f.Links[0].State = overview.Unreachable }},
	{"reach", Warning, "No endpoint", func(f *Facts) { f.Links[0].State = overview.Unwatched }},
	{"funds", Problem, "On sorrel-4", func(f *Facts) { f.Couriers["sorrel-4"] = sdkerrors.ErrInsufficientFunds }},
	{"funds", Warning, "could not be read", func(f *Facts) { f.Couriers["sorrel-4"] = errors.New("down") }},
	{"funds", Skipped, "No courier", func(f *Facts) { f.Couriers = nil }},
	{"courier", Problem, "would not start", func(f *Facts) {
		f.Named, f.Unnamed = map[string][]string{"sorrel-4": nil, "meridian-1": nil}, errors.New("no clients are named")
	}},

	{"history", Warning, "only old validators have every block: alder", func(f *Facts) {
		f.Holders = []Holder{{"alder", "old0-key", 1, true}, {"birch", "new0-key", 80, false}}
	}},
	{"history", Warning, "blocks below 60", func(f *Facts) {
		switched(f)
		f.Holders = []Holder{{"alder", "old0-key", 60, false}, {"birch", "new0-key", 80, false}}
	}},
	{"history", Sound, "", func(f *Facts) {
		f.Holders = []Holder{{"alder", "old0-key", 1, true}, {"cedar", "no validator's", 1, true}}
	}},

	{"node", Problem, "Nothing", func(f *Facts) { f.Node.Stage = overview.Unanswered }},
	{"node", Warning, "50% of the state", func(f *Facts) { f.Node.Node = overview.Node{Stage: overview.Joining, Fetched: 20, Total: 40} }},
	{"node", Warning, "catching_up", func(f *Facts) { f.Node.Stage = "catching_up" }},
	{"blocks", Problem, "is 1m old", func(f *Facts) { f.Node.Stage, f.Node.Height, f.Taken = "catching_up", f.Height, now.Add(time.Minute) }},
	{"settings", Problem, "archive", func(f *Facts) { f.Node.Archive = false }},
	{"settings", Warning, "needs two", func(f *Facts) { f.Node.TrustServers = 1 }},
	{"settings", Skipped, "A variable gave", func(f *Facts) { f.Node.TrustServers, f.Node.ServersByVariable = 0, true }},
	{"disk", Warning, "19 B is free", func(f *Facts) { f.Node.FreeBytes = 19 }},
	{"evm", Problem, "looks the proposer up", func(f *Facts) { f.EVMNeedsStake = true }},
	{"peers", Problem, "no peers", func(f *Facts) { f.Node.Peers = []string{} }},
	{"peers", Problem, "old0, old1", func(f *Facts) { f.Node.Peers = []string{"old0", "old1"} }},
	{"peers", Sound, "", func(f *Facts) { f.Node.Peers = []string{"old0", "a sentry"} }},
	{"peers", Sound, "", func(f *Facts) { f.Node.Peers, f.New.Validators[1].Name = []string{"old0"}, "old0" }},
	{"key", Warning, "neither set", func(f *Facts) { f.Node.Validator = "another-key" }},
	{"key", Problem, "no live heartbeat from new0", func(f *Facts) { f.New.Validators[0].State = missing }},
	{"key", Problem, "as ready: they fail", func(f *Facts) { f.Node.Stage, f.Node.Uncounted = overview.Uncounted, "they fail" }},
	{"key", Problem, "signatures: no quorum", func(f *Facts) { f.Node.Withholding, f.Node.Override = "no quorum", "9/0/0" }},
	{"key", Warning, "is a standby", func(f *Facts) { f.Node.Withholding, f.Node.Standby = "no lease", true }},
	{"key", Problem, "no votes or heartbeats: no disk", func(f *Facts) { f.Node.Withholding, f.Node.Cause = "no disk", "cannot_sign" }},
	{"key", Problem, "signatures: long away", func(f *Facts) {
		f.Node.Withholding, f.Node.Cause, f.Node.Override = "long away", "long_absence", "9/0/0"
	}},
	{"key", Problem, "not signing", func(f *Facts) { switched(f); f.New.Validators[0].State = silent }},
	{"key", Problem, "removed from the active set", func(f *Facts) { switched(f); f.New.Validators[0].State = overview.Shed }},
	{"leave", Warning, "Not yet", func(f *Facts) { f.Node.Validator, f.Node.Peers = "old0-key", []string{"old1"} }},
	{"leave", Sound, "", func(f *Facts) { switched(f); f.Node.Validator, f.Node.MayLeave = "old0-key", true }},
}

func TestNothingIsAmissWithAHealthyChangeover(t *testing.T) {
	diagnosis := Examine(armed())
	require.Equal(t, len(diagnosis), diagnosis.Count(Sound), "%+v", diagnosis)
}

func TestAStalledSetIsNotSaidToHavePowerToSpare(t *testing.T) {
	facts := armed()
	facts.Taken = now.Add(time.Minute)
	for _, check := range Examine(facts) {
		require.NotEqual(t, "margin", check.ID)
	}
}

func TestANewValidatorThatHasFallenBehindIsToldThatThisIsWhy(t *testing.T) {
	facts, found := armed(), findings{}
	facts.Node.Stock, facts.Node.Stage, facts.New = true, overview.NodeBehind, set("new", missing, ready, ready, ready)
	key(facts, &found)
	require.Len(t, found, 1)
	require.Contains(t, found[0].What, "because the node has fallen behind")
}

func TestEachRuleFindsItsOwnTroubleAndNoOther(t *testing.T) {
	fired := map[string]bool{}
	for _, c := range slices.Concat(cases, ownCases, followCases, governanceCases) {
		t.Run(c.rule+" "+c.says, func(t *testing.T) {
			facts := armed()
			c.change(facts)
			applied := false
			for _, check := range Examine(facts) {
				if check.ID != c.rule {
					require.Empty(t, check.Findings, check.ID)
					continue
				}
				applied = true
				require.Equal(t, c.verdict, check.Verdict, "%+v", check)
				if c.verdict != Sound {
					fired[c.rule] = true
					require.Contains(t, check.Findings[0].What, c.says)
					require.NotEmpty(t, check.Findings[0].Mend)
				}
			}
			require.True(t, applied)
		})
	}
	for _, rule := range rules() {
		require.True(t, fired[rule.id], "no case troubles %q", rule.id)
	}
}

func TestAChainOnItsLastSetGetsNoTickForHoldingNothingBack(t *testing.T) {
	facts := armed()
	switched(facts)
	facts.Alarm = "the set is unusable"
	for _, check := range Examine(facts) {
		require.NotEqual(t, "held", check.ID)
	}
}

func TestALongHoldIsNotBlamedOnTheSource(t *testing.T) {
	facts := armed()
	switched(facts)
	facts.Held = &overview.Held{Set: set("later", missing)}
	for alarm, ofTheHold := range map[string]bool{"an update has been held for longer than max_hold": true, "the provider channel is closed": false} {
		var found findings
		facts.Alarm = alarm
		source(facts, &found)
		require.Equal(t, ofTheHold, strings.HasPrefix(found[0].Mend, "Start the absent validators' nodes"), found[0].Mend)
	}
}

func TestStateThatWillNotFitIsAProblem(t *testing.T) {
	facts := armed()
	facts.Node.Node = overview.Node{Stage: overview.Joining, Fetched: 19, Total: 40}
	var text strings.Builder
	Examine(facts).Print(&text)
	require.Contains(t, text.String(), "✗ The node's disk has room\n    It has 21 B of state still to fetch, and 20 B free.\n    → Free or add at least 1 B.")
}
