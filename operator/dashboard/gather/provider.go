package gather

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cosmos/cosmos-sdk/types/query"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
)

// ErrNoProvider means that no endpoint of the provider was given.
var ErrNoProvider = errors.New("the provider's address is needed: give --provider RPC, or a --config with a [provider]")

// A ProviderRoute is a connection between the chain and the provider, as both ends describe it.
type ProviderRoute struct {
	Connection, ProviderConnection string
	Transfers                      []ibcclient.Channel // its open transfer channels; A is the chain's end
	TrustLevel                     ibctm.Fraction      // of the provider's client of the chain
}

// PunishingRoute says how to get a route that passes [ProviderRoute.CheckTrustLevel].
const PunishingRoute = "open another connection and transfer channel, on a client that the provider has with a trust level of 1/3 (`hermes create client --trust-threshold 1/3`)"

// CheckTrustLevel fails unless the provider can punish every forged header that a light client would take. It verifies such a header with its own client.
func (r ProviderRoute) CheckTrustLevel() error {
	if level := r.TrustLevel; level.Numerator > level.Denominator/3 {
		return fmt.Errorf("on %s, the provider's client of this chain has a trust level of %d/%d, so validators with up to that share could forge headers unpunished",
			r.Connection, level.Numerator, level.Denominator)
	}
	return nil
}

// RouteToProvider reads a connection to the provider from both ends. With none named, there must be just one.
func (n Network) RouteToProvider(ctx context.Context, connection string) (route ProviderRoute, err error) {
	if n.Provider == nil {
		return route, ErrNoProvider
	}
	if connection == "" {
		if connection, err = n.onlyConnectionToProvider(ctx); err != nil {
			return route, err
		}
	}
	link := ibcclient.Link{A: ibcclient.End{Chain: n.Chain}, B: ibcclient.End{Chain: n.Provider}}
	if err := link.Attach(ctx, connection); err != nil {
		return route, fmt.Errorf("%s is not an open connection from %s to %s (%s): name one that is", connection, n.Chain.ID(), n.Provider.ID(), Brief(err))
	}
	if err := n.checkEnds(ctx, link); err != nil {
		return route, fmt.Errorf("%s does not lead to %s (%s): name a connection that does", connection, n.Provider.ID(), Brief(err))
	}
	end, err := n.Chain.Connection(ctx, connection)
	if err != nil {
		return route, err
	}
	if end.DelayPeriod > 0 {
		return route, fmt.Errorf("%s has a delay, which would hold back every update of the set: name a connection that has none", connection)
	}
	theirs, err := n.Provider.Client(ctx, link.B.ClientID)
	if err != nil {
		return route, err
	}
	channels, err := n.Chain.Channels(ctx, connection)
	route = ProviderRoute{Connection: connection, ProviderConnection: link.B.ConnectionID, TrustLevel: theirs.State.TrustLevel}
	for _, c := range channels {
		if c.State == channeltypes.OPEN && c.PortId == transfertypes.PortID {
			route.Transfers = append(route.Transfers, ibcclient.ChannelOf(c))
		}
	}
	return route, err
}

// checkEnds catches a mistake, and a crude impostor: anyone can make a client that bears the provider's name.
func (n Network) checkEnds(ctx context.Context, link ibcclient.Link) error {
	client, err := n.Chain.Client(ctx, link.A.ClientID)
	if err != nil {
		return err
	}
	if client.State.ChainId != n.Provider.ID() {
		return fmt.Errorf("its client follows %s", client.State.ChainId)
	}
	far, err := n.Provider.Connection(ctx, link.B.ConnectionID)
	if err != nil {
		return err
	}
	if far.Counterparty.ConnectionId != link.A.ConnectionID || far.Counterparty.ClientId != link.A.ClientID {
		return fmt.Errorf("the provider's %s has another far end", link.B.ConnectionID)
	}
	// A header that the provider has pruned says nothing either way.
	if block, err := n.Provider.LightBlock(ctx, client.Height()); err == nil {
		if agrees, err := client.Agrees(ctx, n.Provider, block); err == nil && !agrees {
			return errors.New("its client holds a header that is not the provider's")
		}
	}
	return nil
}

