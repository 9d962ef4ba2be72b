package courier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	connectiontypes "github.com/cosmos/ibc-go/v10/modules/core/03-connection/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
)

// Pair is the two light clients of a link.
type Pair struct {
	Link   string // the other chain's id
	Theirs string // its client of the chain that changes hands
	Ours   string // that chain's client of it
}

func (p Pair) String() string { return p.Link + "=" + p.Theirs + "," + p.Ours }

// ParsePair reads what [Pair.String] writes.
func ParsePair(text string) (p Pair, _ error) {
	p.Link, text, _ = strings.Cut(text, "=")
	p.Theirs, p.Ours, _ = strings.Cut(text, ",")
	if !clienttypes.IsValidClientID(p.Theirs) || !clienttypes.IsValidClientID(p.Ours) {
		return p, errors.New("write the linked chain's id, its client, and your chain's client of it, as in sorrel-1=07-tendermint-12,07-tendermint-3")
	}
	return p, nil
}

// A use is something on one chain that rests on one of its clients, and names a client on the other.
type use struct {
	own, other string
	what       string // for the operator
}

// usesOf lists the open connections, and the counterparties for IBC v2, of a chain's clients that claim to follow another.
func usesOf(ctx context.Context, chain *ibcclient.Chain, followed string) (uses []use, _ error) {
	ids, err := chain.ClientsOf(ctx, followed)
	if err != nil {
		return nil, err
	}
	each := make([][]use, len(ids))
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(8)
	for i, id := range ids {
		reading.Go(func() (err error) {
			each[i], err = usesOfClient(ctx, chain, id)
			return err
		})
	}
	err = reading.Wait()
	return slices.Concat(each...), err
}

func usesOfClient(ctx context.Context, chain *ibcclient.Chain, id string) (uses []use, _ error) {
	connections, err := chain.Connections(ctx, id)
	if err != nil {
		return nil, err
	}
	for _, name := range connections {
		connection, err := chain.Connection(ctx, name)
		if err != nil {
			return nil, err
		}
		if connection.State != connectiontypes.OPEN {
			continue
		}
		channels, err := chain.Channels(ctx, name)
		if err != nil {
			return nil, err
		}
		uses = append(uses, use{id, connection.Counterparty.ClientId, fmt.Sprintf("%s (%s)", name, openChannels(channels))})
	}
	named, err := chain.Counterparty(ctx, id)
	if named != "" {
		uses = append(uses, use{id, named, "IBC v2"})
	}
	return uses, err
}

// openChannels shows the oldest, since anyone can add more.
func openChannels(channels []*channeltypes.IdentifiedChannel) string {
	slices.SortFunc(channels, func(a, b *channeltypes.IdentifiedChannel) int { return ibcclient.OldestFirst(a.ChannelId, b.ChannelId) })
	var open []string
	for _, channel := range channels {
		if channel.State == channeltypes.OPEN {
			open = append(open, ibcclient.ChannelOf(channel).A.String())
		}
	}
	return cmp.Or(overview.Some(open, 4), "no open channel")
}

// A census is what every endpoint of a link's two chains says is in use, each asked alone.
type census struct {
	ends      [2]*ibcclient.Chain // the chain that changes hands, and the other
	sightings map[Pair]*sighting
	silent    []error
}

// A sighting is what rests on a pair at each end, by the endpoint that says so.
type sighting [2]map[int][]string

func takeCensus(ctx context.Context, chain, linked *ibcclient.Chain) *census {
	c := &census{ends: [2]*ibcclient.Chain{chain, linked}, sightings: map[Pair]*sighting{}}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for side, end := range c.ends {
		for endpoint := range end.Endpoints() {
			asking.Go(func() {
				uses, err := usesOf(end.Only(ctx, endpoint), end, c.ends[1-side].ID())
				mu.Lock()
				defer mu.Unlock()
				if err != nil {
					c.silent = append(c.silent, fmt.Errorf("%s does not answer (%s)", end.EndpointName(endpoint), overview.Plain(err.Error())))
				}
				for _, u := range uses {
					c.note(side, endpoint, u)
				}
			})
		}
	}
	asking.Wait()
	return c
}

func (c *census) note(side, endpoint int, u use) {
	pair := Pair{c.ends[1].ID(), u.other, u.own}
	if side == 1 {
		pair.Theirs, pair.Ours = u.own, u.other
	}
	if _, err := ParsePair(pair.String()); err != nil { // anyone may call a counterparty anything
		return
	}
	if c.sightings[pair] == nil {
		c.sightings[pair] = &sighting{{}, {}}
	}
	said := c.sightings[pair][side]
	said[endpoint] = append(said[endpoint], u.what)
}

// pairs lists all that any endpoint has spoken of.
func (c *census) pairs() []Pair {
	return slices.SortedFunc(maps.Keys(c.sightings), func(a, b Pair) int {
		return cmp.Or(ibcclient.OldestFirst(a.Theirs, b.Theirs), ibcclient.OldestFirst(a.Ours, b.Ours))
	})
}

// describe says what rests on a pair, and gives a reason to doubt it, if there is one.
func (c *census) describe(ctx context.Context, pair Pair) (lines []string, doubt error) {
	s := c.sightings[pair]
	for side, id := range []string{pair.Ours, pair.Theirs} {
		end := c.ends[side]
		line := fmt.Sprintf("%s on %s carries %s", id, end.ID(), accounts(end, s[side]))
		flaw := follows(ctx, end, id, c.ends[1-side])
		if flaw == nil {
			line += "; it is live, and the other chain's newest header verifies from it"
		} else {
			line += "; " + flaw.Error()
		}
		if len(s[side]) < end.Endpoints() {
			flaw = fmt.Errorf("not every endpoint of %s shows it", end.ID())
		}
		lines, doubt = append(lines, overview.Plain(line)), cmp.Or(doubt, flaw)
	}
	return lines, doubt
}

// accounts keeps apart what endpoints say differently, or a liar could show the users' channel on a stranger's pair in the name of all.
func accounts(end *ibcclient.Chain, said map[int][]string) string {
	by := map[string][]string{}
	for endpoint := range end.Endpoints() {
		account := cmp.Or(overview.Some(said[endpoint], 4), "nothing")
		by[account] = append(by[account], end.EndpointName(endpoint))
	}
	var all []string
	for _, account := range slices.Sorted(maps.Keys(by)) {
		text := fmt.Sprintf("%s, say %d of %d endpoints", account, len(by[account]), end.Endpoints())
		if len(by) > 1 {
			text += " (" + strings.Join(by[account], ", ") + ")"
		}
		all = append(all, text)
	}
	return strings.Join(all, "; or ")
}

// follows fails unless a client is live and of the very chain, and not only of its name.
func follows(ctx context.Context, on *ibcclient.Chain, id string, followed *ibcclient.Chain) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	client, err := on.Client(ctx, id)
	switch {
	case err != nil:
		return err
	case beyondHelp(client, time.Now()):
		return fmt.Errorf("%s is frozen or has expired", id)
	}
	if _, err := client.VerifiedTip(ctx, followed); err != nil {
		return fmt.Errorf("%s cannot be shown to follow %s: %w", id, followed.ID(), err)
	}
	return nil
}
