package courier

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/crypto/tmhash"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/gogoproto/proto"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/followed"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/module/listing"
	followtypes "example.org/changeover/x/changeover/follow/types"
)

// In these tests A follows B. It lacks the module, so its endpoints answer for that. Whole runs are in lab/e2e.

const (
	followingPath = "/changeover.follow.v1.Query/Following"
	listingPath   = "/changeover.follow.v1.Query/Listing"
	heightsPath   = "/ibc.core.client.v1.Query/ConsensusStateHeights"
	bondedPath    = "/cosmos.staking.v1beta1.Query/Validators"
)

// answering is an endpoint with its own answers to some queries.
func answering(t *testing.T, node string, answers map[string]proto.Message) string {
	encoded := map[any][]byte{}
	for path, answer := range answers {
		value, err := proto.Marshal(answer)
		require.NoError(t, err)
		encoded[path] = value
	}
	return inFrontOf(t, node, func(q *question) any {
		if value, found := encoded[q.Params["path"]]; found {
			return queryResult(value)
		}
		return nil
	})
}

func planOf(p *ibcclienttest.Pair, provider followtypes.Provider, optIns ...followtypes.OptIn) *followtypes.QueryFollowingResponse {
	terms := followtypes.Terms{ClientId: firstClient, ChainId: p.B.ID(), Delay: time.Second}.WithDefaults()
	return &followtypes.QueryFollowingResponse{Following: []followtypes.Following{{Terms: terms, Provider: provider, OptIns: optIns}}}
}

func TestAForkIsReportedThoughAnEndpointHidesThePlan(t *testing.T) {
	t.Parallel()
	otherState := func(h *cmttypes.Header) { h.AppHash = tmhash.Sum(h.AppHash) }
	for name, forge := range map[string]func(*ibcclienttest.Pair) int64{
		"of the set": func(p *ibcclienttest.Pair) int64 {
			return p.B.Forge(p.Link.A, func(h *cmttypes.Header) { h.NextValidatorsHash = tmhash.Sum(nil) })
		},
		"far above the tip": func(p *ibcclienttest.Pair) int64 {
			return p.B.Forge(p.Link.A, func(h *cmttypes.Header) { h.Height += 1e9 })
		},
		"far above a provider that then changes hands": func(p *ibcclienttest.Pair) int64 {
			defer p.B.SwapValidators()
			return p.B.Forge(p.Link.A, func(h *cmttypes.Header) { h.Height += 1e9 })
		},
		"among other forgeries, and under a true header": func(p *ibcclienttest.Pair) int64 {
			defer p.B.Forge(p.Link.A, func(*cmttypes.Header) {})
			for range 3 {
				p.B.Forge(p.Link.A, otherState)
			}
			return p.B.Forge(p.Link.A, otherState)
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
			sound := clientHeight(t, p.A, firstClient)
			refutation, err := p.Link.ToA().Refute(t.Context(), sound, 0)
			require.NoError(t, err)
			require.Empty(t, refutation, "a true header")

			// The headers of a busy client are too many to list.
			forged, unlisted := forge(p), p.Link.ToA()
			unlisted.To.Chain, err = ibcclient.Dial(p.A.ID(), answering(t, p.A.RPC, map[string]proto.Message{heightsPath: &clienttypes.QueryConsensusStateHeightsResponse{}}))
			require.NoError(t, err)
			refutation, err = unlisted.Refute(t.Context(), forged, sound)
			require.NoError(t, err)
			require.NotEmpty(t, refutation)

			plan := planOf(p, followtypes.Provider{}, followtypes.OptIn{Waiting: &followtypes.Entry{Height: uint64(forged)}})
			c, _ := start(t, Config{
				Chain:    endpoints(t, p.A.ID(), fundedKey, p.A.RPC, answering(t, p.A.RPC, map[string]proto.Message{followingPath: plan})),
				Provider: endpoints(t, p.B.ID(), fundedKey, p.B.RPC),
			})
			awaitStatus(t, c, p.A.ID(), func(s Status) bool { return s.Subject == "forks of "+p.B.ID() && s.Paid == 1 })
			client, err := p.A.Client(t.Context(), firstClient)
			require.NoError(t, err)
			require.True(t, client.Frozen())
		})
	}
}

