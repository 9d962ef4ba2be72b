package process

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPanicsAreFoundWhetherOrNotTheyWereRecovered(t *testing.T) {
	log := strings.Join([]string{
		`INF finalized block height=7`,
		`ERR MConnection panicked err="nil pointer" stack="` + strings.Repeat("panic: ", 50_000) + `"`,
		`ERR Stopping peer for error err="recovered from panic: nil pointer"`,
		`ERR MConnection panicked err="unsolicited BlockResponse: blocksync not active"`,
		`ERR MConnection panicked err="unmarshaling message: unexpected EOF into type: *consensus.Message"`,
		`ERR panic recovered in runTx err="out of gas in location: ReadFlat"`,
		`ERR CONSENSUS FAILURE!!! err="wrong app hash"`,
		`panic: leveldb: closed`,
	}, "\n")
	first, count := findPanics(strings.NewReader(log))
	require.Equal(t, []string{`ERR MConnection panicked err="nil pointer"`, `ERR CONSENSUS FAILURE!!! err="wrong app hash"`, `panic: leveldb: closed`}, first)
	require.Equal(t, 3, count)

	first, count = findPanics(strings.NewReader(strings.Repeat("fatal error: again\n", 100)))
	require.Equal(t, []int{panicsKept, 100}, []int{len(first), count})
}
