package courier

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"changeover/relay"
	"changeover/x/changeover/types"
)

// Options are what a program that embeds a courier may change. Each zero value means its default.
type Options struct {
	// Log hears of each transaction and each change of risk. Default: [slog.Default].
	Log *slog.Logger
	// Wrap stands between the courier and each of its accounts. Default: nothing does.
	Wrap func(*relay.Account) relay.Submitter
}

// Courier is a set of tasks that share nothing but their view of the chains.
type Courier struct {
	board     *board
	eagerness float64
	tasks     []func(context.Context)
}

// New reads the keys and opens the status port. It reaches for no chain, so that one which is
// down cannot keep a courier from starting.
func New(cfg Config, options Options) (*Courier, error) {
	if options.Log == nil {
		options.Log = slog.Default()
	}
	if options.Wrap == nil {
		options.Wrap = func(account *relay.Account) relay.Submitter { return account }
	}
	var hosts []*host
	for _, config := range cfg.chains() {
		host, err := dial(*config, options.Wrap)
		if err != nil {
			return nil, fmt.Errorf("chain %q: %w", config.ID, err)
		}
		hosts = append(hosts, host)
	}

	c := &Courier{board: &board{log: options.Log}, eagerness: rand.Float64()}
	chain, others := hosts[0], hosts[1:]
	tips := c.follow(chain)
	tips.history = chain.history
	for _, other := range others {
		c.keep(other, tips)
	}
	if cfg.hasHub() {
		c.serveHub(chain, others[0], tips)
	}
	if cfg.StatusAddr != "" {
		listener, err := net.Listen("tcp", cfg.StatusAddr)
		if err != nil {
			return nil, fmt.Errorf("status_addr: %w", err)
		}
		c.tasks = append(c.tasks, func(ctx context.Context) { c.board.serve(ctx, listener) })
	}
	return c, nil
}

// Run works until ctx ends. Whatever goes wrong meanwhile is reported as a [Risk], and tried again.
func (c *Courier) Run(ctx context.Context) {
	var running sync.WaitGroup
	for _, task := range c.tasks {
		running.Go(func() { task(ctx) })
	}
	running.Wait()
}

// Status lists all that the courier looks after.
func (c *Courier) Status() []Status { return c.board.statuses() }

func (c *Courier) follow(h *host) *feed {
	feed := newFeed(h.chain, c.board.line(h.chain.ID(), "headers"))
	c.tasks = append(c.tasks, feed.run)
	return feed
}

func (c *Courier) keep(on *host, followed *feed) {
	link := &link{host: on, feed: followed, board: c.board, eagerness: c.eagerness}
	c.tasks = append(c.tasks, link.run)
}

func (c *Courier) serveHub(chain, hub *host, tips *feed) {
	// If the chain's own client of the hub expired, the hub's updates would stop.
	c.keep(chain, c.follow(hub))
	errands := newHubErrands(chain, hub, tips, c.board)
	witness := &witness{chain: chain, hub: hub, feed: tips, line: c.board.line(hub.chain.ID(), "evidence")}
	c.tasks = append(c.tasks, errands.run, witness.run)
}

func (h *host) history(ctx context.Context) ([]types.Changeover, error) {
	response, err := types.NewQueryClient(h.chain).History(ctx, &types.QueryHistoryRequest{})
	if errors.Is(err, sdkerrors.ErrUnknownRequest) {
		return nil, nil // the chain has yet to install the module
	}
	return response.GetChangeovers(), err
}
