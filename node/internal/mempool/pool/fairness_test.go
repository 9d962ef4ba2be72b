package pool

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/node/internal/mempool"
)

const paymentBytes, blockBytes = 330, 2_000_000

// backlog is a queue of made-up payments at full scale, and a chain that saves what it proposes.
type backlog struct {
	blockGas int64
	*queue
	sent, included map[string]uint64
	entries        map[*byte]*entry
	height         int64
	zipf           *rand.Zipf
}

func newBacklog() *backlog {
	return &backlog{
		blockGas: -1, queue: newQueue(noneUsed), sent: map[string]uint64{}, included: map[string]uint64{}, entries: map[*byte]*entry{},
		zipf: rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, 2_000_000),
	}
}

func (b *backlog) send(account string, size int) {
	e := &entry{id: idNumbered(len(b.entries)), tx: make([]byte, size), gas: 100_000, class: payments, claims: []claim{{account, b.sent[account]}}, height: b.height}
	b.add(e)
	b.entries[&e.tx[0]] = e
	b.sent[account]++
}

func (b *backlog) sendHonest(count int) {
	for range count {
		b.send(fmt.Sprint("honest", b.zipf.Uint64()), paymentBytes)
	}
}

func (b *backlog) block() [][]byte {
	return b.propose(blockLimits{bytes: 20 << 20, gas: b.blockGas, enough: blockBytes})
}

// run adds 1,500 honest payments for each block. It returns the most blocks that one has waited, saved or not.
func (b *backlog) run(t *testing.T, blocks int) (slowest int64) {
	for range blocks {
		b.sendHonest(1500)
		b.height++
		for _, e := range b.all() {
			if strings.HasPrefix(e.claims[0].account, "honest") {
				slowest = max(slowest, b.height-e.height)
			}
		}
		for _, tx := range b.block() {
			c := b.entries[&tx[0]].claims[0]
			require.Equal(t, b.included[c.account], c.sequence)
			b.included[c.account]++
			b.advance([]claim{c}, []uint64{c.sequence + 1})
		}
		b.tidy()
	}
	return slowest
}

func TestAFloodHoldsUpOnlyItself(t *testing.T) {
	for name, flood := range map[string]struct{ accounts, count, size int }{
		"large, from a few accounts": {4, 150, 400_000},
		"large, each from another":   {150, 150, 400_000},
		"small, from a few accounts": {4, 40_000, paymentBytes},
		"middling, from many":        {20_000, 20_000, 2000},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBacklog()
			for i := range flood.count {
				b.send(fmt.Sprint("flood", i%flood.accounts), flood.size)
			}
			require.LessOrEqual(t, b.run(t, 5), int64(1))
			require.Positive(t, b.included["flood0"], "nor is it starved")
		})
	}
}

func TestAFloodThatAsksForGasHoldsUpOnlyItself(t *testing.T) {
	const blockGas = 600_000_000
	for _, share := range []uint64{1, 2, 10, 100} {
		b := newBacklog()
		b.blockGas = blockGas
		for range 2000 {
			b.send("flood", paymentBytes)
		}
		for _, e := range b.all() {
			e.gas = blockGas / share
		}
		require.LessOrEqual(t, b.run(t, 5), int64(1), "each asks for 1/%d of a block", share)
		require.NotEmpty(t, b.block(), "it has its turn when nothing else waits")
	}
}

func TestTheBusiestAccountIsNotLeftToTheEndOfABacklog(t *testing.T) {
	const stall = 20
	b := newBacklog()
	for ; b.height < stall; b.height++ {
		b.sendHonest(1500)
	}
	require.LessOrEqual(t, b.run(t, 8), int64(stall+1), "none waits longer than the first")
	require.Empty(t, b.all())
}

func BenchmarkProposingFromABacklog(bench *testing.B) {
	b := newBacklog()
	b.sendHonest(20_000)
	for bench.Loop() {
		b.block()
	}
}

func bulky(t *testing.T, from uint64) []byte {
	send := &banktypes.MsgSend{FromAddress: people.Address(from).String(), ToAddress: strings.Repeat("x", 5000), Amount: coins(1)}
	return larkspurtest.Tx(t, people, from, 0, send)
}

func TestAFloodOfLargeTransactionsLeavesRoomForPayments(t *testing.T) {
	c := newChain(t, Limits{Txs: 1000, Bytes: 100_000, TxBytes: 10_000, BlockBytes: 1 << 20})
	var err error
	for from := uint64(2); err == nil; from++ {
		err = c.hear(bulky(t, from), inFull)
	}
	require.ErrorIs(t, err, mempool.ErrFull)
	c.submit(stream(t, 100)...)
}

func TestOneAccountCannotFillThePool(t *testing.T) {
	c := newChain(t, Limits{Txs: 5000, Bytes: 10 << 20, TxBytes: 10_000, BlockBytes: 1 << 20})
	var err error
	for sequence := uint64(0); err == nil; sequence++ {
		err = c.Submit(pay(t, 2, sequence))
	}
	require.ErrorIs(t, err, mempool.ErrFull)
	c.submit(stream(t, 100)...)
}

func BenchmarkAProposalFromAFullPool(b *testing.B) {
	q, sent := newQueue(noneUsed), map[string]uint64{}
	for id := range 90_000 {
		account := fmt.Sprint("account ", rand.N(100_000))
		q.add(&entry{id: idNumbered(id), tx: make([]byte, 350), class: payments, claims: []claim{{account, sent[account]}}})
		sent[account]++
	}
	for b.Loop() {
		q.propose(blockLimits{bytes: 20 << 20, gas: -1, enough: 3_000_000})
	}
}

// BenchmarkAProposalFromAPoolOfUnpaid has no payment that may go out of its turn, so that each pass walks the whole pool.
func BenchmarkAProposalFromAPoolOfUnpaid(b *testing.B) {
	q, tx := newQueue(noneUsed), pay(b, 1, 1)
	for id := range 100_000 {
		c := claim{"busy", uint64(id)}
		if id >= 5000 {
			c = claim{fmt.Sprint("account ", id), 0}
		}
		q.add(&entry{id: idNumbered(id), tx: tx, class: payments, claims: []claim{c}})
	}
	for _, again := range []bool{false, true} {
		b.Run(fmt.Sprint("asked before=", again), func(b *testing.B) {
			reads := 0
			for b.Loop() {
				for _, e := range q.arrived[payments] {
					e.wasUnpaid = again
				}
				q.propose(blockLimits{bytes: 20 << 20, gas: -1, enough: 1 << 20, funds: func(purse) (none uint256.Int) { reads++; return none }})
			}
			b.ReportMetric(float64(reads)/float64(b.N), "reads/op")
		})
	}
}

// BenchmarkAProposalThatPassesABacklog has most of a block go out of its turn, so that the state is read for each.
func BenchmarkAProposalThatPassesABacklog(b *testing.B) {
	limits := Limits{Txs: 100_000, Bytes: 100 << 20, TxBytes: 100_000, BlockBytes: 2000 * len(pay(b, 1, 1))}
	c := newChain(b, limits)
	c.submit(stream(b, 4000)...)
	for sequence := range uint64(50) {
		for from := uint64(2); from < 42; from++ {
			c.submit(pay(b, from, sequence))
		}
	}
	for b.Loop() {
		c.proposal()
	}
}
