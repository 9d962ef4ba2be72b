package governance

import (
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"time"

	"github.com/cometbft/cometbft/crypto"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/lab/rehearsal/genesis"
	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
)

// optInsAtOnce spares the one node of the hub that they all poll for their receipts.
const optInsAtOnce = 36

// OptIn is a hub validator's offer to validate the chain with a key.
type OptIn struct {
	Validator *layout.Process // a node of the hub
	Key       crypto.PubKey
}

// NewSet is every hub validator, with the key of its new node. The route must include the hub.
func (g *Governance) NewSet() []OptIn {
	var set []OptIn
	for i, node := range g.Layout.Crew(1 + slices.Index(g.Scenario.Plan.Route, scenario.FromHub)) {
		set = append(set, OptIn{Validator: g.Layout.Hub.Nodes[i], Key: node.ConsensusKey().PubKey()})
	}
	return set
}

// LaunchConsumer registers the chain with the hub on their existing
// connection, as anyone may, and launches it with a set. It returns the
// consumer's id.
func (g *Governance) LaunchConsumer(ctx context.Context, set []OptIn) (id string, err error) {
	err = g.steps.Do(ctx, "launching the chain as a consumer of the hub", g.steps.Limit(), g.Layout.Hub.Nodes[:1], func(ctx context.Context) error {
		if id, err = g.createConsumer(ctx); err != nil {
			return err
		}
		group, all := errgroup.WithContext(ctx)
		group.SetLimit(optInsAtOnce)
		for _, offer := range set {
			group.Go(func() error { return g.optIn(all, id, offer) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		return g.spawnConsumer(ctx, id)
	})
	return id, err
}

// createConsumer names no spawn time, so that the launch waits for every validator.
func (g *Governance) createConsumer(ctx context.Context) (string, error) {
	owner, channel := g.chains.HubLink.B.Sender, g.chains.HubLink.Transfer.B
	var rewards []string
	for _, denom := range g.Layout.Chain.Denoms() {
		rewards = append(rewards, transfertypes.NewDenom(denom, transfertypes.NewHop(channel.Port, channel.ID)).IBCDenom())
	}
	receipt, err := owner.Submit(ctx, &icsprovider.MsgCreateConsumer{
		Submitter:                owner.Address(),
		ChainId:                  g.chains.Chain.ID(),
		Metadata:                 icsprovider.ConsumerMetadata{Name: "Larkspur", Description: "A payments chain", Metadata: "{}"},
		InitializationParameters: g.consumerParameters(time.Time{}),
		AllowlistedRewardDenoms:  &icsprovider.AllowlistedRewardDenoms{Denoms: rewards},
	})
	if err != nil {
		return "", err
	}
	return receipt.Attribute(icsprovider.EventTypeCreateConsumer, icsprovider.AttributeConsumerId)
}

func (g *Governance) consumerParameters(spawn time.Time) *icsprovider.ConsumerInitializationParameters {
	const rewardsEvery = 20 * time.Second // often enough to be seen in a short run
	p := icsprovider.DefaultConsumerInitializationParameters()
	p.SpawnTime = spawn
	p.ConnectionId = g.chains.HubLink.B.ConnectionID
	p.DistributionTransmissionChannel = g.chains.HubLink.Transfer.A.ID
	p.BlocksPerDistributionTransmission = max(1, int64(rewardsEvery/g.Scenario.Chain.BlockTime))
	p.UnbondingPeriod = genesis.UnbondingTime(g.Scenario)
	return &p
}

func (g *Governance) optIn(ctx context.Context, id string, offer OptIn) error {
	operator, err := g.chains.Account(g.chains.Hub, offer.Validator.AccountKey())
	if err != nil {
		return err
	}
	_, err = operator.Submit(ctx, &icsprovider.MsgOptIn{
		ConsumerId:   id,
		ProviderAddr: offer.Validator.Operator().String(),
		ConsumerKey:  fmt.Sprintf(`{"@type":"/cosmos.crypto.ed25519.PubKey","key":%q}`, base64.StdEncoding.EncodeToString(offer.Key.Bytes())),
		Signer:       operator.Address(),
	})
	return err
}

func (g *Governance) spawnConsumer(ctx context.Context, id string) error {
	now, err := g.chains.Hub.Latest(ctx)
	if err != nil {
		return err
	}
	owner := g.chains.HubLink.B.Sender
	update := &icsprovider.MsgUpdateConsumer{Owner: owner.Address(), ConsumerId: id, InitializationParameters: g.consumerParameters(now.Time)}
	if _, err := owner.Submit(ctx, update); err != nil {
		return err
	}
	return waiting.Poll(ctx, 100*time.Millisecond, func() (bool, error) {
		_, err := icsprovider.NewQueryClient(g.chains.Hub).QueryConsumerGenesis(ctx, &icsprovider.QueryConsumerGenesisRequest{ConsumerId: id})
		return err == nil, nil
	})
}

// ConsumerFor launches the consumer for a leg to the hub. It cannot be done
// ahead of an earlier leg: the hub gives the next channel to the newest consumer.
// A leg that follows the hub has no consumer, and its validators opt in instead.
func (g *Governance) ConsumerFor(ctx context.Context, leg int) (string, error) {
	if g.Scenario.Plan.Route[leg] != scenario.FromHub {
		return "", g.optInToFollow(ctx, leg)
	}
	consumer, err := g.LaunchConsumer(ctx, g.NewSet())
	if err == nil {
		g.Narrator.Say("the hub has launched the chain as consumer %s", consumer)
	}
	return consumer, err
}
