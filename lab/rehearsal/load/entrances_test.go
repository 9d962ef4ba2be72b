package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWalletStartsOnlyOnANodeThatHasItsSavedPayments(t *testing.T) {
	var e entrances
	now := time.Unix(1, 0)
	e.add(position{"forgotten", 9}, now)
	now = now.Add(2 * entranceLife)
	for _, p := range []position{{"a", 9}, {"behind", 7}, {"b", 8}, {"dead", 9}} {
		e.add(p, now)
	}
	e.drop("dead")
	require.ElementsMatch(t, []string{"a", "b", "a", "b"}, []string{e.next(8), e.next(8), e.next(8), e.next(8)})
	require.Empty(t, e.next(10))
}
