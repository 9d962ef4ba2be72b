package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/internal/varied"
)

const (
	// orderedShare of the packets go on an ordered channel, where the link has one their way.
	orderedShare = 0.25
	// callShare of the plain payments give way to calls, on a chain with contracts.
	callShare = 0.2
	maxAmount = 1000
	// scheduleStream sets the schedule's draws apart from others made from the same seed.
	scheduleStream = 0x6c6f6164
)

// order is one transaction of the schedule.
type order struct {
	due       time.Duration // after the start of the load
	kind      record.TxKind
	sender    uint64 // in the population; for an inbound transfer, among the link's senders
	recipient uint64 // in the population
	amount    int64
	record    uint64 // to amend
	contract  uint64 // to call: 0 is the newest
	number    uint64 // for a template: no two orders have the same
	template  int    // from 1, among the Daemon's messages; 0 for none
	fixed     bool   // a fixed wallet sends it, and sender only counts such orders
	style     varied.Style

	link    int
	inbound bool
	v2      bool // it goes over IBC v2
	timeout time.Duration
}

func (o order) isLocal() bool {
	return o.kind == record.Payment || o.kind == record.Cold || o.kind == record.Call
}

// isUsers reports whether the order takes a sequence number of its sender in the population.
func (o order) isUsers() bool {
	return !o.fixed && (o.isLocal() || o.kind == record.Transfer && !o.inbound)
}

// shard says which shard sends the order: the one that owns its sender's sequence numbers.
func (o order) shard(shards int) int {
	if o.inbound || o.kind == record.Ordered || o.kind == record.Probe {
		return o.link % shards
	}
	return int(o.sender % uint64(shards))
}

// schedule is the endless list of orders that a Config's seed stands for.
type schedule struct {
	cfg                          Config
	draws                        *rand.Rand
	accounts, links, linkSenders zipf
	contracts                    zipf
	mix                          *varied.Mix // nil unless the load is varied
	fixedOwed                    float64     // orders by which the fixed wallets are short of their share
	fixedOrders, numbered        uint64
	seconds                      float64 // when the next order is due
}

func newSchedule(cfg Config) *schedule {
	s := &schedule{
		cfg:         cfg,
		draws:       rand.New(rand.NewPCG(cfg.Seed, scheduleStream)),
		accounts:    newZipf(cfg.Accounts, cfg.Skew),
		links:       newZipf(uint64(len(cfg.Links)), cfg.Skew),
		linkSenders: newZipf(sendersPerLink, cfg.Skew),
		contracts:   newZipf(contractsInUse, 1),
	}
	if cfg.Varied {
		s.mix = varied.NewMix(cfg.Seed, func(draws *rand.Rand) func() uint64 {
			return func() uint64 { return s.accounts.draw(draws) }
		})
	}
	return s
}

func (s *schedule) next() order {
	o := order{
		due:       time.Duration(s.seconds * float64(time.Second)),
		kind:      record.Payment,
		sender:    s.accounts.draw(s.draws),
		recipient: s.accounts.draw(s.draws),
		amount:    1 + s.draws.Int64N(maxAmount),
	}
	s.seconds += 1 / (s.cfg.Rate * s.cfg.Burst.factor(o.due))
	switch share := s.draws.Float64(); {
	case share < s.cfg.CrossChain && len(s.cfg.Links) > 0:
		s.makePacket(&o)
	case share >= 1-s.cfg.Cold && s.cfg.Records > 0:
		o.kind, o.record = record.Cold, s.draws.Uint64N(s.cfg.Records)
	case s.cfg.Uploader != "" && s.draws.Float64() < callShare:
		o.kind, o.contract = record.Call, s.contracts.draw(s.draws)
	}
	if s.cfg.Daemon != nil && o.kind == record.Payment {
		s.numbered++
		o.template, o.number = s.cfg.Daemon.pick(s.draws.Float64()), s.numbered
	}
	// This draws nothing, so the same payments fall due whoever sends them.
	if s.fixedOwed += s.cfg.Fixed.Share; s.fixedOwed >= 1 && o.isLocal() {
		o.fixed, o.sender = true, s.fixedOrders
		s.fixedOwed, s.fixedOrders = s.fixedOwed-1, s.fixedOrders+1
	}
	o.style = s.styleOf(o)
	return o
}

// styleOf varies only what the population sends, so that the linked chains' own load stays the same.
func (s *schedule) styleOf(o order) varied.Style {
	switch {
	case o.fixed && o.kind == record.Payment:
		return s.mix.Payment(math.MaxUint64) // any of them may send it, and none is busy
	case o.kind == record.Payment:
		return s.mix.Payment(o.sender)
	case o.isLocal():
		return s.mix.Any()
	case o.isUsers():
		return s.mix.Transfer(o.sender)
	default:
		return varied.Style{}
	}
}

func (s *schedule) makePacket(o *order) {
	o.kind = record.Transfer
	o.link = int(s.links.draw(s.draws))
	o.timeout = s.cfg.MinPacketTimeout + time.Duration(s.draws.Int64N(int64(s.cfg.MaxPacketTimeout-s.cfg.MinPacketTimeout)+1))
	if o.inbound = s.draws.IntN(2) == 0; o.inbound {
		o.sender = s.linkSenders.draw(s.draws)
	}
	goesThatWay := func(channel Ordered) bool { return channel.Inbound == o.inbound }
	if s.draws.Float64() < orderedShare && slices.ContainsFunc(s.cfg.Links[o.link].Ordered, goesThatWay) {
		o.kind = record.Ordered
	}
	// Half of the transfers, and with no draw, so that the same orders fall due with IBC v2 and without.
	o.v2 = o.kind == record.Transfer && s.cfg.Links[o.link].hasV2() && o.amount%2 == 0
}

// factor is what the rate is multiplied by at a time after the start.
func (b Burst) factor(at time.Duration) float64 {
	if b.Times > 0 && b.Every > 0 && at%b.Every >= b.Every-b.For {
		return b.Times
	}
	return 1
}

// zipf draws i in proportion to 1/(i+1)^exponent, from a table of running sums.
// The standard library's takes only exponents above 1.
type zipf []float64

func newZipf(n uint64, exponent float64) zipf {
	sums, sum := make(zipf, n), 0.0
	for i := range sums {
		sum += math.Pow(float64(i+1), -exponent)
		sums[i] = sum
	}
	return sums
}

func (z zipf) draw(draws *rand.Rand) uint64 {
	i, _ := slices.BinarySearch(z, draws.Float64()*z[len(z)-1])
	return uint64(i)
}
