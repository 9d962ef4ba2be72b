package changeover_test

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"cosmossdk.io/log"
	"cosmossdk.io/math"
	"cosmossdk.io/store/rootmulti"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	cryptocodec "github.com/cosmos/cosmos-sdk/crypto/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	gogotypes "github.com/cosmos/gogoproto/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff/following"
	"example.org/changeover/internal/compat/cosmos"
	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/types"
)

// The delay and the step of these tests, in blocks of a second.
const followDelay, followStep = 15, 10

// followedChain is a chain's staking store and headers, and nothing more. Its proofs are real, and its contents
// are whatever a test likes. A validator signs there with the key of "hub/NAME", and lists that of NAME.
type followedChain struct {
	*chain
	id, clientID string
	store        *rootmulti.Store
	bonded       powers            // by the names of their keys there
	staked       int64             // if set, the power of its staking's validators, who are then not those that sign
	keys         map[string]string // that each operator has registered
	stakes       powers            // of the operators whose stake is not their key's power
}

var (
	hubSet   = powers{"a": 500, "b": 100, "c": 100, "d": 50, "e": 50, "f": 100, "g": 100}
	founders = []string{"a", "b", "c", "d", "e"}
	// founded is what a cap of a quarter makes of the founders, in percent.
	founded = powers{"a": 25, "b": 25, "c": 25, "d": 12, "e": 12}
)

func (c *chain) connectFollowed(id string, validators powers) *followedChain {
	f := &followedChain{chain: c, id: id, store: cosmos.NewRootStore(dbm.NewMemDB(), log.NewNopLogger()), bonded: powers{}, keys: map[string]string{}, stakes: powers{}}
	f.store.MountStoreWithDB(storetypes.NewKVStoreKey(stakingtypes.StoreKey), storetypes.StoreTypeIAVL, nil)
	require.NoError(c, f.store.LoadLatestVersion())
	for name, power := range validators {
		f.bonded["hub/"+name] = power
		f.edit(name, "hub/"+name, "")
	}
	client := ibctm.NewClientState(id, ibctm.DefaultTrustLevel, unbonding/2, unbonding, time.Minute, clienttypes.NewHeight(1, 1), commitmenttypes.GetSDKSpecs(), nil)
	first := ibctm.NewConsensusState(c.now, commitmenttypes.NewMerkleRoot(f.store.Commit().Hash), f.bonded.set().Hash())
	f.clientID = must(c.app.IBCKeeper.ClientKeeper.CreateClient(c.state(), ibctm.ModuleName, c.app.Codec.MustMarshal(client), c.app.Codec.MustMarshal(first)))
	return f
}

func (f *followedChain) terms() *followtypes.Terms {
	return &followtypes.Terms{
		ClientId: f.clientID, ChainId: f.id, MinOptedIn: types.Fraction{Numerator: 1, Denominator: 2}, PowerCap: types.Fraction{Numerator: 1, Denominator: 4},
		Delay: followDelay * time.Second, Step: followStep * time.Second, Pay: types.Fraction{Numerator: 1, Denominator: 2},
	}
}

func hubOperator(name string) string {
	return sdk.MustBech32ifyAddressBytes("hubvaloper", operator(name))
}

// edit stores a validator as the SDK's staking does.
func (f *followedChain) edit(name, key, details string, changes ...func(*stakingtypes.Validator)) {
	validator := must(stakingtypes.NewValidator(hubOperator(name), must(cryptocodec.FromCmtPubKeyInterface(consensusKey(key).PubKey())),
		stakingtypes.Description{Moniker: name, Details: details}))
	validator.Status = stakingtypes.Bonded
	for _, change := range changes {
		change(&validator)
	}
	f.keys[name] = key
	f.put(stakingtypes.GetValidatorKey(operator(name)), f.app.Codec.MustMarshal(&validator))
}

func (f *followedChain) put(key, value []byte) {
	f.store.GetStoreByName(stakingtypes.StoreKey).(storetypes.KVStore).Set(key, value)
}

func (f *followedChain) proven(key []byte, height uint64) (value, proof []byte) {
	answer := must(f.store.Query(&storetypes.RequestQuery{Path: "/staking/key", Data: key, Height: int64(height), Prove: true}))
	return answer.Value, f.app.Codec.MustMarshal(new(must(commitmenttypes.ConvertProofs(answer.ProofOps))))
}

