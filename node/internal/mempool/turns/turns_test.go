package turns

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPlaceGoesToTheOldestRequestThatStillWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line, now := NewLine(1), time.Now()
		leave, err := line.Enter(t.Context(), now)
		require.NoError(t, err)
		gone, hangUp := context.WithCancel(t.Context())
		var served []string
		for _, request := range []struct {
			name string
			age  time.Duration
			ctx  context.Context
		}{{"new", 0, t.Context()}, {"old", time.Second, t.Context()}, {"gone", time.Hour, gone}, {"as old", time.Second, t.Context()}} {
			go func() {
				leave, err := line.Enter(request.ctx, now.Add(-request.age))
				if err == nil {
					served = append(served, request.name)
					leave()
				}
			}()
			synctest.Wait()
		}
		hangUp()
		synctest.Wait()
		require.Equal(t, 4, line.Len())
		leave()
		leave()
		synctest.Wait()
		require.Equal(t, []string{"old", "as old", "new"}, served)
		require.Zero(t, line.Len())
	})
}

func TestQueriesLeaveChecksHalfOfTheTimeButOnlyWhileThereAreAny(t *testing.T) {
	for checks, atLeast := range map[bool]time.Duration{false: 0, true: 9 * 90 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const query = 100 * time.Millisecond
			lock, began := NewApp(), time.Now()
			if checks {
				defer lock.Checking()()
			}
			for range 10 {
				done := lock.Query("")
				ran := lock.Querying()
				time.Sleep(query)
				ran()
				done()
			}
			stoodBack := time.Since(began) - 10*query
			require.GreaterOrEqual(t, stoodBack, atLeast)
			require.LessOrEqual(t, stoodBack, atLeast*10/9)
		})
	}
}

func TestANarrowedLineLetsFewerInUntilItIsWidened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line, leavers := NewLine(2), make(chan func(), 4)
		enter := func() {
			leave, _ := line.Enter(t.Context(), time.Now())
			leavers <- leave
		}
		enter()
		widen := line.Narrow(0)
		for range 3 {
			go enter()
		}
		(<-leavers)()
		synctest.Wait()
		require.Empty(t, leavers)
		widen()
		synctest.Wait()
		require.Len(t, leavers, 2)
		(<-leavers)()
		synctest.Wait()
		require.Len(t, leavers, 2)
	})
}
