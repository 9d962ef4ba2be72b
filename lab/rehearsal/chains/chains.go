// Package chains is a rehearsal's own client of its chains. It reaches them through their public
// endpoints, as anyone would, and opens the IBC links between them.
package chains

import (
	"context"
	"errors"
	"time"

	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/internal/steps"
	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/x/changeover/types"
)

// Chains are the one that changes hands, the hub, and the linked ones.
type Chains struct {
	*site.Site
	Chain, Hub *ibcclient.Chain
	// HubLink and Links are open once OpenLinks has returned, on the first host.
	HubLink *Link
	Links   []*Link
	// The holders pass proposals on the chain, and move stake on the hub.
	Holder, HubHolder *ibcclient.Account

	steps *steps.Steps
}

// New does no I/O.
func New(at *site.Site, steps *steps.Steps) (*Chains, error) {
	c := &Chains{Site: at, steps: steps}
	return c, c.dial()
}

// Status asks the chain how far its changeover has come.
func (c *Chains) Status(ctx context.Context) (*types.QueryStatusResponse, error) {
	return types.NewQueryClient(c.Chain).Status(ctx, &types.QueryStatusRequest{})
}

// Await returns the first status that is wanted. It outlasts a chain that does not answer.
func (c *Chains) Await(ctx context.Context, wanted func(*types.QueryStatusResponse) bool) (status *types.QueryStatusResponse, err error) {
	err = waiting.Poll(ctx, 100*time.Millisecond, func() (bool, error) {
		status, err = c.Status(ctx)
		return err == nil && wanted(status), nil
	})
	return status, err
}

// Account signs with a key on a chain, and pays what its nodes ask.
func (c *Chains) Account(chain *ibcclient.Chain, key cryptotypes.PrivKey) (*ibcclient.Account, error) {
	conventions := c.Layout.ChainOf(chain.ID())
	price, err := sdk.ParseDecCoin(conventions.GasPrice())
	if err != nil {
		return nil, err
	}
	return ibcclient.NewAccount(chain, key, ibcclient.AccountOptions{GasPrice: price, Prefix: conventions.Prefixes.Account})
}

// AsHubOperator sends a transaction from the operator of one of the hub's validators. It waits out a hub that cannot be reached.
func (c *Chains) AsHubOperator(ctx context.Context, validator *layout.Process, msgs ...sdk.Msg) error {
	operator, err := c.Account(c.Hub, validator.AccountKey())
	if err != nil {
		return err
	}
	return waiting.Persist(ctx, func() error { _, err := operator.Submit(ctx, msgs...); return err })
}

func (c *Chains) denom(chain *ibcclient.Chain) string { return c.Layout.ChainOf(chain.ID()).Denom }

func (c *Chains) dial() (err error) {
	l := c.Layout
	if c.Chain, err = ibcclient.Dial(l.Chain.ID, l.Chain.Gateway.RPC); err != nil {
		return err
	}
	var links []*Link
	for _, counterparty := range l.Chains()[1:] {
		other, err := ibcclient.Dial(counterparty.ID, counterparty.Gateway.RPC)
		if err != nil {
			return err
		}
		here, errHere := c.Account(c.Chain, l.OpenerKey(counterparty.ID))
		there, errThere := c.Account(other, l.OpenerKey(counterparty.ID))
		if err := errors.Join(errHere, errThere); err != nil {
			return err
		}
		links = append(links, &Link{
			Link:         ibcclient.Link{A: ibcclient.End{Chain: c.Chain, Sender: here}, B: ibcclient.End{Chain: other, Sender: there}, Style: ibcclient.Bisect},
			Counterparty: counterparty,
		})
	}
	c.Hub, c.HubLink, c.Links = links[0].B.Chain, links[0], links[1:]
	if c.Holder, err = c.Account(c.Chain, l.HolderKey()); err != nil {
		return err
	}
	c.HubHolder, err = c.Account(c.Hub, l.HolderKey())
	return err
}

// AllLinks lists the link to the hub, if there is one, and then the others.
func (c *Chains) AllLinks() []*Link {
	if !c.Scenario.LinksTheHub() {
		return c.Links
	}
	return append([]*Link{c.HubLink}, c.Links...)
}

// AwaitBlocks waits for every chain's second block, the first whose header commits to any state.
func (c *Chains) AwaitBlocks(ctx context.Context) error {
	limit := c.steps.GenesisLimit() // the first block saves the state
	further := int64(1)
	if !c.Scenario.HasLinks() { // the first survey comes at once, and the SDK proves nothing of height 1
		further = 3
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, chain := range c.Layout.Chains() {
		group.Go(func() error {
			suspects := []*layout.Process{chain.Nodes[0], chain.Gateway}
			return c.steps.Do(ctx, "waiting for the first blocks of "+chain.ID, limit, suspects, func(ctx context.Context) error {
				endpoint, err := ibcclient.Dial(chain.ID, chain.Gateway.RPC)
				if err == nil {
					_, err = endpoint.WaitFor(ctx, chain.FirstHeight+further)
				}
				return err
			})
		})
	}
	return group.Wait()
}