func (f *followedChain) changeClient(change func(*ibctm.ClientState)) {
	client, _ := f.app.IBCKeeper.ClientKeeper.GetClientState(f.state(), f.clientID)
	change(client.(*ibctm.ClientState))
	f.app.IBCKeeper.ClientKeeper.SetClientState(f.state(), f.clientID, client)
}

func (f *followedChain) header() uint64 { return f.headerAt(f.now) }

// headerAt commits the store, and gives the chain's client a header of it.
func (f *followedChain) headerAt(at time.Time) uint64 {
	f.put(stakingtypes.LastTotalPowerKey, f.app.Codec.MustMarshal(&sdk.IntProto{Int: math.NewInt(cmp.Or(f.staked, f.bonded.set().TotalVotingPower()))}))
	for _, name := range slices.Sorted(maps.Keys(f.keys)) {
		stake := &gogotypes.Int64Value{Value: cmp.Or(f.stakes[name], f.bonded[f.keys[name]], 1)}
		f.put(stakingtypes.GetLastValidatorPowerKey(operator(name)), f.app.Codec.MustMarshal(stake))
	}
	commit, clients := f.store.Commit(), f.app.IBCKeeper.ClientKeeper
	height := clienttypes.NewHeight(clienttypes.ParseChainID(f.id), uint64(commit.Version))
	clients.SetClientConsensusState(f.state(), f.clientID, height, ibctm.NewConsensusState(at, commitmenttypes.NewMerkleRoot(commit.Hash), f.bonded.set().Hash()))
	f.changeClient(func(client *ibctm.ClientState) { client.LatestHeight = height })
	return height.RevisionHeight
}

func (f *followedChain) setProof() *followtypes.MsgProveSet { return f.setProofOf(f.header()) }

func (f *followedChain) setProofOf(height uint64) *followtypes.MsgProveSet {
	msg := &followtypes.MsgProveSet{Signer: account("user").String(), ClientId: f.clientID, Height: height, Validators: followtypes.ProviderValidators(f.bonded.set())}
	msg.StakedPower, msg.Proof = f.proven(stakingtypes.LastTotalPowerKey, height)
	return msg
}

// listing is signed by the listed key, after any changes.
func (f *followedChain) listing(name, key string, changes ...func(*types.Listing)) *types.Listing {
	listing := &types.Listing{
		ChainId: chainID, ProviderChainId: f.id, Operator: hubOperator(name), Name: name, Payee: account(name).String(),
		PubKey: types.PublicKey{Ed25519: consensusKey(key).PubKey().Bytes()}, Proof: types.ListingProof{Height: 1, Time: f.now},
	}
	for _, change := range changes {
		change(listing)
	}
	listing.Proof.Signature = must(consensusKey(key).Sign(cmttypes.ProposalSignBytes(listing.ChainId, listing.Proposal())))
	return listing
}

func (f *followedChain) recordProof(name string, listing *types.Listing) *followtypes.MsgProveOptIn {
	msg := &followtypes.MsgProveOptIn{Signer: account("user").String(), ClientId: f.clientID, Height: f.header(), Listing: listing}
	msg.Record, msg.Proof = f.proven(stakingtypes.GetValidatorKey(operator(name)), msg.Height)
	msg.Stake, msg.StakeProof = f.proven(stakingtypes.GetLastValidatorPowerKey(operator(name)), msg.Height)
	return msg
}

// tagged has a validator put a listing's tag in its details, beside one for another chain.
func (f *followedChain) tagged(name string, listing *types.Listing) *followtypes.MsgProveOptIn {
	f.edit(name, "hub/"+name, "Since 2019. "+(&types.Listing{}).Tag()+" "+listing.Tag())
	return f.recordProof(name, listing)
}

func (f *followedChain) optIn(names ...string) {
	f.Helper()
	for _, name := range names {
		f.do(f.tagged(name, f.listing(name, name)))
	}
}

func (f *followedChain) optOut(name string) {
	f.Helper()
	f.edit(name, "hub/"+name, "")
	f.do(f.recordProof(name, nil))
}

func (f *followedChain) run(names ...string) {
	for _, name := range names {
		f.beating[name] = true
		delete(f.down, name)
	}
}

func (f *followedChain) stop(name string) {
	f.down[name] = true
	delete(f.beating, name)
}

func (f *followedChain) followed() []followtypes.Following {
	var answer followtypes.QueryFollowingResponse
	f.query("/changeover.follow.v1.Query/Following", &followtypes.QueryFollowingRequest{}, &answer)
	return answer.Following
}

