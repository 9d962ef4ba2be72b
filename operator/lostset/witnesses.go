package lostset

import (
	"context"
	"fmt"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
)

// lastBlock asks every node, and gives the time of the export's last block if the chain has stopped there.
// It does not go by /status, in which our nodes name the block before their last until a quorum has signed that one's results.
func lastBlock(ctx context.Context, chain *ibcclient.Chain, g *Genesis) (time.Time, error) {
	tips := make([]*cmttypes.Header, chain.Endpoints())
	var asking errgroup.Group
	for i := range tips {
		asking.Go(func() error {
			last, err := ibcclient.Call(chain.Only(ctx, i), chain, func(ctx context.Context, rpc *rpchttp.HTTP) (*coretypes.ResultHeader, error) {
				return rpc.Header(ctx, nil)
			})
			switch name := chain.EndpointName(i); {
			case err != nil:
				return fmt.Errorf("%s does not answer (%s), and may have a later block: start it, or leave it out", name, gather.Brief(err))
			case last.Header.ChainID != g.ChainID:
				return fmt.Errorf("%s is a node of %s, and the export is of %s: name that chain's nodes", name, overview.Plain(last.Header.ChainID), overview.Plain(g.ChainID))
			}
			tips[i] = last.Header
			return nil
		})
	}
	if err := asking.Wait(); err != nil {
		return time.Time{}, err
	}
	newest := 0
	for i, tip := range tips {
		if tip.Height > tips[newest].Height {
			newest = i
		}
	}
	switch name, tip := chain.EndpointName(newest), tips[newest]; {
	case tip.Height < g.Height:
		return time.Time{}, fmt.Errorf("no node that was named has block %d, at which the export ends: name one that does", g.Height)
	case time.Since(tip.Time) <= overview.StallAfter:
		return time.Time{}, fmt.Errorf("the chain has not stalled, since %s has a block from %s ago: replace validators by a proposal while it runs",
			name, overview.Span(max(0, time.Since(tip.Time))))
	case tip.Height > g.Height:
		return time.Time{}, fmt.Errorf("%s has block %d, and the export ends at %d, so committed transactions would be lost: export from that node", name, tip.Height, g.Height)
	default:
		return tip.Time, nil
	}
}

// A Client is a counterparty's light client of the old chain id.
type Client struct {
	Chain, ID string
	// Expires is zero if it was not read.
	Expires time.Time
}

// clients refuses an export that lacks a block which a counterparty has accepted. Packets of that block could be paid twice.
func clients(ctx context.Context, network gather.Network, g *Genesis) ([]Client, error) {
	links, err := g.links()
	if err != nil {
		return nil, err
	}
	found := make([]Client, len(links))
	var reading errgroup.Group
	reading.SetLimit(16)
	for i, l := range links {
		found[i] = Client{Chain: overview.Plain(l.chain), ID: overview.Plain(l.theirClient)}
		if peer := network.Peer(l.chain); peer != nil {
			reading.Go(func() error { return found[i].read(ctx, peer, g) })
		}
	}
	return found, reading.Wait()
}

func (c *Client) read(ctx context.Context, peer *ibcclient.Chain, g *Genesis) error {
	client, err := peer.Client(ctx, c.ID)
	switch {
	case ibcclient.IsNotFound(err) || err != nil && !overview.IsTendermint(c.ID): // anyone can name any client as a counterparty
		return nil
	case err != nil:
		return fmt.Errorf("cannot read %s on %s (%s): try again, or name another of its nodes", c.ID, c.Chain, gather.Brief(err))
	case client.State.ChainId != g.ChainID:
		return nil
	case client.Height() > g.Height:
		return fmt.Errorf("%s on %s has accepted block %d, and the export ends at %d, so tokens could be spent twice: find a node that has that block, and export from it",
			c.ID, c.Chain, client.Height(), g.Height)
	}
	c.Expires = client.Expiry()
	return nil
}
