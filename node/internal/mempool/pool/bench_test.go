package pool

import (
	"sync"
	"syscall"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"
)

// knownPayments returns some of each of so many accounts, in turn. Their signatures are known to be good, so those cost nothing more.
func knownPayments(b *testing.B, accounts, count uint64) (txs [][]byte) {
	for i := range count {
		txs = append(txs, pay(b, 1+i%accounts, i/accounts))
	}
	newChain(b, newHome).submit(txs...)
	return txs
}

func mesh(members []*member) {
	for i, m := range members {
		for _, other := range members[:i] {
			line(m, other)
		}
	}
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Eight pools, all peers of each other, take 4,000 payments a second between them. The figures are one pool's, for a payment.
func BenchmarkAdmissionAndGossip(b *testing.B) {
	const pools, rate, count = 8, 4000, 8000
	txs := knownPayments(b, 5*pools, count)
	for b.Loop() {
		members := newMembers(b, pools)
		for _, m := range members {
			m.gossip.Interval = 40 * time.Millisecond
		}
		mesh(members)
		var clients sync.WaitGroup
		began, before := time.Now(), cpuTime(b)
		for first, m := range members {
			clients.Go(func() {
				for i := first; i < count; i += pools {
					time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / rate)))
					m.submit(txs[i])
				}
				for held := 0; held < count; time.Sleep(10 * time.Millisecond) {
					held, _ = m.Size()
				}
			})
		}
		clients.Wait()
		b.ReportMetric(float64((cpuTime(b)-before).Microseconds())/pools/count, "µs")
		b.ReportMetric(float64(members[0].bytes.Load())/count, "bytes")
		b.ReportMetric(float64(members[0].messages.Load())/count, "messages")
	}
}

// The figures are for a payment: what consensus waits for, and what is done afterwards.
func BenchmarkSettlingABlock(b *testing.B) {
	const count = 3000
	txs := knownPayments(b, 40, count)
	for b.Loop() {
		c := newChain(b, testLimits)
		c.submit(txs...)
		res, err := c.app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: 2, Time: time.Now(), Txs: txs})
		require.NoError(b, err)
		_, err = c.app.Commit()
		require.NoError(b, err)
		began := time.Now()
		require.NoError(b, c.Committed(2, began, txs, res.TxResults))
		committed := time.Now()
		c.tend()
		b.ReportMetric(float64(time.Since(committed).Microseconds())/count, "µs-later")
		b.ReportMetric(float64(committed.Sub(began).Microseconds())/count, "µs-waited")
	}
}
