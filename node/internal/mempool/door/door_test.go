package door

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/fair"
)

// payment has only what the door reads.
func payment(account int, sequence uint64) cmttypes.Tx {
	key := &codectypes.Any{TypeUrl: "key", Value: binary.AppendUvarint(nil, uint64(account))}
	mode := &txtypes.ModeInfo{Sum: &txtypes.ModeInfo_Single_{Single: &txtypes.ModeInfo_Single{Mode: 1}}}
	auth, _ := (&txtypes.AuthInfo{SignerInfos: []*txtypes.SignerInfo{{PublicKey: key, ModeInfo: mode, Sequence: sequence}}}).Marshal()
	tx, _ := (&txtypes.TxRaw{BodyBytes: []byte("body"), AuthInfoBytes: auth}).Marshal()
	return tx
}

// seeded has the same accounts share a slot in every run.
func seeded(backlog func() int) *Door {
	d := New(func() Queue { return Queue{Size: backlog()} }, false)
	d.shares.seed = 1
	return d
}

func address(i int) fair.Client {
	return fair.ClientAt(fmt.Sprintf("10.%d.%d.%d:1", byte(i>>16), byte(i>>8), byte(i)))
}

// A source offers payments at a steady rate, in batches of a size. Its zero value has an account for each, and one address.
type source struct {
	rate               float64
	batch              int
	client, oneAccount int

	owed    float64
	refused int
	waits   []time.Duration // of those that blocks have run
}

type waiting struct {
	from *source
	came time.Time
	key  cmttypes.TxKey
}

// A chain runs blocks on a clock of its own. Each has the oldest of what waited when the last ended.
type chain struct {
	*Door
	now      time.Time
	capacity float64
	interval time.Duration
	// unseen is the part of the queue that this node cannot count, and stuck what it counts though no block wants it.
	unseen float64
	stuck  int
	stands bool
	// perBlock is what the chain's limits are known to let a block hold.
	perBlock float64
	// gossip is how long a payment takes to reach the proposer.
	gossip time.Duration

	draws     *rand.Rand
	waiting   []waiting
	proposed  int
	lastBlock time.Time
	numbered  uint64
}

func newChain(capacity float64, interval time.Duration) *chain {
	c := &chain{now: time.Now(), capacity: capacity, interval: interval, draws: rand.New(rand.NewPCG(1, 2))}
	c.Door, c.lastBlock = seeded(nil), c.now
	c.gauge = newGauge(0, c.now)
	c.backlog = func() Queue { return Queue{c.stuck + int(float64(len(c.waiting))*(1-c.unseen)), c.perBlock} }
	return c
}

// run counts afresh what becomes of the sources' payments. It returns the share of its capacity that the chain used.
func (c *chain) run(span time.Duration, sources ...*source) (used float64) {
	const tick = 5 * time.Millisecond
	for _, s := range sources {
		s.refused, s.waits = 0, nil
	}
	for range span / tick {
		c.now = c.now.Add(tick)
		for _, i := range c.draws.Perm(len(sources)) {
			s := sources[i]
			for s.owed += s.rate * tick.Seconds(); s.owed >= float64(max(1, s.batch)); s.owed -= float64(max(1, s.batch)) {
				c.offer(s)
			}
		}
		if !c.stands && c.now.Sub(c.lastBlock) >= c.interval {
			used += float64(c.commit()) / (c.capacity * span.Seconds())
		}
	}
	return used
}

func (c *chain) offer(s *source) {
	txs := make(cmttypes.Txs, max(1, s.batch))
	for i := range txs {
		txs[i] = payment(cmp.Or(s.oneAccount, int(c.numbered)+i+1000), 0)
	}
	c.send(s, txs)
}

