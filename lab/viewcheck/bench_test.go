package viewcheck

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// BenchmarkTheView has as many validators staked as there are on the list that has taken over. A first query is that of a
// new block, so it has the node's own work too. The CPU time is that of the node, the view and the client together.
func BenchmarkTheView(b *testing.B) {
	cpu := func() time.Duration {
		var used syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
		return time.Duration(used.Utime.Nano() + used.Stime.Nano())
	}
	for _, size := range []int{200, 2000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			c, list := newChain(b, numbered("old", size)...), numbered("new", size)
			c.handOver(listOf(list...), types.Rules{}, list...)
			operator := c.page(0).Active[0].Operator
			for _, query := range [][2]string{
				{"validators", "/cosmos/staking/v1beta1/validators?status=BOND_STATUS_BONDED&pagination.limit=5000"},
				{"validator", "/cosmos/staking/v1beta1/validators/" + operator},
				{"signing_infos", "/cosmos/slashing/v1beta1/signing_infos?pagination.limit=5000"},
				{"commission", "/cosmos/distribution/v1beta1/validators/" + operator + "/commission"},
				{"metrics", "/view/metrics"},
			} {
				for blocks, when := range []string{"again", "first"} {
					b.Run(query[0]+"/"+when, func(b *testing.B) {
						var used time.Duration
						for b.Loop() {
							b.StopTimer()
							c.blocks(blocks)
							b.StartTimer()
							before := cpu()
							code, said := get(c.view + query[1])
							used += cpu() - before
							require.Equal(b, http.StatusOK, code, said)
						}
						b.ReportMetric(used.Seconds()*1000/float64(b.N), "cpu-ms/op")
					})
				}
			}
		})
	}
}
