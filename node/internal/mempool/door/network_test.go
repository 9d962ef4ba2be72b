package door

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sort"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/mempool/budget"
	"example.org/changeover/node/internal/mempool/budget/budgettest"
)

const paymentBytes, blockBytes, ms = 320, 5_000_000, time.Millisecond

// A shape is a kind of network. A block takes voting, overhead, and perTx for each payment.
type shape struct {
	nodes                           int
	fast                            bool
	gossip, voting, overhead, perTx time.Duration
	// So many of the rounds have a dead proposer, which costs one more vote, or a late one, which is waited for in vain.
	dead, late float64
}

var shapes = map[string]shape{
	"one fast node":       {nodes: 1, fast: true, voting: 100 * ms, overhead: 20 * ms, perTx: 150 * time.Microsecond},
	"four standard nodes": {nodes: 4, gossip: 100 * ms, voting: 250 * ms, overhead: 50 * ms, perTx: 450 * time.Microsecond},
	"sixteen far nodes":   {nodes: 16, fast: true, gossip: 500 * ms, voting: 350 * ms, overhead: 50 * ms, perTx: 250 * time.Microsecond, dead: 0.1, late: 0.02},
}

// A network has a door at each node, and one budget. Blocks take the oldest of what has spread, on a clock of their own.
type network struct {
	shape
	now, commits time.Time
	draws        *rand.Rand
	doors        []*Door
	budget       *budget.Budget

	height   int64
	waiting  []sent
	own      [][]time.Time // when each node let in what has yet to spread
	proposed int
	ran      uint64 // payments are numbered as they are let in
}

type sent struct {
	came time.Time
	of   *outcome
}

type outcome struct {
	refused, ran int
	longest      time.Duration
}

func newNetwork(s shape) *network {
	n := &network{shape: s, now: time.Now(), draws: rand.New(rand.NewPCG(1, 2)), own: make([][]time.Time, s.nodes)}
	n.restart()
	return n
}

// restart forgets all that the doors and the budget have learnt.
func (n *network) restart() {
	n.doors, n.budget = nil, budget.New(0)
	for i := range n.nodes {
		d := seeded(nil)
		if d.gauge = newGauge(0, n.now); n.fast {
			d.gauge = newGauge(2, n.now)
		}
		d.backlog = func() Queue {
			for len(n.own[i]) > 0 && n.now.Sub(n.own[i][0]) >= n.gossip {
				n.own[i] = n.own[i][1:]
			}
			return Queue{Size: n.spread() + len(n.own[i])}
		}
		n.doors = append(n.doors, d)
	}
}

func (n *network) spread() int {
	return sort.Search(len(n.waiting), func(i int) bool { return n.now.Sub(n.waiting[i].came) < n.gossip })
}

// capacity is what full blocks commit in a second.
func (s shape) capacity() float64 {
	const runTime, lateRound = 700 * ms, time.Second
	height := s.voting + runTime + time.Duration(s.dead*float64(s.voting)+s.late*float64(lateRound))
	return float64(runTime-s.overhead) / float64(s.perTx) / height.Seconds()
}

// run offers so many times the capacity. What it returns is complete once the last of that has run.
func (n *network) run(times float64, span time.Duration) *outcome {
	const tick, batch = 5 * ms, 20
	o, owed, txs := &outcome{}, 0.0, make(cmttypes.Txs, batch)
	for range span / tick {
		n.now = n.now.Add(tick)
		for owed += times * n.capacity() * tick.Seconds(); owed >= batch; owed -= batch {
			for i := range txs {
				txs[i] = crowd[n.draws.IntN(len(crowd))]
			}
			n.offer(n.draws.IntN(n.nodes), txs, o)
		}
		if !n.now.Before(n.commits) {
			o.ran += n.proposed
			n.commit()
			n.propose()
		}
	}
	return o
}

var crowd = func() (txs cmttypes.Txs) {
	for account := range 1000 {
		txs = append(txs, payment(account, 0))
	}
	return txs
}()

