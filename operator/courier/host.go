package courier

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/go-bip39"
	connectiontypes "github.com/cosmos/ibc-go/v10/modules/core/03-connection/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/textfile"
)

const (
	// reserveGas is what an account should be able to buy: a few updates for a large set.
	reserveGas = 5_000_000
	// maxClients is how many of a link's live clients, the oldest, have each a share of its budgets. The later have one between them.
	maxClients = 32
	// mostKept bounds the work that strangers can make for a courier on one chain.
	mostKept = 256
)

var errCrowded = knownRisk{Crowded, fmt.Sprintf("over %d live clients are in use, and the newer are not kept: name those that matter in `clients`", mostKept)}

// host is a chain that the courier reads, and pays on.
type host struct {
	config ChainConfig
	chain  *ibcclient.Chain
	sender ibcclient.Submitter
	// forDuties is sender within a budget, for what passes between the chain and its provider. Only those two have it.
	forDuties *dutySender
	price     sdk.DecCoin
	funds     funds
	said      []said  // by endpoint
	linked    []*host // whose headers it pays for, and which have clients of it
}

// dialAll lists the chain that changes hands first.
func dialAll(cfg Config, wrap func(*ibcclient.Account) ibcclient.Submitter) (hosts []*host, _ error) {
	for _, config := range cfg.chains() {
		h, err := dial(*config, wrap)
		if err != nil {
			return nil, fmt.Errorf("chain %q: %w", config.ID, err)
		}
		if hosts = append(hosts, h); len(hosts) > 1 {
			h.linked, hosts[0].linked = hosts[:1:1], append(hosts[0].linked, h)
		}
	}
	for _, h := range hosts {
		sources := 0
		for _, linked := range h.linked {
			sources += linked.chain.Endpoints()
		}
		links := max(len(h.linked), 1) // a pair pays only for the clients of its own
		h.funds.divideReserve(h.chain.Endpoints()*max(sources, 1), (len(h.config.Clients)+links-1)/links)
	}
	return hosts, nil
}

func dial(config ChainConfig, wrap func(*ibcclient.Account) ibcclient.Submitter) (*host, error) {
	key, err := readKey(config.KeyFile)
	if err != nil {
		return nil, err
	}
	price, err := sdk.ParseDecCoin(config.GasPrice)
	if err != nil {
		return nil, err
	}
	chain, err := ibcclient.Dial(config.ID, config.RPC...)
	if err != nil {
		return nil, err
	}
	account, err := ibcclient.NewAccount(chain, key, ibcclient.AccountOptions{GasPrice: price, Prefix: config.Prefix, Memo: "changeover courier"})
	if err != nil {
		return nil, err
	}
	return &host{config: config, chain: chain, sender: wrap(account), price: price}, nil
}

func (h *host) end() ibcclient.End { return ibcclient.End{Chain: h.chain, Sender: h.sender} }

func readKey(path string) (cryptotypes.PrivKey, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("key_file: %w: put a mnemonic, or a secp256k1 key in hex, in that file", err)
	}
	secret := strings.Join(strings.Fields(string(text)), " ")
	if raw, err := hex.DecodeString(secret); err == nil && len(raw) == secp256k1.PrivKeySize {
		return &secp256k1.PrivKey{Key: raw}, nil
	}
	if !bip39.IsMnemonicValid(secret) {
		return nil, fmt.Errorf("key_file: %s holds neither a mnemonic nor 32 bytes in hex: put one of them in it, and nothing else", path)
	}
	return ibcclient.KeyFromMnemonic(secret)
}

// clientsOf lists the clients of a chain that are worth keeping. Anyone can create a client, but
// only one that works can open a connection, and a client for IBC v2 is of use only if the chain has one that names it.
// A connection stays open when its client has died, so a few of those come last, to be reported.
func (h *host) clientsOf(ctx context.Context, chain *ibcclient.Chain) ([]string, error) {
	if len(h.config.Clients) > 0 {
		return h.namedClientsOf(ctx, chain.ID())
	}
	header, err := h.chain.Latest(ctx)
	if err != nil {
		return nil, err
	}
	candidates, err := h.chain.ClientsOf(ctx, chain.ID()) // the oldest come first, so newcomers cannot crowd out the rest
	var live, dead []string
	for _, id := range candidates {
		inUse, unread := h.inUse(ctx, id, chain)
		if err = cmp.Or(err, unread); !inUse { // the other chain may be down, which says nothing of the rest
			continue
		}
		client, unread := h.chain.Client(ctx, id)
		switch err = cmp.Or(err, unread); {
		case unread == nil && beyondHelp(client, header.Time):
			dead = append(dead, id)
		case len(live) == mostKept:
			return live, cmp.Or(err, error(errCrowded))
		default:
			live = append(live, id)
		}
	}
	return append(live, dead[:min(len(dead), maxClients)]...), err
}

// namedClientsOf picks from the configured clients, since one host may have some of several chains.
func (h *host) namedClientsOf(ctx context.Context, chainID string) (ids []string, err error) {
	for _, id := range h.config.Clients {
		client, unread := h.chain.Client(ctx, id)
		if unread == nil && client.State.ChainId == chainID {
			ids = append(ids, id)
		}
		err = errors.Join(err, unread)
	}
	return ids, err
}

func (h *host) inUse(ctx context.Context, clientID string, followed *ibcclient.Chain) (bool, error) {
	if open, err := h.hasOpenConnection(ctx, clientID); open || err != nil {
		return open, err
	}
	paired, err := h.chain.PairedWith(ctx, clientID, followed)
	return paired != "", err
}

func (h *host) hasOpenConnection(ctx context.Context, clientID string) (bool, error) {
	response, err := connectiontypes.NewQueryClient(h.chain).ClientConnections(ctx,
		&connectiontypes.QueryClientConnectionsRequest{ClientId: clientID})
	if ibcclient.IsNotFound(err) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	for _, id := range response.ConnectionPaths {
		connection, err := h.chain.Connection(ctx, id)
		if err != nil || connection.State == connectiontypes.OPEN {
			return err == nil, err
		}
	}
	return false, nil
}
