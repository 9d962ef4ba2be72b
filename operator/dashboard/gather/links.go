package gather

import (
	"context"
	"errors"
	"fmt"
	"time"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
)

// rerouteEvery is how often the chain's connections are listed afresh.
const rerouteEvery = 30 * time.Second

// errOneSided is of a client that is no link. Anyone can create one, and have it name any counterparty for IBC v2.
var errOneSided = errors.New("its counterparty does not name it in return")

// A route is a pair of clients, and the first open connection between them. A pair for IBC v2 needs none.
type route struct{ connection, ours, theirs string }

// addLinks finds the links on the chain itself, so that one which nobody thought to name is not overlooked.
func (g *Gatherer) addLinks(ctx context.Context, p *overview.Picture) {
	if err := g.readRoutes(ctx); err != nil {
		p.Unread = append(p.Unread, "the chain's links: "+Brief(err))
	}
	type outcome struct {
		link overview.Link
		err  error
	}
	for _, read := range each(ctx, g.routes, func(ctx context.Context, r route) outcome {
		link, err := g.readLink(ctx, r)
		return outcome{link, err}
	}) {
		switch {
		case errors.Is(read.err, errOneSided):
		case read.err != nil:
			p.Unread = append(p.Unread, read.link.Route()+": "+Brief(read.err))
		default:
			p.Links = append(p.Links, read.link.Judged(p))
		}
	}
}

func (g *Gatherer) readRoutes(ctx context.Context) error {
	if len(g.routes) > 0 && time.Since(g.routedAt) < rerouteEvery {
		return nil
	}
	connections, err := g.Chain.OpenConnections(ctx)
	if errors.Is(err, sdkerrors.ErrUnknownRequest) { // the chain has no IBC
		return nil
	} else if err != nil {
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
	named, err := g.Chain.Counterparties(ctx)
	for _, pair := range named {
		if r := (route{ours: pair.A.ID, theirs: pair.B.ID}); !seen[[2]string{r.ours, r.theirs}] {
			g.routes = append(g.routes, r)
		}
	}
	if err != nil {
		g.routedAt = time.Time{}
	}
	return err
}

func (g *Gatherer) readLink(ctx context.Context, r route) (overview.Link, error) {
	link := overview.Link{Connection: r.connection, Ours: overview.Client{ID: r.ours}, TheirID: overview.Plain(r.theirs)}
	if !overview.IsTendermint(r.ours) {
		link.Chain = "unknown" // only a Tendermint client says which chain it follows
		return link, nil
	}
	ours, err := g.Chain.Client(ctx, r.ours)
	if err != nil {
		return link, err
	}
	link.Chain, link.Ours = overview.Plain(ours.State.ChainId), describe(ours)
	peer := g.Peer(ours.State.ChainId)
	if link.Watched = peer != nil; !link.Watched {
		return link, nil
	}
	if r.connection == "" {
		if named, err := peer.Counterparty(ctx, r.theirs); err == nil && named != r.ours {
			return link, errOneSided
		}
	}
	if link.IsForeign() && !ibcclient.IsWasm(r.theirs) {
		return link, nil
	}
	if link.Theirs, err = g.readTheirs(ctx, peer, r.theirs, &link); link.IsForeign() {
		link.WasmHeight, _ = peer.WasmHeight(ctx, r.theirs) // if that fails too, it is reported as not seen
	} else if err != nil {
		link.Detail = Brief(err)
	}
	return link, nil
}

func (g *Gatherer) readTheirs(ctx context.Context, peer *ibcclient.Chain, id string, link *overview.Link) (*overview.Client, error) {
	client, err := peer.Client(ctx, id)
	if err != nil {
		return nil, err
	}
	if client.State.ChainId != g.Chain.ID() {
		link.Follows = overview.Plain(client.State.ChainId)
		return nil, fmt.Errorf("its %s follows %.50s, so it awaits recovery after our restart, or is an impostor", link.TheirID, link.Follows)
	}
	access, err := peer.Access(ctx, id)
	if err != nil {
		return nil, err
	}
	theirs := describe(client)
	theirs.Relayers, theirs.Barred = access.Relayers, access.Barred
	return &theirs, nil
}

func describe(c *ibcclient.Client) overview.Client {
	return overview.Client{ID: c.ID, Height: c.Height(), Expires: c.Expiry(), TrustingPeriod: c.State.TrustingPeriod, Frozen: c.Frozen()}
}
