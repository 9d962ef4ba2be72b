package chains

import (
	"context"
	"slices"
	"time"

	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	icacontroller "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/controller/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/load"
	"example.org/changeover/lab/rehearsal/scenario"
)

// Link is the chain's connection to a counterparty. Its side A is the chain
// that changes hands, and it has a funded sender on each side.
type Link struct {
	ibcclient.Link
	Counterparty layout.Chain
	Transfer     ibcclient.Channel
	Ordered      []ibcclient.Channel // none, or one each way
	V2           *ibcclient.Link     // a second pair of clients, with no connection; nil if the link has no IBC v2
}

// V2Clients names the clients that carry IBC v2 packets. It is zero if there are none.
func (l *Link) V2Clients() ibcclient.Channel {
	if l.V2 == nil {
		return ibcclient.Channel{}
	}
	return l.V2.Clients()
}

// Transfers lists the ways by which the link carries transfers: its channel, and any pair of clients.
func (l *Link) Transfers() []ibcclient.Channel {
	if l.V2 == nil {
		return []ibcclient.Channel{l.Transfer}
	}
	return []ibcclient.Channel{l.Transfer, l.V2.Clients()}
}

// OpenLinks opens the connections and channels of every link, side by side.
func (c *Chains) OpenLinks(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	open := func(link *Link, options ibcclient.ClientOptions, orderedBy cryptotypes.PrivKey) {
		suspects := []*layout.Process{c.Layout.Chain.Nodes[0], link.Counterparty.Nodes[0]}
		group.Go(func() error {
			return c.steps.Do(ctx, "opening the link to "+link.Counterparty.ID, c.steps.Limit(), suspects, func(ctx context.Context) error {
				return c.openLink(ctx, link, options, orderedBy)
			})
		})
	}
	if c.Scenario.LinksTheHub() {
		open(c.HubLink, ibcclient.ClientOptions{}, nil)
	}
	links := c.Scenario.Links
	for i, link := range c.Links {
		var owner cryptotypes.PrivKey
		if i < links.Ordered {
			owner = load.Owner(uint64(c.Scenario.Seed), i)
		}
		if i < links.V2 {
			link.V2 = &ibcclient.Link{A: link.A, B: link.B, Style: link.Style}
		}
		open(link, ibcclient.ClientOptions{TrustLevel: ibctm.Fraction(links.TrustLevel), TrustingPeriod: links.TrustingPeriod}, owner)
	}
	return group.Wait()
}

// An OpenedLink is what the other hosts need to know of a link.
type OpenedLink struct {
	Connection, RemoteConnection string
	Counterparty                 string
	Clients, Transfer, V2        ibcclient.Channel // V2 is zero if the link has no IBC v2
	Ordered                      []ibcclient.Channel
}

// OpenedLinks describes the Links, once they are open, and then the link to the hub if there is one.
func (c *Chains) OpenedLinks() (opened []OpenedLink) {
	links := c.Links
	if c.Scenario.LinksTheHub() {
		links = append(slices.Clone(links), c.HubLink)
	}
	for _, link := range links {
		opened = append(opened, OpenedLink{link.A.ConnectionID, link.B.ConnectionID, link.Counterparty.ID, link.Clients(), link.Transfer, link.V2Clients(), link.Ordered})
	}
	return opened
}

// openLink opens a connection and then all its channels at once: one for
// transfers and, given a key to own them, an ordered one each way. It pairs any clients for IBC v2 meanwhile.
func (c *Chains) openLink(ctx context.Context, link *Link, options ibcclient.ClientOptions, owner cryptotypes.PrivKey) error {
	// After a slow genesis the first blocks are old, and nodes turn requests away until one isn't.
	if err := waiting.Persist(ctx, func() error { return link.Connect(ctx, options) }); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		link.Transfer, err = link.OpenTransfer(ctx)
		return err
	})
	if link.V2 != nil {
		group.Go(func() error { return waiting.Persist(ctx, func() error { return link.V2.Pair(ctx, options) }) })
	}
	if owner != nil {
		link.Ordered = make([]ibcclient.Channel, 2)
		group.Go(func() (err error) {
			link.Ordered[0], err = c.openInterchainAccount(ctx, link.Link, owner)
			return err
		})
		group.Go(func() error {
			inbound, err := c.openInterchainAccount(ctx, ibcclient.Link{A: link.B, B: link.A, Style: link.Style}, owner)
			link.Ordered[1] = ibcclient.Channel{A: inbound.B, B: inbound.A}
			return err
		})
	}
	return group.Wait()
}

// openInterchainAccount gives a key on side A a funded account on side B.
func (c *Chains) openInterchainAccount(ctx context.Context, link ibcclient.Link, key cryptotypes.PrivKey) (ibcclient.Channel, error) {
	const funds = 1_000_000_000_000
	owner, err := c.Account(link.A.Chain, key)
	if err != nil {
		return ibcclient.Channel{}, err
	}
	channel, err := link.OpenInterchainAccount(ctx, owner)
	if err != nil {
		return channel, err
	}
	account, err := icacontroller.NewQueryClient(link.A.Chain).InterchainAccount(ctx,
		&icacontroller.QueryInterchainAccountRequest{Owner: owner.Address(), ConnectionId: link.A.ConnectionID})
	if err != nil {
		return channel, err
	}
	_, err = link.B.Sender.Submit(ctx, &banktypes.MsgSend{
		FromAddress: link.B.Sender.Address(),
		ToAddress:   account.Address,
		Amount:      sdk.NewCoins(sdk.NewInt64Coin(c.denom(link.B.Chain), funds)),
	})
	return channel, err
}

// SendLastPackets sends a transfer each way on every link. Relayers update a
// client only when they have something to prove, so on a quiet link nothing
// else would show that its clients still follow.
func (c *Chains) SendLastPackets(ctx context.Context) error {
	var group errgroup.Group
	send := func(from, to ibcclient.End, channel ibcclient.ChannelEnd) {
		msg := load.Transfer(channel, sdk.NewInt64Coin(c.denom(from.Chain), 1), from.Sender.Address(), to.Sender.Address(), time.Now(), c.Scenario.Limit)
		group.Go(func() error {
			return waiting.Persist(ctx, func() error { _, err := from.Sender.Submit(ctx, msg); return err })
		})
	}
	for _, link := range c.AllLinks() {
		if link == c.HubLink && c.Scenario.Uses(scenario.ForkHub) { // its client is frozen
			continue
		}
		for _, channel := range link.Transfers() {
			send(link.A, link.B, channel.A)
			send(link.B, link.A, channel.B)
		}
	}
	return group.Wait()
}