func (n *network) offer(node int, txs cmttypes.Txs, o *outcome) {
	ticket, admitted := n.doors[node].Enter(address(0), txs, n.now)
	if !admitted {
		o.refused += len(txs)
		return
	}
	for _, tx := range txs {
		n.waiting, n.own[node] = append(n.waiting, sent{n.now, o}), append(n.own[node], n.now)
		ticket.Filed(tx)
	}
	if ticket.Probes {
		var key cmttypes.TxKey
		binary.BigEndian.PutUint64(key[:], n.ran+uint64(len(n.waiting)))
		ticket.Probe(key)
	}
}

func (n *network) commit() {
	for _, s := range n.waiting[:n.proposed] {
		s.of.longest = max(s.of.longest, n.now.Sub(s.came))
	}
	n.budget.Ran(n.proposed*paymentBytes, n.overhead+time.Duration(n.proposed)*n.perTx)
	for _, d := range n.doors {
		d.Committed(n.proposed, func(key cmttypes.TxKey) Fate {
			if binary.BigEndian.Uint64(key[:]) <= n.ran+uint64(n.proposed) {
				return Ran
			}
			return Waits
		}, n.now)
	}
	n.waiting, n.ran = n.waiting[n.proposed:], n.ran+uint64(n.proposed)
}

func (n *network) propose() {
	n.height++
	n.commits = n.now
	for round := int32(0); ; round++ {
		n.budget.Stepped(budgettest.Round(n.height, round, 0))
		n.proposed = min(n.spread(), n.budget.Bytes(blockBytes)/paymentBytes)
		switch draw := n.draws.Float64(); {
		case draw < n.dead:
			n.commits = n.commits.Add(n.voting)
		case draw < n.dead+n.late:
			n.budget.Stepped(budgettest.Round(n.height, round, uint32(1+n.proposed*paymentBytes>>16)))
			n.commits = n.commits.Add(time.Second)
		default:
			n.commits = n.commits.Add(n.voting + n.overhead + time.Duration(n.proposed)*n.perTx)
			return
		}
	}
}

func TestANetworkUnderOverloadCommitsNearItsCapacityAndBoundsTheWait(t *testing.T) {
	for name, s := range shapes {
		for _, times := range []float64{2, 10} {
			t.Run(fmt.Sprint(name, times), func(t *testing.T) {
				n := newNetwork(s)
				n.run(0.3, 20*time.Second)
				onset, steady := n.run(times, 10*time.Second), n.run(times, 40*time.Second)
				n.run(0.3, 3*time.Second)
				after := n.run(0.3, 10*time.Second)
				t.Logf("capacity %.0f: committed %.2f; longest %s at the onset, then %s", s.capacity(), float64(steady.ran)/40/s.capacity(), onset.longest, steady.longest)
				require.Greater(t, float64(steady.ran), 0.95*40*s.capacity())
				// Nodes that hear of each other's clients late let in so much more.
				unheard := time.Duration(times * float64(s.gossip))
				require.Less(t, steady.longest, 5*time.Second+unheard/4)
				require.Less(t, onset.longest, 5*time.Second+2*unheard)
				require.Zero(t, after.refused)
			})
		}
	}
}

func TestAPeakSomewhatOverTheCapacityIsAbsorbed(t *testing.T) {
	const base, peak = 0.625, 1.25
	before := map[string]func(*network){
		"a steady load": func(*network) {},
		"a restart":     (*network).restart,
		"a stall":       func(n *network) { n.commits = n.commits.Add(3 * time.Second); n.run(base, 3*time.Second) },
		"a handoff":     func(n *network) { n.restart(); n.commits = n.commits.Add(2 * time.Second) },
	}
	for name, s := range shapes {
		for event, happen := range before {
			t.Run(name+" after "+event, func(t *testing.T) {
				n := newNetwork(s)
				first := n.run(base, 20*time.Second)
				happen(n)
				for _, o := range []*outcome{first, n.run(peak, 15*time.Second), n.run(base, 45*time.Second), n.run(peak, 15*time.Second), n.run(base, 20*time.Second)} {
					t.Log(o.refused, o.longest)
					require.Zero(t, o.refused)
					require.Less(t, o.longest, 10*time.Second)
				}
			})
		}
	}
}