func (c *chain) send(s *source, txs cmttypes.Txs) bool {
	c.numbered += uint64(len(txs))
	ticket, admitted := c.Enter(address(s.client), txs, c.now)
	if !admitted {
		s.refused += len(txs)
		return false
	}
	for i := range txs {
		w := waiting{from: s, came: c.now}
		binary.BigEndian.PutUint64(w.key[:], c.numbered-uint64(i))
		if c.waiting = append(c.waiting, w); ticket.Probes && i == len(txs)-1 {
			ticket.Probe(w.key)
		}
		ticket.Filed(txs[i])
	}
	return true
}

func (c *chain) commit() int {
	ran := map[cmttypes.TxKey]Fate{}
	for _, w := range c.waiting[:c.proposed] {
		ran[w.key], w.from.waits = Ran, append(w.from.waits, c.now.Sub(w.came))
	}
	c.waiting, c.lastBlock = c.waiting[c.proposed:], c.now
	c.Committed(len(ran), func(key cmttypes.TxKey) Fate { return ran[key] }, c.now)
	arrived := sort.Search(len(c.waiting), func(i int) bool { return c.now.Sub(c.waiting[i].came) < c.gossip })
	c.proposed = min(arrived, int(c.capacity*c.interval.Seconds()))
	return len(ran)
}

func (c *chain) stand(span time.Duration, sources ...*source) {
	c.stands = true
	c.run(span, sources...)
	c.stands = false
}

var paces = map[string]func() *chain{
	"quick blocks": func() *chain { return newChain(2000, 250*time.Millisecond) },
	"slow blocks":  func() *chain { return newChain(1500, time.Second) },
}

func TestOverloadKeepsTheChainBusyAndTheWaitBoundedAndEndsAtOnce(t *testing.T) {
	for name, newChain := range paces {
		for _, times := range []float64{1.2, 2, 10} {
			t.Run(fmt.Sprint(name, times), func(t *testing.T) {
				c := newChain()
				usual := &source{rate: c.capacity / 4}
				flood := &source{rate: c.capacity * times, batch: 10}
				c.run(10*time.Second, usual)
				span, longest := 30*time.Second, 5*time.Second
				if times < leastPeak { // which begins as a peak does
					span, longest = 70*time.Second, longestPeak+c.interval
				}
				require.Greater(t, c.run(span, flood), 0.92)
				require.NotZero(t, flood.refused)
				require.Less(t, slices.Max(flood.waits), longest)
				require.Greater(t, c.run(10*time.Second, flood), 0.98)
				require.Less(t, slices.Max(flood.waits), c.gauge.target+c.interval+time.Second/2)

				c.run(time.Second, usual)
				c.run(3*time.Second, usual)
				require.Zero(t, usual.refused)
			})
		}
	}
}

func TestNothingIsRefusedBelowCapacity(t *testing.T) {
	for name, newChain := range paces {
		t.Run(name, func(t *testing.T) {
			c := newChain()
			s := &source{rate: 1}
			for _, share := range []float64{0.001, 0.95, 0.1, 0.5, 0.98} {
				s.rate = share * c.capacity
				c.run(10*time.Second, s)
				require.Zero(t, s.refused, share)
			}
			s.rate = 2 * c.capacity
			c.run(time.Second, s)
			require.Zero(t, s.refused, "a short peak")
		})
	}
}

func TestAQuietFastNodeTakesALargerBurst(t *testing.T) {
	for _, fast := range []bool{false, true} {
		_, admitted := New(func() Queue { return Queue{Size: 6000} }, fast).Enter(address(1), cmttypes.Txs{payment(1, 0)}, time.Now())
		require.Equal(t, fast, admitted)
	}
}

func TestAGapIsNoOverload(t *testing.T) {
	for _, gap := range []time.Duration{3 * time.Second, 10 * time.Second, time.Minute} {
		c := newChain(4000, 250*time.Millisecond)
		s := &source{rate: 0.7 * c.capacity, batch: 10}
		c.run(10*time.Second, s)
		c.stand(gap, s)
		require.Zero(t, s.refused, "in a gap of %s", gap)
		c.run(3*gap, s)
		require.Zero(t, s.refused, "after a gap of %s", gap)

		s.rate = 3 * c.capacity
		c.run(20*time.Second, s)
		require.Less(t, slices.Max(s.waits), 5*time.Second, "a gap of %s excuses nothing later", gap)
	}
}