func (f *followedChain) standings() map[string]followtypes.Standing {
	standings := map[string]followtypes.Standing{}
	for _, optIn := range f.followed()[0].OptIns {
		standings[optIn.Listing.Name] = optIn.Standing
	}
	return standings
}

// seat is a key's power in the set that CometBFT was last given.
func (f *followedChain) seat(key string) int64 {
	if _, validator := f.sets[f.height+2].GetByAddress(consAddress(key)); validator != nil {
		return validator.VotingPower
	}
	return 0
}

// requireSeats checks that set, in whole percent.
func (f *followedChain) requireSeats(want powers) {
	f.Helper()
	got := powers{}
	for key := range want {
		got[key] = 100 * f.seat(key) / following.WholePower
	}
	require.Equal(f, want, got)
	require.Equal(f, len(want), f.sets[f.height+2].Size())
}

// steps makes a block for each, a step after the last.
func (f *followedChain) steps(count int) {
	f.Helper()
	for range count {
		f.now = f.now.Add(followStep * time.Second)
		f.block()
	}
}

func (f *followedChain) plan(terms *followtypes.Terms) {
	f.Helper()
	f.do(plan(f, terms, types.Rules{Patience: 30 * time.Second}))
	f.block()
	f.do(f.setProof())
}

func planToFollow(t testing.TB) *followedChain {
	f := newChain(t, oldSet).connectFollowed("meridian-1", hubSet)
	f.plan(f.terms())
	return f
}

func followingFounders(t testing.TB) *followedChain {
	f := planToFollow(t)
	f.optIn(founders...)
	f.run(founders...)
	f.until(types.PhaseSwitched)
	f.blocks(2)
	f.requireSeats(founded)
	return f
}

func TestAChainFollowsAnotherAndReturnsToItsStaking(t *testing.T) {
	f := planToFollow(t)
	for _, name := range founders {
		f.send(f.tagged(name, f.listing(name, name)))
	}
	f.run(founders...)
	require.True(t, f.validatorStatus("e").Awaited, "it can get ready while its proof waits")
	require.False(t, f.validatorStatus("f").Awaited)
	f.blocks(followDelay - len(founders) - 1)
	require.Contains(t, f.status().Gate.Reason, "is proven, and waits")

	f.until(types.PhaseSwitched)
	f.requireSet(f.status().Changeover.HandoffHeight, oldSet)
	f.requireSeats(founded)
	f.blocks(3)
	require.Empty(t, f.status().Alarm)
	require.EqualValues(t, 800, f.followed()[0].SeatedPower)
	require.True(t, f.validatorStatus("old1").MayLeave)
	require.False(t, f.validatorStatus("a").Awaited, "the seated send no heartbeats")
	require.Positive(t, f.balance(account("d")))
	require.InDelta(t, 2*f.balance(account("d")), f.balance(account("a")), 10)

	f.handOver(&types.StakingTerms{}, oldSet)
	f.block()
	require.Empty(t, f.followed())
	require.True(t, f.validatorStatus("a").MayLeave)
	require.ErrorIs(t, f.try(f.setProof()), followtypes.ErrNotFollowed)
}

func TestOneWhoOptsInAndNeverStartsIsNeverSeated(t *testing.T) {
	f := newChain(t, oldSet).connectFollowed("meridian-1", hubSet)
	terms := f.terms()
	terms.PowerCap, terms.MinOptedIn = types.Fraction{Numerator: 1, Denominator: 1}, types.Fraction{Numerator: 1, Denominator: 4}
	f.plan(terms)
	f.optIn(founders...)
	f.run("b", "c")
	f.blocks(60)
	require.Contains(t, f.status().Gate.Reason, "less than 1/4 of the power")
	f.run("d", "e")
	f.blocks(20)
	require.Contains(t, f.status().Gate.Reason, "may yet be ready")

	f.until(types.PhaseSwitched)
	f.now = f.now.Add(2 * time.Hour) // past any hold
	f.steps(30)
	f.requireSeats(powers{"b": 33, "c": 33, "d": 16, "e": 16})
	require.Nil(t, f.status().HeldSince)
	require.Equal(t, followtypes.StandingCandidate, f.standings()["a"])
	require.False(t, f.validatorStatus("a").MayLeave)
}

