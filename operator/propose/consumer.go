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
	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/operator/dashboard/gather"
	providertypes "example.org/changeover/x/changeover/provider/types"
)

// ProviderChoices are what a chain team may choose of its tie to a provider. Each zero value is worked out
// from the chains.
type ProviderChoices struct {
	Connection   string
	Channel      string
	RewardDenoms []string
}

// resolvedChoices is those choices, made.
type resolvedChoices struct {
	route     gather.ProviderRoute
	channel   ibcclient.Channel
	denoms    []string
	unbonding time.Duration // the chain's
}

func (c ProviderChoices) resolve(ctx context.Context, network gather.Network) (t resolvedChoices, err error) {
	if t.route, err = network.RouteToProvider(ctx, c.Connection); err != nil {
		return t, err
	}
	if err := t.route.CheckTrustLevel(); err != nil {
		return t, fmt.Errorf("%w: %s, and name it with --connection", err, gather.PunishingRoute)
	}
	// The first is the oldest, and so the one whose vouchers the provider's users know.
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

// Consumer drafts the file that the provider's `tx provider create-consumer` takes. It names no spawn
// time: a launch is best left until the plan has passed.
func Consumer(ctx context.Context, network gather.Network, choices ProviderChoices, name, description string) ([]byte, error) {
	t, err := choices.resolve(ctx, network)
	if err != nil {
		return nil, err
	}
	if _, err := network.Consumers(ctx); err != nil { // it may be no provider at all
		return nil, err
	}
	provider, err := gather.Staking(ctx, network.Provider)
	if err != nil {
		return nil, err
	}
	id := network.Chain.ID()
	start := icsprovider.DefaultConsumerInitializationParameters()
	start.InitialHeight = clienttypes.NewHeight(clienttypes.ParseChainID(id), 1) // only its revision is looked at
	start.ConnectionId, start.DistributionTransmissionChannel = t.route.ProviderConnection, t.channel.A.ID
	start.UnbondingPeriod = min(t.unbonding, provider.UnbondingTime)

	msg := &icsprovider.MsgCreateConsumer{
		ChainId:                  id,
		Metadata:                 icsprovider.ConsumerMetadata{Name: cmp.Or(name, id), Description: cmp.Or(description, id+", secured by "+network.Provider.ID()), Metadata: "{}"},
		InitializationParameters: &start,
		AllowlistedRewardDenoms:  &icsprovider.AllowlistedRewardDenoms{},
	}
	for _, denom := range t.denoms {
		if err := sdk.ValidateDenom(denom); err != nil {
			return nil, fmt.Errorf("--reward-denom: %w: write it as the chain's bank does", err)
		}
		onProvider, err := network.RewardDenom(ctx, denom, t.channel)
		if err != nil {
			return nil, fmt.Errorf("--reward-denom: %w: name a voucher that the chain has received", err)
		}
		msg.AllowlistedRewardDenoms.Denoms = append(msg.AllowlistedRewardDenoms.Denoms, onProvider)
	}
	if err := msg.ValidateBasic(); err != nil {
		return nil, fmt.Errorf("the provider would refuse this: %w: change the flag that it comes from", err)
	}
	return json.MarshalIndent(msg, "", "  ")
}

// Launch drafts the file with which the provider's `tx provider update-consumer` sets a consumer's spawn
// time, some time from now. The provider replaces all the initial parameters at once, so the rest are repeated.
func Launch(ctx context.Context, network gather.Network, id string, in time.Duration) ([]byte, error) {
	consumer, err := ourConsumer(ctx, network, id)
	if err != nil {
		return nil, err
	}
	if consumer.Phase != icsprovider.CONSUMER_PHASE_REGISTERED.String() && consumer.Phase != icsprovider.CONSUMER_PHASE_INITIALIZED.String() {
		return nil, fmt.Errorf("consumer %s is in %s, and cannot be launched again: see how far it has come with `changeover status`", id, consumer.Phase)
	}
	now, err := network.Provider.Latest(ctx)
	if err != nil {
		return nil, err
	}
	consumer.InitParams.SpawnTime = now.Time.Add(in).Truncate(time.Second)
	return json.MarshalIndent(&icsprovider.MsgUpdateConsumer{ConsumerId: id, InitializationParameters: consumer.InitParams}, "", "  ")
}

// ProviderTerms are a plan's terms for a consumer, and Owner is who controls that consumer.
func ProviderTerms(ctx context.Context, network gather.Network, id string, choices ProviderChoices) (terms *providertypes.Terms, owner string, err error) {
	consumer, err := ourConsumer(ctx, network, id)
	if err != nil {
		return nil, "", err
	}
	choices.Channel = cmp.Or(choices.Channel, consumer.InitParams.DistributionTransmissionChannel)
	t, err := choices.resolve(ctx, network)
	return &providertypes.Terms{ConsumerId: id, ConnectionId: t.route.Connection, TransferChannelId: t.channel.A.ID, RewardDenoms: t.denoms}, consumer.OwnerAddress, err
}

// ourConsumer never picks a consumer itself, even if there is only one: it may be a stranger's.
func ourConsumer(ctx context.Context, network gather.Network, id string) (*icsprovider.QueryConsumerChainResponse, error) {
	if id != "" {
		consumer, err := network.Consumer(ctx, id)
		if err == nil && consumer.ChainId != network.Chain.ID() {
			err = fmt.Errorf("consumer %s is %q, and not %s: give the id that the provider assigned to this chain", id, consumer.ChainId, network.Chain.ID())
		}
		return consumer, err
	}
	consumers, err := network.Consumers(ctx)
	if err != nil {
		return nil, err
	}
	if len(consumers) == 0 {
		return nil, fmt.Errorf("%s is not registered on %s: start with `changeover propose consumer`", network.Chain.ID(), network.Provider.ID())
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