func TestAnOverloadedNodeTakesNoMoreInAGap(t *testing.T) {
	c := newChain(2000, 250*time.Millisecond)
	s := &source{rate: 4 * c.capacity, batch: 10}
	c.run(10*time.Second, s)
	c.stand(2*time.Second, s)
	require.Greater(t, c.run(10*time.Second, s), 0.95)
	require.Less(t, slices.Max(s.waits), 5*time.Second)
}

// As when a quarter of the power is cut off, and the quorum needs the slowest machines. Blocks are slow, and none is full.
func TestSlowRoundsAreNoOverload(t *testing.T) {
	c := newChain(10_000, 400*time.Millisecond)
	s := &source{batch: 10}
	c.gossip = 300 * time.Millisecond
	c.run(20*time.Second, &source{rate: 4000, batch: 10})
	for range 6 {
		for i, ms := range []int{1500, 1000, 3100, 1500, 800, 1300, 900, 1900, 1500, 2700, 1000, 1600} {
			c.interval, s.rate = time.Duration(ms)*time.Millisecond, []float64{4000, 4000, 8000}[i/4]
			c.run(c.interval, s)
			require.Zero(t, s.refused)
		}
	}
}

// As a new validator is, when wallets turn to it at a handoff.
func TestANodeThatHasHadNoClientsGoesByItsBlocks(t *testing.T) {
	now, held := time.Now(), 4000
	d := seeded(func() int { return held })
	for range 20 {
		now = now.Add(time.Second / 2)
		d.Committed(4000, nil, now)
	}
	held = 16_000
	_, admitted := d.Enter(address(1), cmttypes.Txs{payment(1, 0)}, now)
	require.True(t, admitted)
	held = 40_000
	_, admitted = d.Enter(address(1), cmttypes.Txs{payment(2, 0)}, now.Add(lookEvery))
	require.False(t, admitted)
}

func TestTheDoorAllowsForWhatItCannotCountAndForWhatNoBlockWants(t *testing.T) {
	c := newChain(2000, 250*time.Millisecond)
	s := &source{rate: 4 * c.capacity, batch: 10}
	c.unseen = 0.5
	c.run(20*time.Second, s)
	c.run(10*time.Second, s)
	require.Less(t, slices.Max(s.waits), 5*time.Second, "with half of the queue unseen")

	c = newChain(2000, 250*time.Millisecond)
	s.rate = c.capacity / 2
	for c.stuck = 1000; c.stuck < 50_000; c.stuck += 1000 {
		c.run(time.Second/2, s)
		require.Zero(t, s.refused, "with %d stuck", c.stuck)
	}
}

func TestAQueueThatNoBlockWantsDoesNotShutTheDoorOfAQuietChain(t *testing.T) {
	c := newChain(2000, 250*time.Millisecond)
	s := &source{rate: 0.1}
	c.stuck = 50_000
	c.run(10*time.Second, s)
	c.run(time.Minute, s)
	require.Zero(t, s.refused)
	s.rate = 1000
	c.run(time.Second, s)
	c.run(10*time.Second, s)
	require.Zero(t, s.refused)
}

// As after a handoff to slower machines, which have caught up at a great rate.
func TestAChainThatSlowsDownSoonTakesLess(t *testing.T) {
	c := newChain(3000, 500*time.Millisecond)
	s := &source{rate: 2000, batch: 10}
	c.run(10*time.Second, s)
	c.capacity = 400
	c.run(3*time.Second, s)
	c.run(20*time.Second, s)
	c.run(20*time.Second, s)
	require.Less(t, slices.Max(s.waits), 3*time.Second)
}

