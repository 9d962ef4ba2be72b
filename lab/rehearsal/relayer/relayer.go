package relayer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/tool/relay"
	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/behaviour"
	"example.org/changeover/lab/rehearsal/scenario"
)

const (
	// refreshAfter keeps clients fresh on a quiet link, as a real relayer does over days.
	refreshAfter = 10 * time.Second
	watchEvery   = 200 * time.Millisecond
)

// Run relays until ctx ends.
func Run(ctx context.Context, cfg Config) (err error) {
	r, err := newRelayer(cfg)
	if err != nil {
		return err
	}
	if cfg.Behind == 0 {
		return r.work(ctx)
	}
	writer, err := record.Create(cfg.RecordDir, cfg.Name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	return r.workUnlessAsleep(ctx, writer)
}

type relayer struct {
	Config
	chain     *ibcclient.Chain
	links     []*ibcclient.Link // in the order of Config.Links
	pairs     []ibcclient.Link  // the same with no identifiers, for IBC v2
	behaviour *behaviour.File
	log       *slog.Logger
}

func newRelayer(cfg Config) (r *relayer, err error) {
	r = &relayer{Config: cfg, behaviour: behaviour.Watch(cfg.BehaviourFile), log: slog.Default()}
	if r.chain, r.links, err = r.dial(cfg.Key); err != nil {
		return nil, err
	}
	v2Links := r.links
	if cfg.Style == scenario.Hermes && slices.ContainsFunc(cfg.Links, func(l Link) bool { return l.V2Client != "" }) {
		if _, v2Links, err = r.dial(cfg.SpareKey); err != nil {
			return nil, err
		}
	}
	for _, link := range v2Links {
		r.pairs = append(r.pairs, *link)
	}
	return r, nil
}

// dial returns the chain that changes hands, and a link to each of the others, all paid for by one key.
func (r *relayer) dial(key []byte) (chain *ibcclient.Chain, links []*ibcclient.Link, err error) {
	if len(key) != secp256k1.PrivKeySize {
		return nil, nil, fmt.Errorf("the key has %d bytes, not %d", len(key), secp256k1.PrivKeySize)
	}
	home, err := r.end(r.Chain, key)
	if err != nil {
		return nil, nil, err
	}
	style := ibcclient.Bisect
	if r.Style == scenario.Skip {
		style = ibcclient.Skip
	}
	for _, link := range r.Links {
		far, err := r.end(link.Chain, key)
		if err != nil {
			return nil, nil, err
		}
		links = append(links, &ibcclient.Link{A: home, B: far, Style: style})
	}
	return home.Chain, links, nil
}

func (r *relayer) end(c Chain, key []byte) (ibcclient.End, error) {
	chain, err := ibcclient.Dial(c.ID, c.RPC)
	if err != nil {
		return ibcclient.End{}, err
	}
	chain.NoLandmarks = true
	price, err := sdk.ParseDecCoin(c.GasPrice)
	if err != nil {
		return ibcclient.End{}, fmt.Errorf("%s: gas price: %w", c.ID, err)
	}
	account, err := ibcclient.NewAccount(chain, &secp256k1.PrivKey{Key: key}, ibcclient.AccountOptions{GasPrice: price, Prefix: c.Prefix, Memo: r.Name})
	if err != nil {
		return ibcclient.End{}, err
	}
	return ibcclient.End{Chain: chain, Sender: Misbehave(account, r.behaviour)}, nil
}

// work relays, in the configured style, until ctx ends.
func (r *relayer) work(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	var v2 sync.WaitGroup
	defer v2.Wait()
	defer stop()
	for i, pair := range r.pairs {
		if client := r.Links[i].V2Client; client != "" {
			v2.Go(func() { r.relayOn(ctx, &pair, (*ibcclient.Link).AttachPair, client) })
		}
	}
	if r.Style != scenario.Hermes {
		return r.relay(ctx)
	}
	// Hermes cannot be told to misbehave. While a fault asks for that, our own relayer takes its key.
	for ctx.Err() == nil {
		honest := r.honest()
		job := r.relay
		if honest {
			job = r.runHermes
		}
		if err := runUntil(ctx, job, func(context.Context) bool { return r.honest() != honest }); err != nil {
			return err
		}
	}
	return nil
}

func (r *relayer) honest() bool {
	b := r.behaviour.Current()
	return !b.Drop && !b.Lie && !b.Reorder && !b.Duplicate
}

func (r *relayer) relay(ctx context.Context) error {
	var links sync.WaitGroup
	for i, link := range r.links {
		links.Go(func() { r.relayOn(ctx, link, (*ibcclient.Link).Attach, r.Links[i].ConnectionID) })
	}
	links.Wait()
	<-ctx.Done() // a relayer that was dealt no link idles
	return nil
}

// relayOn attaches a link to a connection or a client, and relays on it until ctx ends.
func (r *relayer) relayOn(ctx context.Context, link *ibcclient.Link, attach func(*ibcclient.Link, context.Context, string) error, id string) {
	if waitUntil(ctx, func(ctx context.Context) bool { return attach(link, ctx, id) == nil }) {
		relay.Run(ctx, link, relay.Options{Refresh: refreshAfter, Log: r.log})
	}
}

// waitUntil polls condition, and reports whether it came to hold before ctx ended.
func waitUntil(ctx context.Context, condition func(context.Context) bool) bool {
	for !condition(ctx) {
		if !wait.Sleep(ctx, watchEvery) {
			return false
		}
	}
	return true
}

// runUntil runs job, and ends its context once condition holds.
func runUntil(ctx context.Context, job func(context.Context) error, condition func(context.Context) bool) error {
	ctx, stop := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer stop()
	watcher.Go(func() {
		waitUntil(ctx, condition)
		stop()
	})
	return job(ctx)
}