// ibc-go prunes one expired header at each update, so a client that was recovered still has the one of the set that counts.
func TestAForkIsNotRefutedFromAHeaderThatIsAboutToExpire(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{TrustingPeriod: 4 * time.Minute})
	sound := clientHeight(t, p.A, firstClient)
	later := p.B.Forge(p.Link.A, func(*cmttypes.Header) {})
	forged := p.B.Forge(p.Link.A, func(h *cmttypes.Header) { h.AppHash = tmhash.Sum(h.AppHash) })
	refutation, err := p.Link.ToA().Refute(t.Context(), forged, sound)
	require.NoError(t, err)
	var header ibctm.Header
	require.NoError(t, header.Unmarshal(refutation[0].(*clienttypes.MsgUpdateClient).ClientMessage.Value))
	require.EqualValues(t, later, header.TrustedHeight.RevisionHeight)
}

// clerk takes the place of the module: it keeps the proofs that it is given, and refuses one name's listing.
type clerk struct {
	ibcclient.Submitter
	taken []string // the listings' names, or "out"
}

func (c *clerk) Submit(_ context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
	proof, _ := msgs[len(msgs)-1].(*followtypes.MsgProveOptIn)
	switch name := proof.GetListing().GetName(); name {
	case "Refused":
		return nil, &ibcclient.Refusal{Codespace: followtypes.ModuleName, Code: followtypes.ErrInvalidListing.ABCICode()}
	case "":
		c.taken = append(c.taken, "out")
	default:
		c.taken = append(c.taken, name)
	}
	return &ibcclient.Receipt{}, nil
}

func TestOnlyWhatARecordProvesAndTheChainLacksIsPaidFor(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	p.B.KeepAllStates()
	bonded, err := followed.Bonded(t.Context(), p.B.Chain)
	require.NoError(t, err)
	operator, keyHash := bonded[0].OperatorAddress, bonded[0].KeyHash()

	folder, listings := t.TempDir(), map[string]*listing.Listing{}
	for name, of := range map[string]string{"Alder": operator, "Birch": operator, "Refused": operator, "Lapsed": operator, "Copied": sdk.ValAddress("another").String()} {
		listings[name] = &listing.Listing{Chain: p.A.ID(), Name: name, Provider: p.B.ID(), Operator: of}
		require.NoError(t, listings[name].Sign(listing.LocalKey{PrivKey: ed25519.GenPrivKeyFromSecret([]byte(name))}, 1, time.Now()))
		text, err := json.Marshal(listings[name])
		require.NoError(t, err)
		if name == "Lapsed" { // only the chain still has it
			text = []byte("gone")
		}
		require.NoError(t, os.WriteFile(filepath.Join(folder, name+".json"), text, 0o600))
	}
	tag := func(name string) string { return listings[name].Message().Tag() }
	alder := &followtypes.Entry{Tag: tag("Alder"), KeyHash: keyHash}

	for name, c := range map[string]struct {
		details, claimed string // as they are, and as an endpoint lists them
		known            followtypes.OptIn
		denied           bool
		want             []string
		risk             Cause
	}{
		"an opt-in":                   {details: "Since 2019. " + tag("Alder"), want: []string{"Alder"}},
		"one that is known":           {details: tag("Alder"), known: followtypes.OptIn{Entry: alder}},
		"one that the terms deny":     {details: tag("Alder"), denied: true},
		"one that has lapsed":         {details: tag("Lapsed"), want: []string{"Lapsed"}},
		"one that is outdated":        {details: tag("Alder"), known: followtypes.OptIn{Entry: alder, Outdated: true}, want: []string{"Alder"}},
		"another operator's tag":      {details: tag("Copied")},
		"a new key on the provider":   {details: tag("Alder"), known: followtypes.OptIn{Entry: &followtypes.Entry{Tag: alder.Tag}}, want: []string{"Alder"}},
		"a new listing":               {details: tag("Birch"), known: followtypes.OptIn{Entry: alder}, want: []string{"Birch"}},
		"a new one beside the old":    {details: tag("Birch") + " " + tag("Alder"), known: followtypes.OptIn{Entry: alder}},
		"a new one that is refused":   {details: tag("Refused"), known: followtypes.OptIn{Entry: alder}, want: []string{"out"}, risk: BadListing},
		"an opt-out":                  {known: followtypes.OptIn{Entry: alder}, want: []string{"out"}},
		"one within the delay":        {known: followtypes.OptIn{Waiting: alder}},
		"an opt-in that was made up":  {claimed: tag("Alder")},
		"an opt-out that was made up": {details: tag("Alder"), claimed: "none", known: followtypes.OptIn{Entry: alder}},
	} {
		t.Run(name, func(t *testing.T) {
			var validator stakingtypes.Validator
			p.B.AtEndBlock(func(ctx sdk.Context) {
				validator, _ = p.B.App.StakingKeeper.GetValidatorByConsAddr(ctx, keyHash)
				validator.Description.Details = c.details
				err = p.B.App.StakingKeeper.SetValidator(ctx, validator)
			})
			require.NoError(t, err)
			p.B.WaitBlocks(3)
			lies := map[string]proto.Message{}
			if validator.Description.Details = c.claimed; c.claimed != "" {
				lies[bondedPath] = &stakingtypes.QueryValidatorsResponse{Validators: []stakingtypes.Validator{validator}}
			}
			remembering := answering(t, p.A.RPC, map[string]proto.Message{listingPath: &followtypes.QueryListingResponse{Listing: listings["Lapsed"].Message()}})
			module := &clerk{Submitter: p.Link.A.Sender}
			hosts, err := dialAll(Config{Chain: endpoints(t, p.A.ID(), fundedKey, remembering), Provider: endpoints(t, p.B.ID(), fundedKey, answering(t, p.B.RPC, lies))},
				func(*ibcclient.Account) ibcclient.Submitter { return module })
			require.NoError(t, err)
			hosts[0].forDuties = &dutySender{Submitter: module}
			board := &statusBoard{log: slog.New(slog.DiscardHandler)}
			shelf := newListingShelf([]string{folder}, p.A.ID(), board.line("", "listings"))
			shelf.read(t.Context(), 0)
			require.Contains(t, board.statuses()[0].Detail, "Lapsed.json: it is not a listing")

			c.known.Operator = operator
			plan := planOf(p, followtypes.Provider{Set: &followtypes.ProvenSet{Members: []followtypes.ProvenMember{{KeyHash: keyHash, Power: 1}}}}, c.known).Following[0]
			if c.denied {
				plan.Terms.Deny = []string{operator}
			}
			err = (&optInProver{follower{hosts[0], hosts[1]}, board.line("", "opt-ins"), shelf}).tend(t.Context(), plan)
			require.Equal(t, c.risk, riskOf(err).Cause, err)
			require.Equal(t, c.want, module.taken)
		})
	}
}

