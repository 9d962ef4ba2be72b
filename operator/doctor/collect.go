package doctor

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	gov "github.com/cosmos/cosmos-sdk/x/gov/types/v1"

	cryptoenc "github.com/cometbft/cometbft/crypto/encoding"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"
	distributiontypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	protocolpool "github.com/cosmos/cosmos-sdk/x/protocolpool/types"
	"github.com/cosmos/gogoproto/grpc"
	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/courier"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/operator/roster"
	providertypes "example.org/changeover/x/changeover/provider/types"
)

// Target is what to examine. Only the network is needed.
type Target struct {
	gather.Network
	Draft   *Draft
	Roster  roster.Roster
	Courier *courier.Config
	Home    *Home
}

// Collect reads the facts.
func Collect(ctx context.Context, p Target) (_ *Facts, err error) {
	defer admit.Recover(&err)
	gatherer := gather.New(p.Network)
	picture, err := gatherer.Take(ctx)
	if err != nil {
		return nil, err
	}
	f := &Facts{Picture: picture, Incumbent: gatherer.PlanInPower(), Draft: p.Draft, Published: p.Roster.Validators(), PublishedAsEqual: p.Roster.IsFolder()}
	if err := f.readChain(ctx, p.Network); err != nil {
		return nil, fmt.Errorf("cannot read the parameters of %s (%s): try again, or name another node", f.Chain, gather.Brief(err))
	}
	if f.Subject = f.Plan; f.Phase == handoff.Cancelled {
		f.Subject = gatherer.PlanInPower()
	}
	if p.Draft != nil {
		f.Subject, f.EvidenceWindow = p.Draft.Plan, cmp.Or(p.Draft.EvidenceWindow, f.EvidenceWindow)
		f.EvidenceWindow, _ = p.Draft.Msg.EvidenceAgeAfter(f.EvidenceWindow, f.Unbonding) // a rule reports why it would not be raised
		var unread error
		if f.Electorate, unread = gather.ReadGovernance(ctx, p.Chain); unread != nil {
			f.Unread = append(f.Unread, "governance: "+gather.Brief(unread))
		}
		if err := f.readOtherVotes(ctx, p.Chain); err != nil {
			return nil, fmt.Errorf("cannot read the plans and proposals of %s (%s): try again, or name another node", f.Chain, gather.Brief(err))
		}
	}
	if f.Subject != nil {
		if err := kindNamed(f.Subject.Source).collect(ctx, f, p.Network); err != nil {
			return nil, err
		}
	}
	f.readEVM(ctx, p.Chain)
	f.readContracts(ctx, p.Chain)
	f.Holders = readHolders(ctx, picture, p.Servers)
	if p.Courier != nil {
		if f.Couriers, err = p.Courier.CheckFunds(ctx); err != nil {
			return nil, err
		}
		f.Named, f.Unnamed = p.Courier.NamedClients(), p.Courier.CheckNamed()
		if f.Unindexed, err = p.Courier.CheckIndexes(ctx); err != nil {
			return nil, err
		}
		if f.Signers, err = p.Courier.Addresses(); err != nil {
			return nil, err
		}
	}
	if p.Home != nil {
		f.Node, err = p.Home.read(ctx, picture)
	}
	return f, err
}

func (f *Facts) readChain(ctx context.Context, network gather.Network) error {
	unbonding, err := network.Unbonding(ctx)
	if err != nil {
		return err
	}
	consensus, err := consensustypes.NewQueryClient(network.Chain).Params(ctx, &consensustypes.QueryParamsRequest{})
	if err != nil {
		return err
	}
	if f.CommunityPool, err = communityPool(ctx, network.Chain); err != nil && !gather.NotServed(err) {
		return err
	}
	f.NoPool = err != nil
	f.Unbonding, f.EvidenceWindow = unbonding, consensus.Params.GetEvidence().GetMaxAgeDuration()
	if consensus.Params != nil {
		f.Consensus = *consensus.Params
	}
	if f.submitting() {
		answer, err := gov.NewQueryClient(network.Chain).Params(ctx, &gov.QueryParamsRequest{})
		if f.NoGov = gather.NotServed(err); err != nil && !f.NoGov {
			return err
		}
		f.Gov = *cmp.Or(answer.GetParams(), &gov.Params{})
		if !areCoins(f.Gov.MinDeposit) || !areCoins(f.Gov.ExpeditedMinDeposit) {
			return gather.Garbled("the least deposit")
		}
	}
	f.Governance, err = network.Governance(ctx)
	return err
}

// communityPool asks x/distribution, which refuses to answer on a chain that keeps the pool in x/protocolpool.
func communityPool(ctx context.Context, chain grpc.ClientConn) (sdk.Coins, error) {
	own, ownErr := distributiontypes.NewQueryClient(chain).CommunityPool(ctx, &distributiontypes.QueryCommunityPoolRequest{})
	if ownErr == nil {
		if slices.ContainsFunc(own.Pool, func(c sdk.DecCoin) bool { return c.Amount.IsNil() || !c.IsValid() }) {
			return nil, gather.Garbled("the community pool")
		}
		whole, _ := own.Pool.TruncateDecimal()
		return whole, nil
	}
	external, err := protocolpool.NewQueryClient(chain).CommunityPool(ctx, &protocolpool.QueryCommunityPoolRequest{})
	if err != nil {
		return nil, ownErr
	}
	if !areCoins(external.Pool) {
		return nil, gather.Garbled("the community pool")
	}
	return external.Pool, nil
}