func (n Network) onlyConnectionToProvider(ctx context.Context) (string, error) {
	connections, err := n.Chain.OpenConnections(ctx) // each of them, since anyone can open another on the same clients
	if err != nil {
		return "", err
	}
	var found []string
	for _, c := range connections {
		if !overview.IsTendermint(c.ClientId) {
			continue
		}
		client, err := n.Chain.Client(ctx, c.ClientId)
		if err != nil {
			return "", fmt.Errorf("there is no telling where %s leads (%s): try again, or name one with --connection", c.Id, Brief(err))
		}
		if client.State.ChainId == n.Provider.ID() {
			found = append(found, c.Id)
		}
	}
	switch len(found) {
	case 0:
		return "", fmt.Errorf("%s has no open connection to %s: have a relayer open one, with a transfer channel on it", n.Chain.ID(), n.Provider.ID())
	case 1:
		return found[0], nil
	}
	return "", fmt.Errorf("several connections claim to lead to %s (%s): name the one that you know with --connection", n.Provider.ID(), strings.Join(found, ", "))
}

// Consumers lists those registered on the provider under the chain's id, and not stopped. Anyone can register one.
func (n Network) Consumers(ctx context.Context) ([]*icsprovider.Chain, error) {
	if n.Provider == nil {
		return nil, ErrNoProvider
	}
	const most = 10_000
	response, err := icsprovider.NewQueryClient(n.Provider).QueryConsumerChains(ctx, &icsprovider.QueryConsumerChainsRequest{Pagination: &query.PageRequest{Limit: most}})
	if err != nil {
		return nil, fmt.Errorf("%s does not list its consumers (%s): name a provider that runs Interchain Security's provider", n.Provider.ID(), Brief(err))
	}
	var ours []*icsprovider.Chain
	for _, c := range response.Chains {
		if c.ChainId == n.Chain.ID() && c.Phase != icsprovider.CONSUMER_PHASE_STOPPED.String() && c.Phase != icsprovider.CONSUMER_PHASE_DELETED.String() {
			ours = append(ours, c)
		}
	}
	return ours, nil
}

// Consumer reads one of the provider's consumers.
func (n Network) Consumer(ctx context.Context, id string) (*icsprovider.QueryConsumerChainResponse, error) {
	if n.Provider == nil {
		return nil, ErrNoProvider
	}
	consumer, err := icsprovider.NewQueryClient(n.Provider).QueryConsumerChain(ctx, &icsprovider.QueryConsumerChainRequest{ConsumerId: id})
	if _, refused := errors.AsType[*ibcclient.Refusal](err); refused {
		return nil, fmt.Errorf("%s has no consumer %q: give the id that it assigned, or register one with `changeover propose consumer`", n.Provider.ID(), id)
	}
	if err == nil && consumer.InitParams == nil {
		consumer.InitParams = &icsprovider.ConsumerInitializationParameters{}
	}
	return consumer, err
}

// RewardDenom is the provider's name for one of the chain's coins, when it comes over a channel.
func (n Network) RewardDenom(ctx context.Context, denom string, over ibcclient.Channel) (string, error) {
	coin := transfertypes.NewDenom(denom)
	if hash, isVoucher := strings.CutPrefix(denom, transfertypes.DenomPrefix+"/"); isVoucher {
		answer, err := transfertypes.NewQueryClient(n.Chain).Denom(ctx, &transfertypes.QueryDenomRequest{Hash: hash})
		if err != nil || answer.Denom == nil {
			return "", fmt.Errorf("%s does not say where %s came from (%s)", n.Chain.ID(), denom, Brief(cmp.Or(err, errors.New("an empty answer"))))
		}
		coin = *answer.Denom
	}
	if coin.HasPrefix(over.A.Port, over.A.ID) { // it goes back the way that it came
		coin.Trace = coin.Trace[1:]
	} else {
		coin.Trace = slices.Insert(coin.Trace, 0, transfertypes.NewHop(over.B.Port, over.B.ID))
	}
	return coin.IBCDenom(), nil
}
