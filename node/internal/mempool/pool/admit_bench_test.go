package pool

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	distributiontypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
)

// BenchmarkAdmission knows the signatures to be good. The figure is CPU time for one transaction.
// Where they are shuffled, 200 come at once, each on a goroutine of its own.
func BenchmarkAdmission(b *testing.B) {
	const count, together = 4000, 200
	for _, load := range []struct {
		name                    string
		fees, others, shuffling bool
	}{
		{name: "equal"}, {name: "fees", fees: true}, {name: "others", others: true}, {name: "shuffled", shuffling: true}, {"all", true, true, true},
	} {
		b.Run(load.name, func(b *testing.B) {
			draws, sequences := rand.New(rand.NewPCG(1, 2)), map[uint64]uint64{}
			senders := rand.NewZipf(draws, 1.1, 1, people.Accounts-1)
			var txs [][]byte
			for range count {
				from, fee := senders.Uint64(), int64(10)
				var message sdk.Msg = banktypes.NewMsgSend(people.Address(from), people.Address(0), coins(1))
				if load.fees {
					fee += draws.Int64N(20)
				}
				if load.others && draws.IntN(20) == 0 {
					message = distributiontypes.NewMsgSetWithdrawAddress(people.Address(from), people.Address(0))
				}
				txs = append(txs, larkspurtest.SignedTx(b, people.Key(from), population.AccountNumber(from), sequences[from], coins(fee), message))
				sequences[from]++
			}
			newChain(b, newHome).submit(txs...)
			var spent time.Duration
			for range b.N {
				c := newChain(b, newHome)
				before := cpuTime(b)
				for some := range slices.Chunk(txs, together) {
					if !load.shuffling {
						c.submit(some...)
						continue
					}
					var clients sync.WaitGroup
					for _, i := range draws.Perm(len(some)) {
						clients.Go(func() { require.NoError(b, c.Submit(some[i])) })
					}
					clients.Wait()
				}
				spent += cpuTime(b) - before
			}
			b.ReportMetric(float64(spent.Microseconds())/count/float64(b.N), "µs")
		})
	}
}
