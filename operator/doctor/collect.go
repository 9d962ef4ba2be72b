package doctor

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	cryptoenc "github.com/cometbft/cometbft/crypto/encoding"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"
	distributiontypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	protocolpool "github.com/cosmos/cosmos-sdk/x/protocolpool/types"
	"github.com/cosmos/gogoproto/grpc"
	provider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"

	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/courier"
	"example.org/changeover/operator/dashboard/gather"
	hubtypes "example.org/changeover/x/changeover/hub/types"
)

// Patient is what to examine. Only the network is needed.
type Patient struct {
	gather.Network
	Draft   *Draft
	Courier *courier.Config
	Home    *Home
}

// Collect reads the facts.
func Collect(ctx context.Context, p Patient) (*Facts, error) {
	picture, err := gather.New(p.Network).Take(ctx)
	if err != nil {
		return nil, err
	}
	f := &Facts{Picture: picture, Draft: p.Draft}
	if err := f.readChain(ctx, p.Network); err != nil {
		return nil, fmt.Errorf("cannot read the parameters of %s (%s): try again, or name another node", f.Chain, gather.Brief(err))
	}
	if f.Phase != overview.Cancelled {
		f.Subject = f.Plan
	}
	if p.Draft != nil {
		f.Subject, f.EvidenceWindow = p.Draft.Plan, cmp.Or(p.Draft.EvidenceWindow, f.EvidenceWindow)
	}
	if f.namesHub() && p.Hub != nil {
		if f.Hub, err = readHub(ctx, p.Network, f.Subject.Hub); err != nil {
			return nil, fmt.Errorf("cannot read the hub, %s (%s): try again, or name another node of it", p.Hub.ID(), gather.Brief(err))
		}
	}
	if p.Courier != nil {
		if f.Couriers, err = p.Courier.CheckFunds(ctx); err != nil {
			return nil, err
		}
	}
	if p.Home != nil {
		f.Node, err = p.Home.read(ctx, picture)
	}
	return f, err
}

func (f *Facts) readChain(ctx context.Context, network gather.Network) error {
	staking, err := gather.Staking(ctx, network.Chain)
	if err != nil {
		return err
	}
	consensus, err := consensustypes.NewQueryClient(network.Chain).Params(ctx, &consensustypes.QueryParamsRequest{})
	if err != nil {
		return err
	}
	if f.CommunityPool, err = communityPool(ctx, network.Chain); err != nil {
		return err
	}
	f.Unbonding, f.EvidenceWindow = staking.UnbondingTime, consensus.Params.GetEvidence().GetMaxAgeDuration()
	f.Governance, err = network.Governance(ctx)
	return err
}

// communityPool asks x/distribution, which refuses to answer on a chain that keeps the pool in x/protocolpool.
func communityPool(ctx context.Context, chain grpc.ClientConn) (sdk.Coins, error) {
	own, ownErr := distributiontypes.NewQueryClient(chain).CommunityPool(ctx, &distributiontypes.QueryCommunityPoolRequest{})
	if ownErr == nil {
		whole, _ := own.Pool.TruncateDecimal()
		return whole, nil
	}
	external, err := protocolpool.NewQueryClient(chain).CommunityPool(ctx, &protocolpool.QueryCommunityPoolRequest{})
	if err != nil {
		return nil, ownErr
	}
	return external.Pool, nil
}

func readHub(ctx context.Context, network gather.Network, terms *overview.HubTerms) (*Hub, error) {
	staking, err := gather.Staking(ctx, network.Hub)
	if err != nil {
		return nil, err
	}
	hub := &Hub{Unbonding: staking.UnbondingTime}
	hub.Route, hub.RouteErr = network.RouteToHub(ctx, terms.Connection)

	link, err := hubtypes.NewQueryClient(network.Chain).Link(ctx, &hubtypes.QueryLinkRequest{})
	if err != nil {
		return nil, err
	}
	for _, hijack := range link.Hijacks {
		if hijack.PlannedConsumerId == terms.Consumer {
			hub.HijackedBy = hijack.ActualConsumerId
		}
	}
	if link := link.Link; link.Terms.ConsumerId == terms.Consumer && link.ChannelProven && link.NewestAt == nil {
		if hub.Unproven, err = readQueue(ctx, network, terms.Consumer); err != nil {
			return nil, err
		}
	}
	registered, err := network.Consumer(ctx, terms.Consumer)
	if hub.ConsumerErr = err; err != nil {
		return hub, nil //nolint:nilerr // a rule reports it
	}
	hub.Consumer = consumerOf(registered)
	if err := hub.Consumer.readOptIns(ctx, network, terms.Consumer); err != nil {
		return nil, err
	}
	return hub, hub.readNeighbours(ctx, network, terms.Consumer)
}