func TestWhenASetIsDue(t *testing.T) {
	at := func(hours int) time.Time { return time.Unix(1e9, 0).Add(time.Duration(hours) * time.Hour) }
	proven := func(hours int, hash string) *followtypes.ProvenSet {
		return &followtypes.ProvenSet{Height: uint64(hours), Time: at(hours), Hash: []byte(hash)}
	}
	tip := &cmttypes.Header{Height: 20, Time: at(20), NextValidatorsHash: []byte("now")}
	for name, c := range map[string]struct {
		followtypes.Provider
		approved int
		due      bool
	}{
		"none is known":                 {due: true},
		"the tip is before the plan":    {approved: 20},
		"nothing has changed":           {Provider: followtypes.Provider{Set: proven(13, "now")}},
		"a third of the silence":        {Provider: followtypes.Provider{Set: proven(12, "now")}, due: true},
		"a later plan":                  {Provider: followtypes.Provider{Set: proven(18, "now")}, approved: 19, due: true},
		"it has changed":                {Provider: followtypes.Provider{Set: proven(18, "then")}, due: true},
		"another waits":                 {Provider: followtypes.Provider{Waiting: proven(18, "then")}},
		"the endpoint lags":             {Provider: followtypes.Provider{Set: proven(21, "later")}},
		"the same was refused":          {Provider: followtypes.Provider{Set: proven(1, "then"), Refused: proven(18, "now")}},
		"it is back from a refused one": {Provider: followtypes.Provider{Set: proven(17, "now"), Refused: proven(18, "then")}, due: true},
	} {
		plan := followtypes.Following{Terms: followtypes.Terms{}.WithDefaults(), Approved: at(c.approved), Provider: c.Provider}
		require.Equal(t, c.due, setIsDue(plan, tip), name)
	}
}

func TestOnePairOfEndpointsNeitherHidesARiskNorIsOneByBeingDown(t *testing.T) {
	down, halted := Risk{Cause: Unreachable}, Risk{Cause: Halted}
	require.Zero(t, riskOfAll([]Risk{down, {}}))
	require.Equal(t, down, riskOfAll([]Risk{down, down}))
	require.Equal(t, halted, riskOfAll([]Risk{{}, down, halted}))
}
