package gather

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cosmos/cosmos-sdk/types/query"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/types"
)

type followSource struct{}

func (followSource) describe(plan types.Plan, described *overview.Plan) {
	if terms, follows := followtypes.TermsOf(plan); follows {
		described.Follow = new(terms.WithDefaults())
		described.Words = fmt.Sprintf("follow %s, %s, with none of its stake at risk", overview.Plain(terms.ChainId), payWords(terms.Pay))
	}
}

func (followSource) names(ctx context.Context, n Network, _ *overview.Plan, visit func(types.PublicKey, string)) error {
	answer, err := followtypes.NewQueryClient(n.Chain).Following(ctx, &followtypes.QueryFollowingRequest{})
	for _, following := range answer.GetFollowing() {
		for _, o := range following.OptIns {
			visit(o.Listing.PubKey, o.Listing.Name)
		}
	}
	return err
}

var optInStates = map[followtypes.Standing]overview.OptInState{
	followtypes.StandingWaiting: overview.Delayed, followtypes.StandingCandidate: overview.Candidate, followtypes.StandingSeated: overview.Seated,
	followtypes.StandingDenied: overview.Denied, followtypes.StandingBarred: overview.Barred, followtypes.StandingResigned: overview.Resigned,
}

func (followSource) watch(ctx context.Context, n Network, p *overview.Picture) error {
	answer, err := followtypes.NewQueryClient(n.Chain).Following(ctx, &followtypes.QueryFollowingRequest{})
	var like string
	if known := slices.Concat(p.Old.Validators, p.New.Validators); len(known) > 0 {
		like = known[0].Address
	}
	for _, f := range answer.GetFollowing() {
		followed := overview.Followed{
			Chain: overview.Plain(f.Terms.ChainId), InPower: f.InPower, Proven: f.Provider.Set.GetTime(),
			Seated: f.SeatedPower, Total: f.TotalPower, Trouble: overview.Plain(f.Trouble), OptIns: []overview.OptIn{},
		}
		for _, o := range f.OptIns {
			address := types.MemberOf(o.Listing.PubKey, 0).Address
			followed.OptIns = append(followed.OptIns, overview.OptIn{
				Name: overview.Plain(cmp.Or(o.Listing.Name, o.Operator)), Operator: overview.Plain(o.Operator),
				Address: Readdress(like, address[:]), Power: o.ProviderPower, State: optInStates[o.Standing],
			})
		}
		slices.SortStableFunc(followed.OptIns, func(a, b overview.OptIn) int { return cmp.Compare(b.Power, a.Power) })
		p.Followed = append(p.Followed, followed)
	}
	return err
}

// ClientOfProvider is the client under the chain's connection to the provider, or else its only client of that.
func (n Network) ClientOfProvider(ctx context.Context) (string, error) {
	if connection, err := n.onlyConnectionToProvider(ctx); err == nil {
		end, err := n.Chain.Connection(ctx, connection)
		if err != nil {
			return "", err
		}
		return end.ClientId, nil
	}
	switch clients, err := n.Chain.ClientsOf(ctx, n.Provider.ID()); {
	case err != nil:
		return "", err
	case len(clients) == 0:
		return "", fmt.Errorf("%s has no client of %s: have a relayer create one", n.Chain.ID(), n.Provider.ID())
	case len(clients) > 1:
		return "", fmt.Errorf("several clients claim to be of %s (%s): name the one that you know with --client", n.Provider.ID(), overview.Some(clients, 10))
	default:
		return clients[0], nil
	}
}

// A Comparison is of the headers that a client holds with the provider's own.
type Comparison struct {
	Forged []int64
	// Unchecked is set if there are more than were read, or the provider's node lacks some.
	Unchecked bool
}

// mostCompared bounds the questions. A client that has carried transfers for weeks holds many thousands of headers.
const mostCompared = 200

// CompareClient looks past the newest header. Anyone can make a client from validators of their own, bring it to true headers, and forge from the first.
func (n Network) CompareClient(ctx context.Context, clientID string) (c Comparison, _ error) {
	queries := clienttypes.NewQueryClient(n.Chain)
	held := map[clienttypes.Height]clienttypes.ConsensusStateWithHeight{}
	for _, reverse := range []bool{false, true} {
		answer, err := queries.ConsensusStates(ctx, &clienttypes.QueryConsensusStatesRequest{
			ClientId: clientID, Pagination: &query.PageRequest{Limit: mostCompared / 2, Reverse: reverse},
		})
		if err != nil {
			return c, err
		}
		for _, state := range answer.ConsensusStates {
			held[state.Height] = state
		}
	}
	c.Unchecked = len(held) >= mostCompared
	for _, one := range each(ctx, slices.Collect(maps.Values(held)), func(ctx context.Context, state clienttypes.ConsensusStateWithHeight) Comparison {
		var ours ibctm.ConsensusState
		height := int64(state.Height.RevisionHeight)
		theirs, err := n.Provider.LightBlock(ctx, height)
		if err != nil || state.Height != n.Provider.IBCHeight(height) || ours.Unmarshal(state.ConsensusState.GetValue()) != nil {
			return Comparison{Unchecked: true}
		}
		client := ibcclient.Client{ID: clientID, State: &ibctm.ClientState{LatestHeight: state.Height}, Consensus: &ours}
		if agrees, err := client.Agrees(ctx, n.Provider, theirs); agrees || err != nil {
			return Comparison{Unchecked: err != nil}
		}
		return Comparison{Forged: []int64{height}}
	}) {
		c.Forged, c.Unchecked = append(c.Forged, one.Forged...), c.Unchecked || one.Unchecked
	}
	slices.Sort(c.Forged)
	return c, nil
}