func readQueue(ctx context.Context, network gather.Network, consumerID string) (*Queue, error) {
	tip, err := network.Hub.Tip(ctx)
	if err != nil {
		return nil, err
	}
	queue, err := network.Hub.Prove(ctx, tip, hubtypes.HubStore, hubtypes.QueueKey(consumerID))
	if err != nil {
		return nil, err
	}
	epoch, err := provider.NewQueryClient(network.Hub).QueryBlocksUntilNextEpoch(ctx, &provider.QueryBlocksUntilNextEpochRequest{})
	return &Queue{Bytes: len(queue.Value), BlocksToEpoch: int64(epoch.GetBlocksUntilNextEpoch())}, err
}

func consumerOf(c *provider.QueryConsumerChainResponse) Consumer {
	consumer := Consumer{
		Chain: c.ChainId, Owner: c.OwnerAddress, Connection: c.InitParams.ConnectionId, Unbonding: c.InitParams.UnbondingPeriod,
		Phase: ConsumerPhase(strings.ToLower(strings.TrimPrefix(c.Phase, "CONSUMER_PHASE_"))),
	}
	if c.InitParams.SpawnTime.After(time.Unix(0, 0)) {
		consumer.Spawn = c.InitParams.SpawnTime
	}
	return consumer
}

func (c *Consumer) readOptIns(ctx context.Context, network gather.Network, id string) error {
	response, err := provider.NewQueryClient(network.Hub).QueryConsumerValidators(ctx, &provider.QueryConsumerValidatorsRequest{ConsumerId: id})
	var validators []overview.Validator
	for _, v := range response.GetValidators() {
		name := cmp.Or(overview.Plain(v.Description.Moniker), v.ProviderOperatorAddress)
		validators = append(validators, overview.Validator{Name: name, Power: v.ConsumerPower})
		if usesHubKey(v) {
			c.SharedKeys = append(c.SharedKeys, name)
		}
	}
	c.OptedIn = overview.NewSet(validators)
	return err
}

func usesHubKey(v *provider.QueryConsumerValidatorsValidator) bool {
	if v.ConsumerKey == nil {
		return false
	}
	key, err := cryptoenc.PubKeyFromProto(*v.ConsumerKey)
	_, onHub, _ := bech32.DecodeAndConvert(v.ProviderAddress)
	return err == nil && string(key.Address()) == string(onHub)
}

// readNeighbours finds the denominations that the hub takes from the consumer, and its rivals.
func (h *Hub) readNeighbours(ctx context.Context, network gather.Network, id string) error {
	common, err := provider.NewQueryClient(network.Hub).QueryRegisteredConsumerRewardDenoms(ctx, &provider.QueryRegisteredConsumerRewardDenomsRequest{})
	if err != nil {
		return err
	}
	h.Consumer.RewardDenoms = common.Denoms
	consumers, err := network.Consumers(ctx)
	for _, c := range consumers {
		if c.ConsumerId == id {
			h.Consumer.RewardDenoms = append(h.Consumer.RewardDenoms, c.AllowlistedRewardDenoms.GetDenoms()...)
		} else if c.Phase != provider.CONSUMER_PHASE_LAUNCHED.String() { // none launches twice
			if other, err := network.Consumer(ctx, c.ConsumerId); err == nil && other.InitParams.ConnectionId == h.Route.HubConnection {
				h.Rivals = append(h.Rivals, c.ConsumerId)
			}
		}
	}
	return err
}
