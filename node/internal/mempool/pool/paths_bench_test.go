package pool

import (
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/stretchr/testify/require"
)

// distant is a member whose peers' messages take 50 ms.
type distant struct {
	*member
	due chan func()
}

func newDistant(b *testing.B) *distant {
	d := &distant{member: &member{chain: newChain(b, testLimits)}, due: make(chan func(), 1<<16)}
	d.Reactor = NewReactor(d.Pool, Gossip{Interval: 40 * time.Millisecond, Ready: func() bool { return true }, Listed: d.lists})
	go func() {
		for {
			select {
			case deliver := <-d.due:
				deliver()
			case <-b.Context().Done():
				return
			}
		}
	}()
	start(b, d)
	return d
}

func (d *distant) Receive(e p2p.Envelope) {
	at := time.Now().Add(50 * time.Millisecond)
	d.due <- func() {
		time.Sleep(time.Until(at))
		d.member.Receive(e)
	}
}

// BenchmarkGossipByTwoPaths times payments to a node that has two peers. Each of those has an entry node to itself.
// If a third entry sends to both, each peer's offers include some that the other is bringing.
func BenchmarkGossipByTwoPaths(b *testing.B) {
	b.Run("apart", func(b *testing.B) { gossipByTwoPaths(b, 2) })
	b.Run("shared", func(b *testing.B) { gossipByTwoPaths(b, 3) })
}

func gossipByTwoPaths(b *testing.B, entryCount int) {
	const each, gap = 1000, 5 * time.Millisecond
	var waits []time.Duration
	for b.Loop() {
		far, ways := newDistant(b), []*distant{newDistant(b), newDistant(b)}
		line(ways[0].member, far.member, ways[1].member, ways[0].member)
		var entries []*distant
		for i := range entryCount {
			entries = append(entries, newDistant(b))
			for j, way := range ways {
				if i == j || i == len(ways) {
					line(entries[i].member, way.member)
				}
			}
		}
		var txs [][]byte
		for i := range each * entryCount {
			txs = append(txs, pay(b, uint64(1+i%entryCount), uint64(i/entryCount)))
		}
		sent, began := map[ID]time.Time{}, time.Now()
		for next := 0; next < len(txs) || len(sent) > 0; time.Sleep(time.Millisecond) {
			for ; next < len(txs) && time.Since(began) > time.Duration(next/entryCount)*gap; next++ {
				sent[IDOf(txs[next])] = time.Now()
				entries[next%entryCount].submit(txs[next])
			}
			for id, at := range sent {
				if far.holds(id) {
					waits = append(waits, time.Since(at))
					delete(sent, id)
				}
			}
			require.Less(b, time.Since(began), patience)
		}
		b.ReportMetric(float64(far.bytes.Load())/float64(len(txs)), "B/tx")
	}
	slices.Sort(waits)
	for name, share := range map[string]int{"ms-p25": 25, "ms-p50": 50, "ms-p75": 75, "ms-p99": 99} {
		b.ReportMetric(float64(waits[len(waits)*share/100].Milliseconds()), name)
	}
}
