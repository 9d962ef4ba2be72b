package gather

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cosmos/cosmos-sdk/types/query"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	provider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"

	"example.org/changeover/internal/ibcclient"
)

// ErrNoHub means that no endpoint of the hub was given.
var ErrNoHub = errors.New("the hub's address is needed: give --hub RPC, or a --config with a [hub]")

// A HubRoute is a connection between the chain and the hub, as both ends describe it.
type HubRoute struct {
	Connection, HubConnection string
	Transfers                 []ibcclient.Channel // its open transfer channels; A is the chain's end
}

// RouteToHub reads a connection to the hub from both ends. With none named, there must be just one.
func (n Network) RouteToHub(ctx context.Context, connection string) (route HubRoute, err error) {
	if n.Hub == nil {
		return route, ErrNoHub
	}
	if connection == "" {
		if connection, err = n.onlyConnectionToHub(ctx); err != nil {
			return route, err
		}
	}
	link := ibcclient.Link{A: ibcclient.End{Chain: n.Chain}, B: ibcclient.End{Chain: n.Hub}}
	if err := link.Attach(ctx, connection); err != nil {
		return route, fmt.Errorf("%s is not an open connection from %s to %s (%s): name one that is", connection, n.Chain.ID(), n.Hub.ID(), Brief(err))
	}
	if err := n.checkEnds(ctx, link); err != nil {
		return route, fmt.Errorf("%s does not lead to %s (%s): name a connection that does", connection, n.Hub.ID(), Brief(err))
	}
	channels, err := n.Chain.Channels(ctx, connection)
	route = HubRoute{Connection: connection, HubConnection: link.B.ConnectionID}
	for _, c := range channels {
		if c.State == channeltypes.OPEN && c.PortId == transfertypes.PortID {
			route.Transfers = append(route.Transfers, ibcclient.ChannelOf(c))
		}
	}
	return route, err
}

// checkEnds catches a mistake, and a crude impostor: anyone can make a client that bears the hub's name.
func (n Network) checkEnds(ctx context.Context, link ibcclient.Link) error {
	client, err := n.Chain.Client(ctx, link.A.ClientID)
	if err != nil {
		return err
	}
	if client.State.ChainId != n.Hub.ID() {
		return fmt.Errorf("its client follows %s", client.State.ChainId)
	}
	far, err := n.Hub.Connection(ctx, link.B.ConnectionID)
	if err != nil {
		return err
	}
	if far.Counterparty.ConnectionId != link.A.ConnectionID || far.Counterparty.ClientId != link.A.ClientID {
		return fmt.Errorf("the hub's %s has another far end", link.B.ConnectionID)
	}
	// A header that the hub has pruned says nothing either way.
	if block, err := n.Hub.LightBlock(ctx, client.Height()); err == nil && !bytes.Equal(block.NextValidatorsHash, client.Consensus.NextValidatorsHash) {
		return errors.New("its client trusts validators that are not the hub's")
	}
	return nil
}

func (n Network) onlyConnectionToHub(ctx context.Context) (string, error) {
	g := New(Network{Chain: n.Chain})
	if err := g.readRoutes(ctx); err != nil {
		return "", err
	}
	var found []string
	for _, r := range g.routes {
		if client, err := n.Chain.Client(ctx, r.ours); err == nil && client.State.ChainId == n.Hub.ID() {
			found = append(found, r.connection)
		}
	}
	switch len(found) {
	case 0:
		return "", fmt.Errorf("%s has no open connection to %s: have a relayer open one, with a transfer channel on it", n.Chain.ID(), n.Hub.ID())
	case 1:
		return found[0], nil
	}
	return "", fmt.Errorf("several connections claim to lead to %s (%s): name the one that you know with --connection", n.Hub.ID(), strings.Join(found, ", "))
}

// Consumers lists those registered on the hub under the chain's id, and not stopped. Anyone can register one.
func (n Network) Consumers(ctx context.Context) ([]*provider.Chain, error) {
	if n.Hub == nil {
		return nil, ErrNoHub
	}
	const most = 10_000
	response, err := provider.NewQueryClient(n.Hub).QueryConsumerChains(ctx, &provider.QueryConsumerChainsRequest{Pagination: &query.PageRequest{Limit: most}})
	if err != nil {
		return nil, fmt.Errorf("%s does not list its consumers (%s): name a hub that runs Interchain Security's provider", n.Hub.ID(), Brief(err))
	}
	var ours []*provider.Chain
	for _, c := range response.Chains {
		if c.ChainId == n.Chain.ID() && c.Phase != provider.CONSUMER_PHASE_STOPPED.String() && c.Phase != provider.CONSUMER_PHASE_DELETED.String() {
			ours = append(ours, c)
		}
	}
	return ours, nil
}

// Consumer reads one of the hub's consumers.
func (n Network) Consumer(ctx context.Context, id string) (*provider.QueryConsumerChainResponse, error) {
	if n.Hub == nil {
		return nil, ErrNoHub
	}
	consumer, err := provider.NewQueryClient(n.Hub).QueryConsumerChain(ctx, &provider.QueryConsumerChainRequest{ConsumerId: id})
	if _, refused := errors.AsType[*ibcclient.Refusal](err); refused {
		return nil, fmt.Errorf("%s has no consumer %q: give the id that it assigned, or register one with `changeover propose consumer`", n.Hub.ID(), id)
	}
	if err == nil && consumer.InitParams == nil {
		consumer.InitParams = &provider.ConsumerInitializationParameters{}
	}
	return consumer, err
}

// RewardDenom is the hub's name for the chain's coin, when it comes over a channel.
func RewardDenom(denom string, over ibcclient.Channel) string {
	return transfertypes.NewDenom(denom, transfertypes.NewHop(over.B.Port, over.B.ID)).IBCDenom()
}
