package courier

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/tool/relay"
)

// Options are what a program that embeds a courier may change. Each zero value means its default.
type Options struct {
	// Log hears of each transaction and each change of risk. Default: [slog.Default].
	Log *slog.Logger
	// Wrap stands between the courier and each of its accounts. Default: nothing does.
	Wrap func(*ibcclient.Account) ibcclient.Submitter
}

// Courier is a set of tasks that share nothing but their view of the chains.
type Courier struct {
	statusBoard *statusBoard
	treasury    *treasury
	eagerness   float64
	tasks       []func(context.Context)
	unlock      func()
}

// New reads the keys and opens the status port. It reaches for no chain, so that one which is
// down cannot keep a courier from starting.
func New(cfg Config, options Options) (_ *Courier, failure error) {
	if err := cfg.CheckNamed(); err != nil {
		return nil, err
	}
	if options.Log == nil {
		options.Log = slog.Default()
	}
	if options.Wrap == nil {
		options.Wrap = func(account *ibcclient.Account) ibcclient.Submitter { return account }
	}
	hosts, err := dialAll(cfg, options.Wrap)
	if err != nil {
		return nil, err
	}

	c := &Courier{statusBoard: &statusBoard{log: options.Log}, eagerness: rand.Float64()}
	if c.unlock, err = lockSpendingFile(cfg.SpendingFile); err != nil {
		return nil, err
	}
	defer func() {
		if failure != nil {
			c.unlock()
		}
	}()
	c.assignTasks(cfg, hosts[0], hosts[1:])
	if cfg.StatusAddr != "" {
		listener, err := net.Listen("tcp", cfg.StatusAddr)
		if err != nil {
			return nil, fmt.Errorf("status_addr: %w: give a host:port that is free", err)
		}
		c.tasks = append(c.tasks, func(ctx context.Context) { c.statusBoard.serve(ctx, listener) })
	}
	return c, nil
}

// Run works until ctx ends. Whatever goes wrong meanwhile is reported as a [Risk], and tried again.
func (c *Courier) Run(ctx context.Context) {
	defer c.unlock()
	var running sync.WaitGroup
	for _, task := range c.tasks {
		running.Go(func() { task(ctx) })
	}
	running.Wait()
}

// Status lists all that the courier looks after.
func (c *Courier) Status() []Status { return c.statusBoard.statuses() }

func (c *Courier) assignTasks(cfg Config, chain *host, others []*host) {
	tips := feedOf(chain.chain, c.statusBoard)
	tips.changesHands = true
	c.treasury = newTreasury(cfg.SpendingFile, chain.chain.ID(), c.statusBoard)
	c.tasks = append(c.tasks, tips.run, c.treasury.run, func(ctx context.Context) { watchSeasons(ctx, chain.chain, c.treasury.seasons) })
	keeping := c.treasury.dutySender(chain, chain.chain, "keeping the handoff's header", refreshGas)
	c.tasks = append(c.tasks, newHeaderKeeper(chain.chain, keeping, tips, c.statusBoard).run)
	for _, h := range append([]*host{chain}, others...) {
		h.funds.keepIn(c.treasury.book, h.chain.ID()+": "+h.sender.Address())
		h.checkpoints.keepIn(c.treasury.book, h.chain.ID(), h.config.Trust)
		line, endpoints := c.statusBoard.line(h.chain.ID(), "account"), c.statusBoard.line(h.chain.ID(), "endpoints")
		c.tasks = append(c.tasks, func(ctx context.Context) { h.watchFunds(ctx, line) }, func(ctx context.Context) { h.watchIndexes(ctx, endpoints) })
		blocks, trust := c.statusBoard.line(h.chain.ID(), "blocks"), c.statusBoard.line(h.chain.ID(), "trust")
		c.tasks = append(c.tasks, func(ctx context.Context) { newProgress(h.chain, time.Now()).watch(ctx, blocks) }, func(ctx context.Context) { h.renewCheckpoint(ctx, trust) })
	}
	memories := map[string]*relay.Memory{chain.chain.ID(): relay.NewMemory()}
	for _, other := range others {
		memories[other.chain.ID()] = relay.NewMemory()
	}
	for i, other := range others {
		// A link is lost if either of its clients expires.
		otherTips := feedOf(other.chain, c.statusBoard)
		c.tasks = append(c.tasks, c.link(other, tips).run, otherTips.run, c.link(chain, otherTips).run)

		budgets := c.treasury.forPackets(chain, other)
		if cfg.rescues() {
			options := relay.Options{Patience: cmp.Or(time.Duration(cfg.RescueAfter), defaultRescueAfter), Budgets: budgets, Memories: memories}
			c.tasks = append(c.tasks, newRescuer(chain, other, options, c.statusBoard).run)
		}
		if i == 0 && cfg.hasProvider() {
			chain.forDuties, other.forDuties = c.treasury.forDuties(chain, other.chain), c.treasury.forDuties(other, chain.chain)
			between := providerLink{chain, other, tips, budgets, memories, c.treasury, c.statusBoard}
			for _, s := range sourcesOf(cfg) {
				c.tasks = append(c.tasks, s.duties(between)...)
			}
		}
	}
}

func (c *Courier) link(on *host, followed *feed) *link {
	return &link{
		host: on, feed: followed, statusBoard: c.statusBoard, eagerness: c.eagerness,
		common: c.treasury.forRefreshes(on, followed.chain.ID()), lastResort: c.treasury.forLostClients(on, followed.chain),
	}
}
