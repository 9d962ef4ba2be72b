package lostset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
)

// A follower is a counterparty's light client of the old chain id.
type follower struct {
	link
	height int64
	client *ibcclient.Client // nil if it is no Tendermint client
	// It was read at this endpoint of that chain, which is up to date.
	peer     *ibcclient.Chain
	endpoint int
}

// counterparties is what has become of each of the export's links.
type counterparties struct {
	checked []follower
	skipped []link
}

// checkLinks refuses an export that lacks a block which a counterparty has accepted, since packets of that block could be paid twice.
// So it also refuses one with a link that it cannot read, unless that is to be skipped.
func checkLinks(ctx context.Context, network gather.Network, g *Genesis, links []link, skip []string) (found counterparties, _ error) {
	read, asked := map[string]follower{}, map[string]bool{}
	for _, peer := range append([]*ibcclient.Chain{network.Provider}, network.Links...) {
		if peer == nil || (link{chain: peer.ID()}).isAmong(skip) {
			continue
		}
		followers, err := followersOn(ctx, peer, g.ChainID, links, skip)
		if err != nil {
			return found, fmt.Errorf("cannot check %s (%s): name a node of it that is up to date, or give --skip-link %s if that chain has stopped for good",
				overview.Plain(peer.ID()), gather.Brief(err), link{chain: peer.ID()}.where())
		}
		for _, f := range followers {
			if f.height > g.Height {
				return found, fmt.Errorf("%s on %s has accepted block %d, and the export ends at %d, so tokens could be spent twice: find a node that has that block, and export from it. "+
					"Anyone can create a client that claims any block, so give --skip-link %s if you are sure that this one is false",
					overview.Plain(f.theirs), overview.Plain(f.chain), f.height, g.Height, f.name())
			}
			read[f.name()] = f
		}
		asked[peer.ID()] = true
	}
	var unread, names []string
	for _, l := range links {
		why := "no node of its chain was named"
		switch f, isRead := read[l.name()]; {
		case l.isAmong(skip):
			found.skipped = append(found.skipped, l)
			continue
		case isRead:
			found.checked = append(found.checked, f)
			continue
		case l.chain == "":
			why = "our client does not say which chain it follows"
		case asked[l.chain]:
			why = "the node that was named has no such client of " + overview.Plain(g.ChainID)
		}
		unread, names = append(unread, fmt.Sprintf("  %s: %s\n", l.name(), why)), append(names, l.name())
	}
	if len(unread) > 0 {
		return found, fmt.Errorf("these links were not checked, and may have paid for packets that the export lacks:\n%s"+
			"give --link with a node of each chain, or name those that are dead or false, from among: --skip-link %s", strings.Join(unread, ""), strings.Join(names, ","))
	}
	return found, nil
}

// followersOn takes them from the first of a chain's endpoints that is up to date. One that is behind would not show a later update.
func followersOn(ctx context.Context, peer *ibcclient.Chain, chainID string, links []link, skip []string) (_ []follower, failures error) {
	for endpoint := range peer.Endpoints() {
		ctx := peer.Only(ctx, endpoint)
		tip, err := peer.Latest(ctx)
		if err == nil && time.Since(tip.Time) > overview.StallAfter {
			err = fmt.Errorf("the last block at %s is from %s ago", peer.EndpointName(endpoint), overview.Span(time.Since(tip.Time)))
		}
		if err == nil {
			var followers []follower
			if followers, err = readFollowers(ctx, peer, chainID, links, skip); err == nil {
				for i := range followers {
					followers[i].peer, followers[i].endpoint = peer, endpoint
				}
				return followers, nil
			}
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// readFollowers reads every client of the old id, and not only the export's links: one may have been opened in the blocks that it lacks.
func readFollowers(ctx context.Context, peer *ibcclient.Chain, chainID string, links []link, skip []string) (followers []follower, _ error) {
	ids, err := peer.ClientsOf(ctx, chainID)
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		if l := (link{chain: peer.ID(), theirs: id}); !l.isAmong(skip) {
			client, err := peer.Client(ctx, id)
			if err != nil {
				return nil, err
			}
			followers = append(followers, follower{link: l, height: client.Height(), client: client})
		}
	}
	for _, l := range links { // a contract's state is its own affair, but for its height
		if l.chain == peer.ID() && ibcclient.IsWasm(l.theirs) && !slices.Contains(ids, l.theirs) && !l.isAmong(skip) {
			if height, err := peer.WasmHeight(ctx, l.theirs); err == nil { // or else the link is left unread
				followers = append(followers, follower{link: l, height: height})
			}
		}
	}
	return followers, nil
}

// print gives what a substitute client must match, and when it can take over.
func (c counterparties) print(out io.Writer) {
	for _, f := range c.checked {
		fmt.Fprintf(out, "%s on %s ", overview.Plain(f.theirs), overview.Plain(f.chain))
		if f.client == nil {
			fmt.Fprintln(out, "has no later block. Its contract decides when it can be recovered.")
			continue
		}
		state := f.client.State
		fmt.Fprintf(out, "expires at %s, and can be recovered from then on. Its substitute needs the trust level %d/%d, a clock drift of %gs, and an unbonding period of %s.\n",
			f.client.Expiry().UTC().Format(time.RFC3339), state.TrustLevel.Numerator, state.TrustLevel.Denominator, state.MaxClockDrift.Seconds(), overview.Span(state.UnbondingPeriod))
	}
	for _, l := range c.skipped {
		fmt.Fprintf(out, "WARNING: %s was skipped. If %s has a later block, tokens could be spent twice. Its packets in flight are not carried over.\n", l.name(), cmp.Or(overview.Plain(l.chain), "its chain"))
	}
}
