package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"time"

	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	icacontroller "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/controller/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/load"
)

// Link is the chain's connection to a counterparty. Its side A is the chain
// that changes hands, and it has a funded sender on each side.
type Link struct {
	ibcclient.Link
	Counterparty layout.Chain
	Transfer     ibcclient.Channel
	Ordered      []ibcclient.Channel // none, or one each way
}

// Account signs with a key on a chain, and pays what its nodes ask.
func (n *Network) Account(chain *ibcclient.Chain, key cryptotypes.PrivKey) (*ibcclient.Account, error) {
	price, err := sdk.ParseDecCoin(fmt.Sprint(layout.GasPrice, n.denom(chain)))
	if err != nil {
		return nil, err
	}
	return ibcclient.NewAccount(chain, key, ibcclient.AccountOptions{GasPrice: price})
}

func (n *Network) denom(chain *ibcclient.Chain) string {
	switch chain.ID() {
	case layout.ChainID:
		return layout.ChainDenom
	case layout.HubID:
		return layout.HubDenom
	default:
		return layout.LinkDenom
	}
}

// dial sets up the clients of every chain. It does no I/O.
func (n *Network) dial() (err error) {
	l := n.Layout
	if n.Chain, err = ibcclient.Dial(l.Chain.ID, l.Chain.Gateway.RPC); err != nil {
		return err
	}
	var links []*Link
	for _, counterparty := range l.Chains()[1:] {
		other, err := ibcclient.Dial(counterparty.ID, counterparty.Gateway.RPC)
		if err != nil {
			return err
		}
		here, errHere := n.Account(n.Chain, l.OpenerKey(counterparty.ID))
		there, errThere := n.Account(other, l.OpenerKey(counterparty.ID))
		if err := errors.Join(errHere, errThere); err != nil {
			return err
		}
		links = append(links, &Link{
			Link:         ibcclient.Link{A: ibcclient.End{Chain: n.Chain, Sender: here}, B: ibcclient.End{Chain: other, Sender: there}, Style: ibcclient.Bisect},
			Counterparty: counterparty,
		})
	}
	n.Hub, n.HubLink, n.Links = links[0].B.Chain, links[0], links[1:]
	if n.holder, err = n.Account(n.Chain, l.HolderKey()); err != nil {
		return err
	}
	n.hubHolder, err = n.Account(n.Hub, l.HolderKey())
	return err
}

func (n *Network) allLinks() []*Link { return append([]*Link{n.HubLink}, n.Links...) }

func (n *Network) openLinks(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	open := func(link *Link, options ibcclient.ClientOptions, orderedBy cryptotypes.PrivKey) {
		suspects := []*layout.Process{n.Layout.Chain.Nodes[0], link.Counterparty.Nodes[0]}
		group.Go(func() error {
			return n.step(ctx, "opening the link to "+link.Counterparty.ID, n.stepLimit(), suspects, func(ctx context.Context) error {
				return n.openLink(ctx, link, options, orderedBy)
			})
		})
	}
	open(n.HubLink, ibcclient.ClientOptions{}, nil)
	links := n.Scenario.Links
	for i, link := range n.Links {
		var owner cryptotypes.PrivKey
		if i < links.Ordered {
			owner = load.Owner(uint64(n.Scenario.Seed), i)
		}
		open(link, ibcclient.ClientOptions{TrustLevel: ibctm.Fraction(links.TrustLevel), TrustingPeriod: links.TrustingPeriod}, owner)
	}
	return group.Wait()
}

// An openedLink is what the other hosts need to know of a link.
type openedLink struct {
	Connection, RemoteConnection string
	Transfer                     ibcclient.Channel
	Ordered                      []ibcclient.Channel
}

func (n *Network) openedLinks() (opened []openedLink) {
	for _, link := range n.allLinks() {
		opened = append(opened, openedLink{link.A.ConnectionID, link.B.ConnectionID, link.Transfer, link.Ordered})
	}
	return opened
}

func (n *Network) learnLinks(opened []openedLink) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.opened = opened[1:]
}

// link describes the link to a linked chain, on any host.
func (n *Network) link(i int) openedLink {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.opened[i]
}

// openLink opens a connection and then all its channels at once: one for
// transfers and, given a key to own them, an ordered one each way.
func (n *Network) openLink(ctx context.Context, link *Link, options ibcclient.ClientOptions, owner cryptotypes.PrivKey) error {
	// After a slow genesis the first blocks are old, and nodes turn requests away until one isn't.
	if err := persist(ctx, func() error { return link.Connect(ctx, options) }); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		link.Transfer, err = link.OpenTransfer(ctx)
		return err
	})
	if owner != nil {
		link.Ordered = make([]ibcclient.Channel, 2)
		group.Go(func() (err error) {
			link.Ordered[0], err = n.openInterchainAccount(ctx, link.Link, owner)
			return err
		})
		group.Go(func() error {
			inbound, err := n.openInterchainAccount(ctx, ibcclient.Link{A: link.B, B: link.A, Style: link.Style}, owner)
			link.Ordered[1] = ibcclient.Channel{A: inbound.B, B: inbound.A}
			return err
		})
	}
	return group.Wait()
}

// openInterchainAccount gives a key on side A a funded account on side B.
func (n *Network) openInterchainAccount(ctx context.Context, link ibcclient.Link, key cryptotypes.PrivKey) (ibcclient.Channel, error) {
	const funds = 1_000_000_000_000
	owner, err := n.Account(link.A.Chain, key)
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
		Amount:      sdk.NewCoins(sdk.NewInt64Coin(n.denom(link.B.Chain), funds)),
	})
	return channel, err
}

// sendLastPackets sends a transfer each way on every link. Relayers update a
// client only when they have something to prove, so on a quiet link nothing
// else would show that its clients still follow.
func (n *Network) sendLastPackets(ctx context.Context) error {
	var group errgroup.Group
	send := func(from, to ibcclient.End, channel ibcclient.ChannelEnd) {
		deadline := time.Now().Add(n.Scenario.Limit)
		msg := transfertypes.NewMsgTransfer(channel.Port, channel.ID, sdk.NewInt64Coin(n.denom(from.Chain), 1),
			from.Sender.Address(), to.Sender.Address(), clienttypes.ZeroHeight(), uint64(deadline.UnixNano()), "")
		group.Go(func() error {
			return persist(ctx, func() error { _, err := from.Sender.Submit(ctx, msg); return err })
		})
	}
	for _, link := range n.allLinks() {
		send(link.A, link.B, link.Transfer.A)
		send(link.B, link.A, link.Transfer.B)
	}
	return group.Wait()
}
