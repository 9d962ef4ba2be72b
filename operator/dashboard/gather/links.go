package gather

import (
	"context"
	"time"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
)

// rerouteEvery is how often the chain's connections are listed afresh.
const rerouteEvery = 30 * time.Second

// A route is a pair of clients, and the first open connection between them.
type route struct{ connection, ours, theirs string }

// addLinks finds the links on the chain itself, so that one which nobody thought to name is not overlooked.
func (g *Gatherer) addLinks(ctx context.Context, p *overview.Picture) {
	if err := g.readRoutes(ctx); err != nil {
		p.Unread = append(p.Unread, "the chain's connections: "+Brief(err))
	}
	type outcome struct {
		link overview.Link
		err  error
	}
	for _, read := range each(ctx, g.routes, func(ctx context.Context, r route) outcome {
		link, err := g.readLink(ctx, r)
		return outcome{link, err}
	}) {
		if read.err != nil {
			p.Unread = append(p.Unread, read.link.Connection+": "+Brief(read.err))
		} else {
			p.Links = append(p.Links, read.link.Judged(p))
		}
	}
}

func (g *Gatherer) readRoutes(ctx context.Context) error {
	if time.Since(g.routedAt) < rerouteEvery {
		return nil
	}
	connections, err := g.Chain.OpenConnections(ctx)
	if err != nil {
		return err
	}
	g.routes, g.routedAt = nil, time.Now()
	seen := map[[2]string]bool{}
	for _, c := range connections {
		if pair := [2]string{c.ClientId, c.Counterparty.ClientId}; !seen[pair] {
			seen[pair] = true
			g.routes = append(g.routes, route{c.Id, pair[0], pair[1]})
		}
	}
	return nil
}

func (g *Gatherer) readLink(ctx context.Context, r route) (overview.Link, error) {
	link := overview.Link{Connection: r.connection}
	ours, err := g.Chain.Client(ctx, r.ours)
	if err != nil {
		return link, err
	}
	link.Chain, link.Ours = overview.Plain(ours.State.ChainId), describe(ours)
	peer := g.Peer(ours.State.ChainId)
	if link.Watched = peer != nil; !link.Watched {
		return link, nil
	}
	switch theirs, err := peer.Client(ctx, r.theirs); {
	case err != nil:
		link.Detail = Brief(err)
	case theirs.State.ChainId != g.Chain.ID():
		link.Detail = "its " + r.theirs + " follows another chain, so this connection leads to an impostor"
	default:
		link.Theirs = new(describe(theirs))
	}
	return link, nil
}

func describe(c *ibcclient.Client) overview.Client {
	return overview.Client{ID: c.ID, Height: c.Height(), Expires: c.Expiry(), TrustingPeriod: c.State.TrustingPeriod, Frozen: c.Frozen()}
}