func TestAFloodIsRefusedAndNotThoseBesideIt(t *testing.T) {
	for name, flood := range map[string]*source{"from another address": {client: 1}, "from one account behind the same proxy": {oneAccount: 1}} {
		t.Run(name, func(t *testing.T) {
			c, others := newChain(2000, 250*time.Millisecond), &source{rate: 200}
			flood.rate, flood.batch = 10*c.capacity, 10
			c.run(5*time.Second, flood, others)
			require.Greater(t, c.run(10*time.Second, flood, others), 0.98)
			require.Zero(t, others.refused)
		})
	}
}

func TestTwoFloodsGetAboutEqualShares(t *testing.T) {
	c := newChain(2000, 250*time.Millisecond)
	large, small := &source{rate: 10 * c.capacity, batch: 10, client: 1}, &source{rate: c.capacity, batch: 10, client: 2}
	c.run(10*time.Second, large, small)
	c.run(10*time.Second, large, small)
	require.InDelta(t, 1, float64(len(small.waits))/float64(len(large.waits)), 0.3)
}

func TestWhatFollowsARefusedTransactionIsRefusedUntilThatComesAgain(t *testing.T) {
	now, held := time.Now(), 1_000_000
	d := seeded(func() int { return held })
	enters := func(client, account int, sequence uint64) bool {
		now = now.Add(lookEvery)
		ticket, admitted := d.Enter(address(client), cmttypes.Txs{payment(account, sequence)}, now)
		ticket.Filed(nil)
		return admitted
	}
	require.False(t, enters(1, 1, 7))
	require.False(t, enters(1, 2, 7))
	held = 0
	require.False(t, enters(1, 1, 8))
	require.True(t, enters(2, 1, 8), "nobody elsewhere can have an account refused")
	require.True(t, enters(1, 1, 7))
	require.True(t, enters(1, 1, 8))
	now = now.Add(refusalKept)
	require.True(t, enters(1, 2, 8), "another node may have taken its predecessor")
}

func TestRefusalsAreHeldBackOnlyBeyondTheirShareOfTheCoresAndLongOnlyFromAFlood(t *testing.T) {
	d, now := seeded(nil), time.Now()
	d.cores = 1
	for range 10_000 {
		require.Zero(t, d.Refuse(address(1), 10, false, now).Rest, "there are cores to spare")
	}
	for range 10_000 {
		now = now.Add(2 * time.Millisecond)
		require.Zero(t, d.Refuse(address(1), 10, true, now).Rest)
	}
	for range 10_000 {
		d.Refuse(address(1), 10, true, now)
	}
	require.Equal(t, Refusal{Rest: longestRest}, d.Refuse(address(1), 10, true, now))
	require.Equal(t, briefRest, d.Refuse(address(2), 10, true, now).Rest)
	require.Equal(t, Refusal{LookUp: true}, d.Refuse(address(1), 10, true, now.Add(longestRest)))
}

func BenchmarkRefusal(b *testing.B) {
	d, now, txs := seeded(func() int { return 1_000_000 }), time.Now(), cmttypes.Txs{payment(1, 1)}
	for b.Loop() {
		d.Enter(fair.Client{}, txs, now)
		d.Refuse(fair.Client{}, 1, true, now)
	}
}

// A resender is a wallet that sends its payments in order, and after a refusal begins again with that one, a little later.
type resender struct {
	source
	due      []time.Time // of those that have not been let in
	sequence uint64
	resumes  time.Time
}

