package courier

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/ibcclient"
)

// reserveGas is what an account should be able to buy: a few updates for a large set.
const reserveGas = 5_000_000

const (
	txLifetime = 100 // blocks
	// passedOverFor outlasts that on most chains, since nothing more is sent while the work waits in a mempool.
	passedOverFor = 15 * time.Minute
)

// host is a chain that the courier reads, and pays on.
type host struct {
	config  ChainConfig
	chain   *ibcclient.Chain
	sender  ibcclient.Submitter
	account *ibcclient.Account // behind sender
	// forDuties is sender within a budget, for what passes between the chain and its provider. Only those two have it.
	forDuties *dutySender
	price     sdk.DecCoin
	funds     funds
	said      []said  // by endpoint
	linked    []*host // whose headers it pays for, and which have clients of it

	checkpoints checkpoints
	follows     sync.Map // by the id of each named client, the chain that it was last said to follow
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
	key, err := config.readKey()
	if err != nil {
		return nil, err
	}
	price, err := ibcclient.ParseGasPrice(config.GasPrice)
	if err != nil {
		return nil, err
	}
	chain, err := ibcclient.Dial(config.ID, config.RPC...)
	if err != nil {
		return nil, err
	}
	account, err := ibcclient.NewAccount(chain, key, ibcclient.AccountOptions{GasPrice: price, Prefix: config.Prefix, Memo: "changeover courier", Lifetime: txLifetime})
	if err != nil {
		return nil, err
	}
	return &host{config: config, chain: chain, sender: wrap(account), account: account, price: price}, nil
}

// priceRisk is for an endpoint that takes less than the validators do, and so refuses nothing.
func (h *host) priceRisk() Risk {
	if !h.account.PassedOver(passedOverFor) {
		return Risk{}
	}
	return Risk{Refused, "an endpoint took a transaction, and blocks have passed it over: the validators may want a higher gas_price"}
}

func (h *host) end() ibcclient.End { return ibcclient.End{Chain: h.chain, Sender: h.sender} }

// clientsOf picks those of the named clients that follow a chain. A host with many links would read every client for each, so it
// passes over those that another link reads. If that leaves none, or only one endpoint's word is wanted, it reads them all.
func (h *host) clientsOf(ctx context.Context, chainID string) ([]string, error) {
	if _, chosen := h.chain.Chosen(ctx); !chosen && len(h.linked) > 1 {
		unclaimed := slices.DeleteFunc(slices.Clone(h.config.Clients), func(id string) bool {
			said, _ := h.follows.Load(id)
			return said != chainID && slices.ContainsFunc(h.linked, func(other *host) bool { return said == other.chain.ID() })
		})
		if ids, err := h.pickClients(ctx, unclaimed, chainID); len(ids) > 0 {
			return ids, err
		}
	}
	return h.pickClients(ctx, h.config.Clients, chainID)
}

func (h *host) pickClients(ctx context.Context, named []string, chainID string) (ids []string, err error) {
	for _, id := range named {
		client, unread := h.chain.Client(ctx, id)
		if err = cmp.Or(err, unread); unread != nil {
			continue
		}
		if h.follows.Store(id, client.State.ChainId); client.State.ChainId == chainID {
			ids = append(ids, id)
		}
	}
	return ids, err
}
