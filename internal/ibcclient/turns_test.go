package ibcclient

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func chainOf(t *testing.T, endpoints int) *Chain {
	chain, err := Dial("alder-1", slices.Repeat([]string{"node:1"}, endpoints)...)
	require.NoError(t, err)
	return chain
}

// asked lists the endpoints that one request reaches.
func asked(ctx context.Context, chain *Chain, answer func(endpoint int) error) (endpoints []int) {
	_, _ = callEndpoints(ctx, chain, func(_ context.Context, e *endpoint) (struct{}, error) {
		endpoints = append(endpoints, int(e.index))
		return struct{}{}, answer(int(e.index))
	})
	return endpoints
}

func atOnce(int) error { return nil }

func onlyBy(answering int, failure error) func(int) error {
	return func(endpoint int) error {
		if endpoint == answering {
			return nil
		}
		return failure
	}
}

func TestEveryPairHasAWholeTurnWhateverTheEndpointsAndOtherTasksDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, sizes := range [][2]int{{1, 2}, {2, 1}, {2, 2}, {2, 4}, {3, 2}, {3, 3}} {
			a, b := chainOf(t, sizes[0]), chainOf(t, sizes[1])
			var turns, others Turns
			seconds := map[[2]int]time.Duration{}
			for range time.Duration(Pairs(a, b)) * TurnLength / time.Second {
				ctx := turns.Begin(t.Context(), a, b)
				seconds[[2]int{asked(ctx, a, atOnce)[0], asked(ctx, b, atOnce)[0]}] += time.Second
				asked(ctx, a, onlyBy(0, errors.New("no such height")))
				asked(a.movedOn(ctx), a, atOnce)
				asked(others.Begin(t.Context(), a, b), b, onlyBy(0, &Refusal{}))
				others.End()
				b.Rotate()
				time.Sleep(time.Second)
			}
			require.Len(t, seconds, Pairs(a, b), sizes)
			for pair, had := range seconds {
				require.Equal(t, TurnLength, had, "%v of %v", pair, sizes)
			}
		}
	})
}

func TestARoundThatAnEndpointDrawsOutIsEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain, began := chainOf(t, 2), time.Now()
		var turns Turns
		<-turns.Begin(t.Context(), chain).Done()
		require.Equal(t, longestTurn, time.Since(began))
		require.Equal(t, []int{1}, asked(turns.Begin(t.Context(), chain), chain, atOnce))
	})
}

func TestAnEndpointIsNotPreferredForAnsweringWhatAnotherRefused(t *testing.T) {
	for failure, preferred := range map[error]uint32{&Refusal{}: 0, ErrNotIndexed: 0, errors.New("connection refused"): 1} {
		chain := chainOf(t, 2)
		require.Equal(t, []int{0, 1}, asked(t.Context(), chain, onlyBy(1, failure)))
		require.Equal(t, preferred, chain.Preferred(), failure)
	}
}

func TestOnlyPromptRequestsPassOverASlowEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := chainOf(t, 2)
		var turns Turns
		ctx := turns.Begin(t.Context(), chain)
		require.False(t, chain.PassesOver(ctx))
		asked(ctx, chain, func(int) error { time.Sleep(2 * slowAnswer); return nil })
		require.True(t, chain.PassesOver(ctx))
		require.Equal(t, []int{0}, asked(ctx, chain, atOnce))
		require.Equal(t, []int{1}, asked(Promptly(ctx), chain, atOnce))
		require.Equal(t, []int{1}, asked(Promptly(ctx), chain, onlyBy(0, ErrNotIndexed)), "a second opinion is not worth the wait")
		require.Equal(t, []int{1, 0}, asked(Promptly(ctx), chain, onlyBy(0, errors.New("connection refused"))))
		time.Sleep(slowTime)
		require.False(t, chain.PassesOver(ctx))
	})
}

func TestFieldsAreCountedAsLenientlyAsTheyAreDecoded(t *testing.T) {
	const empty = "\x0a\x00"
	for message, count := range map[string]int{
		empty + empty:                                          2,
		"\x0a\x04" + empty + empty:                             3,
		"\x0a\x03" + empty + "\x0f":                            2, // what comes before an error has been allocated
		"\x13\x08\x01\x14" + empty:                             1, // after a group
		"\x8a\x80\x80\x80\x80\x01\x00":                         1, // the field's number is cut to 32 bits
		"\x08\xff\xff\xff\xff\xff\xff\xff\xff\xff\x7f" + empty: 1, // after a number that overflows
	} {
		require.Equal(t, count, countFields([]byte(message), 10), "%x", message)
	}
}