// resend returns the longest that any payment waited to be let in. The accounts' rates fall as under Zipf's law, and are so many times the capacity for a while.
func (c *chain) resend(times float64, span time.Duration) (longest time.Duration) {
	const accounts, shown, tick = 300, 100, 20 * time.Millisecond
	wallets, sum := make([]resender, accounts), 0.0
	for i := range wallets {
		sum += math.Pow(float64(i+1), -1.1)
		wallets[i].owed = c.draws.Float64()
	}
	for end, waiting := c.now.Add(span), 1; c.now.Before(end) || waiting > 0; c.run(tick) {
		waiting = 0
		for _, i := range c.draws.Perm(accounts) {
			w, rate := &wallets[i], c.capacity*math.Pow(float64(i+1), -1.1)/sum
			if c.now.Before(end) {
				rate *= times
			} else {
				rate *= 0.8
			}
			for w.owed += rate * tick.Seconds(); w.owed >= 1; w.owed-- {
				w.due = append(w.due, c.now)
			}
			for len(w.due) > 0 && !c.now.Before(w.resumes) {
				if c.send(&w.source, cmttypes.Txs{payment(i, w.sequence)}) {
					longest, w.due, w.sequence = max(longest, c.now.Sub(w.due[0])), w.due[1:], w.sequence+1
					continue
				}
				for later := range uint64(min(shown, len(w.due)) - 1) {
					c.Enter(address(0), cmttypes.Txs{payment(i, w.sequence+1+later)}, c.now)
				}
				w.resumes = c.now.Add(time.Second/2 + time.Duration(c.draws.Int64N(int64(time.Second/2))))
			}
			waiting += len(w.due)
		}
	}
	return longest
}

func TestWalletsThatSendAgainAreNotLeftToTheEndOfABacklog(t *testing.T) {
	for _, c := range []*chain{newChain(200, time.Second), newChain(2000, time.Second/4)} {
		// In perfect order the last of the excess would wait 15 s. Without ages it waits 38 s or more.
		longest := c.resend(1.5, 30*time.Second)
		require.Less(t, longest, 30*time.Second)
	}
}

// As on a standard node, whose blocks fill the time that they may take to execute.
func TestFullBlocksThatAreSlowDoNotLengthenTheQueue(t *testing.T) {
	c := newChain(1500, 440*time.Millisecond)
	flood := &source{rate: 3500, batch: 10}
	c.run(20*time.Second, &source{rate: 40})
	var waits []time.Duration
	for range 8 {
		for _, ms := range []int{1300, 1100, 1900, 1200, 1400, 1000} {
			c.interval = time.Duration(ms) * time.Millisecond
			c.run(c.interval, flood)
			waits = append(waits, flood.waits...)
		}
	}
	slices.Sort(waits)
	require.Less(t, waits[len(waits)-1], 6*time.Second)
	require.Greater(t, float64(len(waits)), 0.9*c.capacity*8*7.9, "of what the chain could have run")
}

func TestWhatIsAdmittedToAChainOfSmallBlocksWaitsUnderAMinute(t *testing.T) {
	c, wallets := newChain(12.5, 4*time.Second), &source{rate: 25}
	c.perBlock = 50
	c.run(5*time.Minute, wallets)
	require.Less(t, slices.Max(wallets.waits), time.Minute, "admitted payments wait")
}

func TestAQueueIsMeasuredByItsBytesAndGasToo(t *testing.T) {
	require.Equal(t, Queue{Size: 100}, Measure(100, 30_000, 2e7, -1, -1))
	require.Equal(t, Queue{100, 50}, Measure(100, 30_000, 2e7, 1<<20, 1e7))
	require.Equal(t, Queue{2048, 1024}, Measure(100, 2<<20, 2e7, 1<<20, 1e8))
}

// Blocks take an account's first transaction ahead of a long queue, which is no shorter for that.
func TestOnlyTheOldestProbeShowsWhatBlocksPassOver(t *testing.T) {
	now := time.Now()
	p := probes{waiting: []probe{{cmttypes.TxKey{1}, now, 5000}, {cmttypes.TxKey{2}, now, 9000}}}
	p.note(200, func(key cmttypes.TxKey) Fate { return map[byte]Fate{1: Waits, 2: Ran}[key[0]] }, now)
	require.Zero(t, p.unwanted)
	p.note(200, func(cmttypes.TxKey) Fate { return Ran }, now)
	require.Equal(t, 4600, p.unwanted)
}