func TestSeatsFollowStakeAndOptInsOneStepAtATime(t *testing.T) {
	f := followingFounders(t)
	f.bonded["hub/b"] = 50
	f.do(f.setProof())
	f.optIn("f")
	f.run("f")
	f.optOut("e")
	f.blocks(followDelay - 1)
	f.requireSeats(founded)

	f.steps(1)
	require.EqualValues(t, following.WholePower/100, f.seat("f"))
	f.steps(23)
	require.False(t, f.validatorStatus("e").MayLeave)
	f.steps(1)
	f.requireSeats(powers{"a": 25, "b": 12, "c": 25, "d": 12, "f": 25})
	f.blocks(3)
	require.True(t, f.validatorStatus("e").MayLeave)
	require.Zero(t, f.countEvents("changeover.v1.EventUpdateHeld"))
}

func TestAnAbsentFollowerLosesItsSeatAndRegainsItByAHeartbeat(t *testing.T) {
	f := followingFounders(t)
	f.stop("a")
	f.blocks(2 * followStep)
	f.requireSeats(powers{"b": 25, "c": 25, "d": 25, "e": 25})
	require.Equal(t, 1, f.countEvents("changeover.follow.v1.EventUnseated"))
	require.Contains(t, f.status().Alarm, "less than 1/2 of the power")
	f.blocks(3 * followStep)
	require.Zero(t, f.seat("a"))

	f.run("a")
	f.blocks(followStep)
	require.EqualValues(t, following.WholePower/100, f.seat("a"))
	require.Empty(t, f.status().Alarm)
}

func TestAHeartbeatFromBeforeAnAbsenceWinsNoSeatBack(t *testing.T) {
	f := newChain(t, oldSet).connectFollowed("meridian-1", hubSet)
	f.do(plan(f, f.terms(), types.Rules{HeartbeatLife: 10 * followStep * time.Second}))
	f.block()
	f.do(f.setProof())
	f.optIn(founders...)
	f.run(founders...)
	f.until(types.PhaseSwitched)
	f.stop("a")
	f.blocks(2 * followStep)
	for range 3 * followStep {
		require.Zero(t, f.seat("a"))
		f.block()
	}

	f.run("a")
	f.blocks(2 * followStep)
	require.Positive(t, f.seat("a"))
}

func TestAHeartbeatThatLandsAfterItsSendersAbsenceWinsNoSeatBack(t *testing.T) {
	f := newChain(t, oldSet).connectFollowed("meridian-1", hubSet)
	f.do(plan(f, f.terms(), types.Rules{HeartbeatLife: 10 * followStep * time.Second}))
	f.block()
	f.do(f.setProof())
	f.optIn(founders...)
	f.run(founders...)
	f.until(types.PhaseSwitched)
	f.steps(11) // so the chain has no heartbeat of it left
	late := f.heartbeat("a", f.height-1)
	f.stop("a")
	f.blocks(4 * followStep)
	f.do(late)
	for range 8 * followStep {
		require.Zero(t, f.seat("a"))
		f.block()
	}
	var genesis followtypes.GenesisState
	f.app.Codec.MustUnmarshalJSON(must(f.app.Modules.ExportGenesisForModules(f.state(), f.app.Codec, []string{followtypes.ModuleName}))[followtypes.ModuleName], &genesis)
	require.Empty(t, genesis.Pace.Suspended, "nothing is kept once such heartbeats have expired")

	f.run("a")
	f.blocks(2 * followStep)
	require.Positive(t, f.seat("a"))
}

func TestSigningTwiceBarsTheOperatorWithAllItsKeys(t *testing.T) {
	f := followingFounders(t)
	offence := f.height
	f.do(f.tagged("d", f.listing("d", "d2")))
	f.run("d2")
	f.steps(30)
	f.requireSeats(powers{"a": 25, "b": 25, "c": 25, "d2": 12, "e": 12})

	f.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "d", 1, offence, f.now)
	f.block()
	f.requireSeats(powers{"a": 25, "b": 25, "c": 25, "e": 25})
	require.Equal(t, followtypes.StandingBarred, f.standings()["d"])
	require.Equal(t, 1, f.countEvents("changeover.follow.v1.EventBarred"))
	require.ErrorContains(t, f.try(f.tagged("d", f.listing("d", "d3"))), "has signed twice")
	f.steps(3)
	require.Zero(t, f.seat("d2"))
	require.False(t, f.validatorStatus("d2").Awaited)
}