func areCoins(coins sdk.Coins) bool { return !coins.IsAnyNil() && coins.IsValid() }

// isSpent reports whether the chain would refuse a new plan for a consumer, because that has had its one channel.
func isSpent(known *providertypes.QueryConsumerRecordResponse, planned *overview.ProviderTerms) bool {
	isPlanned := func(terms providertypes.Terms) bool {
		return terms.ConnectionId == planned.Connection && terms.ConsumerId == planned.Consumer
	}
	hasParted := func(record providertypes.ConsumerRecord) bool {
		return isPlanned(record.Terms) && (record.Stage >= providertypes.StageLeaving || record.Stopped)
	}
	return slices.ContainsFunc(known.Spent, isPlanned) || slices.ContainsFunc(known.Earlier, hasParted) || hasParted(known.Record)
}

func readProvider(ctx context.Context, network gather.Network, terms *overview.ProviderTerms) (*Provider, error) {
	staking, err := gather.Staking(ctx, network.Provider)
	if err != nil {
		return nil, err
	}
	provider := &Provider{Unbonding: staking.UnbondingTime}
	provider.Route, provider.RouteErr = network.RouteToProvider(ctx, terms.Connection)
	if channel, open := provider.transferChannel(terms.TransferChannel); open {
		for _, denom := range terms.RewardDenoms {
			onProvider, err := network.RewardDenom(ctx, denom, channel)
			provider.Rewards = append(provider.Rewards, Reward{denom, onProvider, err})
		}
	}

	answer, err := providertypes.NewQueryClient(network.Chain).ConsumerRecord(ctx, &providertypes.QueryConsumerRecordRequest{})
	if err != nil {
		return nil, err
	}
	for _, hijack := range answer.Hijacks {
		if hijack.PlannedConsumerId == terms.Consumer {
			provider.HijackedBy = hijack.ActualConsumerId
		}
	}
	provider.Spent = isSpent(answer, terms)
	if record := answer.Record; record.Terms.ConsumerId == terms.Consumer && record.ChannelProven && record.NewestAt == nil {
		if provider.Unproven, err = readQueue(ctx, network, terms.Consumer); err != nil {
			return nil, err
		}
	}
	registered, err := network.Consumer(ctx, terms.Consumer)
	if provider.ConsumerErr = err; err != nil {
		return provider, nil //nolint:nilerr // a rule reports it
	}
	provider.Consumer = consumerOf(registered)
	if err := provider.Consumer.readOptIns(ctx, network, terms.Consumer); err != nil {
		return nil, err
	}
	return provider, provider.readNeighbours(ctx, network, terms.Consumer)
}

func readQueue(ctx context.Context, network gather.Network, consumerID string) (*Queue, error) {
	tip, err := network.Provider.Tip(ctx)
	if err != nil {
		return nil, err
	}
	queue, err := network.Provider.Prove(ctx, tip, providertypes.ProviderStore, providertypes.QueueKey(consumerID))
	if err != nil {
		return nil, err
	}
	epoch, err := icsprovider.NewQueryClient(network.Provider).QueryBlocksUntilNextEpoch(ctx, &icsprovider.QueryBlocksUntilNextEpochRequest{})
	return &Queue{Bytes: len(queue.Value), BlocksToEpoch: int64(epoch.GetBlocksUntilNextEpoch())}, err
}

func consumerOf(c *icsprovider.QueryConsumerChainResponse) Consumer {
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
	response, err := icsprovider.NewQueryClient(network.Provider).QueryConsumerValidators(ctx, &icsprovider.QueryConsumerValidatorsRequest{ConsumerId: id})
	var validators []overview.Validator
	for _, v := range response.GetValidators() {
		name := cmp.Or(overview.Plain(v.Description.Moniker), v.ProviderOperatorAddress)
		validators = append(validators, overview.Validator{Name: name, Power: v.ConsumerPower})
		if usesProviderKey(v) {
			c.SharedKeys = append(c.SharedKeys, name)
		}
	}
	c.OptedIn = overview.NewSet(validators)
	return err
}

func usesProviderKey(v *icsprovider.QueryConsumerValidatorsValidator) bool {
	if v.ConsumerKey == nil {
		return false
	}
	key, err := cryptoenc.PubKeyFromProto(*v.ConsumerKey)
	_, onProvider, _ := bech32.DecodeAndConvert(v.ProviderAddress)
	return err == nil && string(key.Address()) == string(onProvider)
}

// readNeighbours finds the denominations that the provider takes from the consumer, and its rivals.
func (h *Provider) readNeighbours(ctx context.Context, network gather.Network, id string) error {
	common, err := icsprovider.NewQueryClient(network.Provider).QueryRegisteredConsumerRewardDenoms(ctx, &icsprovider.QueryRegisteredConsumerRewardDenomsRequest{})
	if err != nil {
		return err
	}
	h.Consumer.RewardDenoms = common.Denoms
	consumers, err := network.Consumers(ctx)
	for _, c := range consumers {
		if c.ConsumerId == id {
			h.Consumer.RewardDenoms = append(h.Consumer.RewardDenoms, c.AllowlistedRewardDenoms.GetDenoms()...)
		} else if c.Phase != icsprovider.CONSUMER_PHASE_LAUNCHED.String() { // none launches twice
			if other, err := network.Consumer(ctx, c.ConsumerId); err == nil && other.InitParams.ConnectionId == h.Route.ProviderConnection {
				h.Rivals = append(h.Rivals, c.ConsumerId)
			}
		}
	}
	return err
}
