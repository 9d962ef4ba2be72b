package propose

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	provider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/operator/dashboard/gather"
	hubtypes "example.org/changeover/x/changeover/hub/types"
)

// HubChoices are what a chain team may choose of its tie to a hub. Each zero value is worked out
// from the chains.
type HubChoices struct {
	Connection   string
	Channel      string
	RewardDenoms []string
}

// tie is those choices, made.
type tie struct {
	route     gather.HubRoute
	channel   ibcclient.Channel
	denoms    []string
	unbonding time.Duration // the chain's
}

func (c HubChoices) resolve(ctx context.Context, network gather.Network) (t tie, err error) {
	if t.route, err = network.RouteToHub(ctx, c.Connection); err != nil {
		return t, err
	}
	// The first is the oldest, and so the one whose vouchers the hub's users know.
	transfers := slices.SortedFunc(slices.Values(t.route.Transfers), func(a, b ibcclient.Channel) int {
		return ibcclient.OldestFirst(a.A.ID, b.A.ID)
	})
	i := slices.IndexFunc(transfers, func(open ibcclient.Channel) bool { return c.Channel == "" || open.A.ID == c.Channel })
	if i < 0 {
		return t, fmt.Errorf("%s has no open transfer channel %s: name one that it has with --channel, or have a relayer open one",
			t.route.Connection, cmp.Or(c.Channel, "at all"))
	}
	staking, err := gather.Staking(ctx, network.Chain)
	t.channel, t.denoms, t.unbonding = transfers[i], c.RewardDenoms, staking.UnbondingTime
	if len(t.denoms) == 0 {
		t.denoms = []string{staking.BondDenom}
	}
	return t, err
}

// Consumer drafts the file that the hub's `tx provider create-consumer` takes. It names no spawn
// time: a launch is best left until the plan has passed.
func Consumer(ctx context.Context, network gather.Network, choices HubChoices, name, description string) ([]byte, error) {
	t, err := choices.resolve(ctx, network)
	if err != nil {
		return nil, err
	}
	if _, err := network.Consumers(ctx); err != nil { // it may be no hub at all
		return nil, err
	}
	hub, err := gather.Staking(ctx, network.Hub)
	if err != nil {
		return nil, err
	}
	id := network.Chain.ID()
	start := provider.DefaultConsumerInitializationParameters()
	start.InitialHeight = clienttypes.NewHeight(clienttypes.ParseChainID(id), 1) // only its revision is looked at
	start.ConnectionId, start.DistributionTransmissionChannel = t.route.HubConnection, t.channel.A.ID
	start.UnbondingPeriod = min(t.unbonding, hub.UnbondingTime)

	msg := &provider.MsgCreateConsumer{
		ChainId:                  id,
		Metadata:                 provider.ConsumerMetadata{Name: cmp.Or(name, id), Description: cmp.Or(description, id+", secured by "+network.Hub.ID()), Metadata: "{}"},
		InitializationParameters: &start,
		AllowlistedRewardDenoms:  &provider.AllowlistedRewardDenoms{},
	}
	for _, denom := range t.denoms {
		if err := sdk.ValidateDenom(denom); err != nil {
			return nil, fmt.Errorf("--reward-denom: %w: write it as the chain's bank does", err)
		}
		msg.AllowlistedRewardDenoms.Denoms = append(msg.AllowlistedRewardDenoms.Denoms, gather.RewardDenom(denom, t.channel))
	}
	if err := msg.ValidateBasic(); err != nil {
		return nil, fmt.Errorf("the hub would refuse this: %w: change the flag that it comes from", err)
	}
	return json.MarshalIndent(msg, "", "  ")
}

// Launch drafts the file with which the hub's `tx provider update-consumer` sets a consumer's spawn
// time, some time from now. The hub replaces all the initial parameters at once, so the rest are repeated.
func Launch(ctx context.Context, network gather.Network, id string, in time.Duration) ([]byte, error) {
	consumer, err := ourConsumer(ctx, network, id)
	if err != nil {
		return nil, err
	}
	if consumer.Phase != provider.CONSUMER_PHASE_REGISTERED.String() && consumer.Phase != provider.CONSUMER_PHASE_INITIALIZED.String() {
		return nil, fmt.Errorf("consumer %s is in %s, and cannot be launched again: see how far it has come with `changeover status`", id, consumer.Phase)
	}
	now, err := network.Hub.Latest(ctx)
	if err != nil {
		return nil, err
	}
	consumer.InitParams.SpawnTime = now.Time.Add(in).Truncate(time.Second)
	return json.MarshalIndent(&provider.MsgUpdateConsumer{ConsumerId: id, InitializationParameters: consumer.InitParams}, "", "  ")
}

// HubTerms are a plan's terms for a consumer, and Owner is who controls that consumer.
func HubTerms(ctx context.Context, network gather.Network, id string, choices HubChoices) (terms *hubtypes.Terms, owner string, err error) {
	consumer, err := ourConsumer(ctx, network, id)
	if err != nil {
		return nil, "", err
	}
	choices.Channel = cmp.Or(choices.Channel, consumer.InitParams.DistributionTransmissionChannel)
	t, err := choices.resolve(ctx, network)
	return &hubtypes.Terms{ConsumerId: id, ConnectionId: t.route.Connection, TransferChannelId: t.channel.A.ID, RewardDenoms: t.denoms}, consumer.OwnerAddress, err
}

// ourConsumer never picks a consumer itself, even if there is only one: it may be a stranger's.
func ourConsumer(ctx context.Context, network gather.Network, id string) (*provider.QueryConsumerChainResponse, error) {
	if id != "" {
		consumer, err := network.Consumer(ctx, id)
		if err == nil && consumer.ChainId != network.Chain.ID() {
			err = fmt.Errorf("consumer %s is %q, and not %s: give the id that the hub assigned to this chain", id, consumer.ChainId, network.Chain.ID())
		}
		return consumer, err
	}
	consumers, err := network.Consumers(ctx)
	if err != nil {
		return nil, err
	}
	if len(consumers) == 0 {
		return nil, fmt.Errorf("%s is not registered on %s: start with `changeover propose consumer`", network.Chain.ID(), network.Hub.ID())
	}
	var candidates []string
	for _, c := range consumers {
		consumer, err := network.Consumer(ctx, c.ConsumerId)
		if err != nil {
			return nil, err
		}
		candidates = append(candidates, fmt.Sprintf("%s (owned by %s)", c.ConsumerId, consumer.OwnerAddress))
	}
	return nil, fmt.Errorf("anyone can register a consumer under this chain's id: say with --consumer which is yours, of %s", strings.Join(candidates, ", "))
}
