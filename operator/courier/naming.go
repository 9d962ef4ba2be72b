package courier

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/internal/textfile"
)

// censusTimeout is for one link. A busy chain has thousands of clients, which are read one by one.
const censusTimeout = 10 * time.Minute

// NameClients adds to a configuration file the clients of each link that has none named, and those that the operator says to keep.
// It tells out what it chose and why. If it cannot tell for some link, it changes nothing.
//
// A stranger can add a pair of clients and an endpoint can make one up, but neither can hide the true one from the other
// endpoints. So it chooses only a pair that is the only one of which any endpoint of either chain speaks.
func NameClients(ctx context.Context, path string, keep []Pair, out io.Writer) error {
	text, err := textfile.Read(path)
	if err != nil {
		return err
	}
	cfg, err := parseConfig(path, text)
	if err != nil {
		return err
	}
	var hosts []*host // with no keys, which need not be there yet
	for _, config := range cfg.chains() {
		chain, err := ibcclient.Dial(config.ID, config.RPC...)
		if err != nil {
			return err
		}
		hosts = append(hosts, &host{config: *config, chain: chain})
	}
	for _, pair := range keep {
		if !slices.ContainsFunc(hosts[1:], func(h *host) bool { return h.config.ID == pair.Link }) {
			return fmt.Errorf("%s has no [provider] or [[link]] with the id %q", path, pair.Link)
		}
	}

	edits := make([]tableEdit, len(hosts))
	var refusals error
	for i, linked := range hosts[1:] {
		pairs, err := pairsToKeep(ctx, hosts[0], linked, keep, out)
		if err != nil {
			refusals = errors.Join(refusals, fmt.Errorf("%s: %w", linked.config.ID, err))
		}
		for _, pair := range pairs {
			edits[0].addClient(hosts[0].config, pair.Ours)
			edits[i+1].addClient(linked.config, pair.Theirs)
		}
	}
	if refusals != nil {
		return fmt.Errorf("%w\nNothing was written. Give --keep for each pair that you know to be right, from the chain registry or the link's relayers", refusals)
	}
	for i, h := range hosts {
		if edits[i].prefix = h.ownPrefix(ctx); edits[i].prefix != "" {
			fmt.Fprintf(out, "%s: its addresses begin with %s.\n", h.config.ID, edits[i].prefix)
		}
		if h.chain.Endpoints() == 1 { // it needs no proof yet, and its word would outrank any that is added
			fmt.Fprintf(out, "%s: `trust` is left as it was, since it has one endpoint. Run this again if you add another.\n", h.config.ID)
		} else if edits[i].trust, err = agreedCheckpoint(ctx, h.chain); err != nil {
			fmt.Fprintf(out, "%s: `trust` is left as it was, since %v.\n", h.config.ID, err)
		} else {
			fmt.Fprintf(out, "%s: trusting block %s, which %d of %[3]d endpoints have.\n", h.config.ID, edits[i].trust, h.chain.Endpoints())
		}
	}
	if err := editFile(path, text, edits); err != nil {
		return err
	}
	fmt.Fprintf(out, "Wrote %s. A courier reads it when it starts.\n", path)
	return nil
}

// ownPrefix is that on which all a chain's endpoints agree, if the file has the default and that is another.
func (h *host) ownPrefix(ctx context.Context) (agreed string) {
	for i := range h.chain.Endpoints() {
		said, err := authtypes.NewQueryClient(h.chain).Bech32Prefix(h.chain.Only(ctx, i), &authtypes.Bech32PrefixRequest{})
		if err != nil || i > 0 && said.Bech32Prefix != agreed {
			return ""
		}
		agreed = said.Bech32Prefix
	}
	if h.config.Prefix != sdk.Bech32MainPrefix || agreed == h.config.Prefix || agreed != overview.Plain(agreed) {
		return ""
	}
	return agreed
}

func pairsToKeep(ctx context.Context, chain, linked *host, keep []Pair, out io.Writer) ([]Pair, error) {
	ctx, cancel := context.WithTimeout(ctx, censusTimeout)
	defer cancel()
	id := linked.config.ID
	if told := slices.DeleteFunc(slices.Clone(keep), func(p Pair) bool { return p.Link != id }); len(told) > 0 {
		for _, pair := range told {
			if err := errors.Join(claims(ctx, linked.chain, pair.Theirs, chain.config.ID), claims(ctx, chain.chain, pair.Ours, id)); err != nil {
				return nil, err
			}
			fmt.Fprintf(out, "%s: keeping its %s, and %s on %s, on your word.\n", id, pair.Theirs, pair.Ours, chain.config.ID)
		}
		return told, nil
	}
	ours, err := chain.clientsOf(ctx, id)
	if err != nil {
		return nil, errors.New(overview.Plain(err.Error()))
	}
	theirs := linked.config.Clients
	if len(ours) > 0 && len(theirs) > 0 {
		fmt.Fprintf(out, "%s: already named: its %s, and %s on %s. To add a pair, give --keep.\n", id, strings.Join(theirs, ", "), strings.Join(ours, ", "), chain.config.ID)
		return nil, nil
	}

	c := takeCensus(ctx, chain.chain, linked.chain)
	// Where one end is named, as by a chain-registry file, only the other is in question.
	pairs := slices.DeleteFunc(c.pairs(), func(p Pair) bool {
		return len(ours) > 0 && !slices.Contains(ours, p.Ours) || len(theirs) > 0 && !slices.Contains(theirs, p.Theirs)
	})
	var doubt error
	for _, pair := range pairs {
		var lines []string
		lines, doubt = c.describe(ctx, pair)
		fmt.Fprintf(out, "%s: in use: --keep %s\n    %s\n", id, pair, strings.Join(lines, "\n    "))
	}
	switch {
	case len(c.silent) > 0:
		return nil, fmt.Errorf("every endpoint must be heard, and %w", errors.Join(c.silent...))
	case len(pairs) == 0:
		return nil, errors.New("no clients have an open connection, or a counterparty for IBC v2: open the link first")
	case len(pairs) > 1:
		return nil, fmt.Errorf("%d pairs of clients are in use, and anyone can make one", len(pairs))
	case doubt != nil:
		return nil, fmt.Errorf("its one pair of clients is in doubt: %s", overview.Plain(doubt.Error()))
	}
	fmt.Fprintf(out, "%s: keeping that pair. It is the only one, and every endpoint of both chains agrees.\n", id)
	return pairs, nil
}

// claims catches a mistyped id.
func claims(ctx context.Context, on *ibcclient.Chain, id, followed string) error {
	client, err := on.Client(ctx, id)
	if err != nil {
		return errors.New(overview.Plain(err.Error()))
	}
	if client.State.ChainId != followed {
		return fmt.Errorf("%s on %s follows %q, and not %s", id, on.ID(), client.State.ChainId, followed)
	}
	return nil
}
