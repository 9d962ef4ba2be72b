package load

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/larkspur/population"
	recordstypes "example.org/changeover/internal/larkspur/x/records/types"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/counter"
	"example.org/changeover/lab/rehearsal/wire"
)

// client turns one shard's orders into messages, and hands each to its sender's wallet.
type client struct {
	means
	cfg        Config
	population population.Population
	home       *chain   // the chain that changes hands
	chains     []*chain // every chain that this shard sends on
	outbound   []*direction
	inbound    []*direction       // nil for the links of other shards
	users      map[uint64]*wallet // of the population, made when first used
	busiest    [1 << 17]atomic.Pointer[account]
	kept       sync.Map // other accounts, that are needed for what is signed when it is due
	fixed      *fixedWallets
	contracts  contracts
	wallets    sync.WaitGroup // of those that have payments pending
}

func newClient(cfg Config, writer *record.Writer) *client {
	c := &client{
		means: means{record: writer, wire: wire.New(), crowds: 1 + int(cfg.Rate)/cfg.Shards/ratePerCrowd},
		cfg:   cfg, population: population.Population{Seed: cfg.Seed, Accounts: cfg.Accounts},
		users: map[uint64]*wallet{}, inbound: make([]*direction, len(cfg.Links)),
	}
	c.home = newChain(cfg.Chain, &c.means)
	c.chains, c.fixed = append(c.chains, c.home), newFixedWallets(cfg, c.home, c.userSigner)
	for i, link := range cfg.Links {
		c.outbound = append(c.outbound, newDirection(cfg, i, false, c.home))
		if c.owns(order{link: i, inbound: true}) {
			remote := newChain(link.Chain, &c.means)
			c.chains = append(c.chains, remote)
			c.inbound[i] = newDirection(cfg, i, true, remote)
		}
	}
	return c
}

func (c *client) owns(o order) bool { return o.shard(c.cfg.Shards) == c.cfg.Shard }

// offer starts an order on its way, if it is this shard's. The wallet works on it until ctx ends.
// Only probes may be offered concurrently with other orders.
func (c *client) offer(ctx context.Context, next prepared, due time.Time) {
	o, now := next.order, time.Now()
	if !c.owns(o) {
		return
	}
	if o.fixed {
		i := c.localIntent(o)
		i.due, i.offered = due, now
		c.wallets.Go(func() { c.fixed.pay(ctx, i) })
		return
	}
	c.tally.offered(o.kind)
	var sender *wallet
	var i intent
	if o.isLocal() {
		sender, i = c.user(o.sender), c.localIntent(o)
	} else {
		sender, i = c.packetIntent(o, due)
	}
	i.due, i.offered, i.presigned = due, now, next.presigned
	sender.offer(ctx, &c.wallets, i)
}

func (c *client) localIntent(o order) intent {
	if c.cfg.Daemon != nil {
		return c.cfg.Daemon.intent(o, c.address(c.home.Chain, o.recipient), c.home.Chain)
	}
	if o.kind == record.Call {
		if contract, found := c.contracts.pick(o.contract); found {
			return intent{kind: o.kind, style: o.style, messages: func(sender string) ([]sdk.Msg, error) {
				return []sdk.Msg{counter.Call(sender, contract)}, nil
			}}
		}
		o.kind = record.Payment // the rate is kept up all the same
	}
	return intent{kind: o.kind, style: o.style, messages: func(sender string) ([]sdk.Msg, error) {
		if o.kind == record.Cold {
			return []sdk.Msg{&recordstypes.MsgAmend{Sender: sender, Id: o.record, Note: fmt.Sprintf("see invoice %d", o.amount)}}, nil
		}
		payees := o.style.Payees(o.recipient, func(user uint64) string { return c.account(user).address })
		coin := sdk.NewInt64Coin(o.style.Denom(c.home.Denom), o.amount)
		return o.style.Messages(sender, payees, coin, func(payee string) sdk.Msg {
			return &recordstypes.MsgPay{Sender: sender, Recipient: payee, Amount: coin}
		}), nil
	}}
}

func (c *client) packetIntent(o order, due time.Time) (*wallet, intent) {
	way, destination := c.outbound[o.link], c.cfg.Links[o.link].Chain
	if o.inbound {
		way, destination = c.inbound[o.link], c.home.Chain
	}
	transfer := intent{kind: record.Transfer, style: o.style, messages: func(sender string) ([]sdk.Msg, error) {
		return []sdk.Msg{way.transfer(o, sender, c.address(destination, o.recipient), due)}, nil
	}}
	switch channel := way.ordered; {
	case o.kind == record.Probe:
		transfer.kind = record.Probe
		return way.prober, transfer
	case o.kind == record.Ordered && channel.closed.Load(): // the rate is kept up all the same
		return channel.owner, transfer
	case o.kind == record.Ordered:
		return channel.owner, intent{
			kind: record.Ordered,
			messages: func(owner string) ([]sdk.Msg, error) {
				command, err := channel.command(owner, c.address(destination, o.recipient), o.timeout)
				return []sdk.Msg{command}, err
			},
			failed: func() { channel.closed.Store(true) },
		}
	case o.inbound:
		return way.senders[o.sender], transfer
	default:
		return c.user(o.sender), transfer
	}
}

func (c *client) address(on Chain, user uint64) string {
	if on.Prefix == c.home.Prefix {
		return c.account(user).address
	}
	return on.spell(c.account(user).key.PubKey().Address())
}

// user returns a wallet that needs no query: the population starts at sequence 0, and only the
// load spends from it.
func (c *client) user(i uint64) *wallet {
	w, known := c.users[i]
	if !known {
		w = newWallet(c.home, nil)
		w.signer = c.userSigner(i)
		c.users[i] = w
	}
	return w
}

func (c *client) userSigner(i uint64) *signer {
	return &signer{chain: &c.home.Chain, number: c.cfg.firstUser() + i, account: func() *account { return c.account(i) }}
}

// account remembers the busiest, since deriving one costs as much as a signature.
func (c *client) account(i uint64) *account {
	if i >= uint64(len(c.busiest)) {
		if kept, found := c.kept.Load(i); found {
			return kept.(*account)
		}
		return newAccount(&c.home.Chain, c.population.Key(i))
	}
	if c.busiest[i].Load() == nil {
		c.busiest[i].Store(newAccount(&c.home.Chain, c.population.Key(i)))
	}
	return c.busiest[i].Load()
}

func (c *client) keepAccount(i uint64) { c.kept.Store(i, c.account(i)) }