func TestNewTermsKeepTheOptInsAndACancelledPlanChangesNothing(t *testing.T) {
	f := followingFounders(t)
	denying := f.terms()
	denying.Deny = []string{account("e").String()} // under any prefix
	f.plan(denying)
	f.blocks(3)
	require.Len(t, f.followed(), 2)
	f.do(&types.MsgCancel{Authority: governance})
	f.blocks(followDelay + followStep)
	require.Len(t, f.followed(), 1)
	f.requireSeats(founded)

	f.plan(denying)
	f.until(types.PhaseSwitched)
	f.requireSeats(powers{"a": 25, "b": 25, "c": 25, "d": 25})
	require.Equal(t, followtypes.StandingDenied, f.standings()["e"])

	f.plan(denying) // a drill
	f.until(types.PhaseSwitched)
	f.steps(3)
	f.requireSeats(powers{"a": 25, "b": 25, "c": 25, "d": 25})
	require.Empty(t, f.status().Alarm)
}

func TestAChainMovesOnToFollowAnother(t *testing.T) {
	first := followingFounders(t)
	others := powers{"w": 1, "x": 1, "y": 1, "z": 1, "stranger": 1}
	second := first.connectFollowed("sorrel-1", others)
	terms := second.terms()
	terms.Allow = []string{hubOperator("w"), hubOperator("x"), hubOperator("y"), hubOperator("z")}
	second.plan(terms)
	second.optIn(slices.Sorted(maps.Keys(others))...)
	first.do(first.setProof())
	first.blocks(3)
	for _, name := range []string{"a", "e"} { // without both there would be no quorum
		delete(first.beating, name)
		first.do(first.notice(name))
	}
	first.blocks(3 * followStep)
	require.Len(t, first.status().Shed, 1, "it counts against the cap on shedding for as long as the plan waits")

	second.startBeating(others)
	second.until(types.PhaseSwitched)
	second.requireSeats(powers{"w": 25, "x": 25, "y": 25, "z": 25})
	require.ErrorIs(t, first.try(first.setProof()), followtypes.ErrNotFollowed)
}

func TestAnExportKeepsSeatsWaitingProofsAndBars(t *testing.T) {
	restart := func(f *followedChain) {
		h, beating := &providerStore{chain: f.chain}, f.beating
		h.restartFromExport()
		f.chain, h.beating = h.chain, beating
	}
	f := planToFollow(t)
	f.optIn(founders...)
	f.run(founders...)
	f.block()
	restart(f)
	f.until(types.PhaseCommitted)
	restart(f)
	f.until(types.PhaseSwitched)
	f.blocks(2)
	f.requireSeats(founded)

	f.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "d", 1, f.height, f.now)
	f.bonded["hub/e"] = 100
	f.do(f.setProof())
	f.optIn("e", "f") // the first has outgrown its proven stake
	f.run("f")
	f.blocks(3)
	before := f.standings()
	restart(f)
	require.Equal(t, before, f.standings())
	f.steps(35)
	f.requireSeats(powers{"a": 25, "b": 18, "c": 18, "e": 18, "f": 18})
}

func TestAGenesisOnWhichFollowingCouldFailABlockIsRefused(t *testing.T) {
	f := followingFounders(t)
	exported := must(f.app.Modules.ExportGenesisForModules(f.state(), f.app.Codec, []string{followtypes.ModuleName}))[followtypes.ModuleName]
	for says, spoil := range map[string]func(*followtypes.GenesisState){
		"no proofs of":     func(g *followtypes.GenesisState) { g.Proofs = nil },
		"no pace":          func(g *followtypes.GenesisState) { g.Pace = nil },
		"no listing has":   func(g *followtypes.GenesisState) { g.Listings = nil },
		"add up to":        func(g *followtypes.GenesisState) { g.Seatings[0].Seats[0].Power++ },
		"not positive":     func(g *followtypes.GenesisState) { g.Proofs[0].Provider.Set.Members[0].Power = -1 },
		"only one seating": func(g *followtypes.GenesisState) { g.Seatings = append(g.Seatings, g.Seatings...) },
	} {
		var genesis followtypes.GenesisState
		f.app.Codec.MustUnmarshalJSON(exported, &genesis)
		spoil(&genesis)
		require.ErrorContains(t, genesis.Validate(), says)
	}
}

// Such a chain's x/upgrade has never heard of the module, so its next upgrade begins it anew.
func TestAChainThatGainedTheSourceBySwappingBinariesSurvivesItsNextUpgrade(t *testing.T) {
	f := followingFounders(t)
	before, versions := f.followed(), f.app.Modules.GetVersionMap()
	delete(versions, followtypes.ModuleName)
	must(f.app.Modules.RunMigrations(f.state(), module.NewConfigurator(f.app.Codec, nil, nil), versions))
	f.steps(2)
	require.Equal(t, before, f.followed())
	f.requireSeats(founded)
}
