package pace_test

import (
	"context"
	"crypto/rand"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"example.org/changeover/internal/pace"
	"example.org/changeover/internal/testing/knownbug"
)

const roundTrip = 10 * time.Millisecond

type server struct {
	name              string
	limit             *rate.Limiter
	header            http.Header // of a refusal
	admitted, refused atomic.Int32
}

// against runs a test by a clock of its own.
func against(t *testing.T, perSecond rate.Limit, burst int, test func(*testing.T, *server)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // for the queue's goroutine to end
		test(t, &server{name: rand.Text(), limit: rate.NewLimiter(perSecond, burst)})
	})
}

func (s *server) call(ctx context.Context) error { return s.callIf(ctx, s.limit.Allow) }

func (s *server) callIf(ctx context.Context, allowed func() bool) error {
	response, err := pace.Do(ctx, s.name, func() (*http.Response, error) {
		defer time.Sleep(roundTrip)
		if allowed() {
			s.admitted.Add(1)
			return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
		}
		s.refused.Add(1)
		return &http.Response{StatusCode: http.StatusTooManyRequests, Header: s.header, Body: http.NoBody}, nil
	})
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// crowd calls without a pause until the test ends, and counts its answers.
func (s *server) crowd(t *testing.T, callers int, p pace.Priority) *atomic.Int32 {
	answers := new(atomic.Int32)
	for range callers {
		go func() {
			for t.Context().Err() == nil {
				if s.call(pace.As(t.Context(), p)) == nil {
					answers.Add(1)
				}
			}
		}()
	}
	return answers
}

func (s *server) timeOf(ctx context.Context, t *testing.T, calls int) time.Duration {
	began := time.Now()
	for range calls {
		require.NoError(t, s.call(ctx))
	}
	return time.Since(began)
}

func TestNothingWaitsForAServerWithNoLimit(t *testing.T) {
	against(t, rate.Inf, 0, func(t *testing.T, s *server) {
		s.crowd(t, 10, pace.Vital)
		require.Equal(t, 100*roundTrip, s.timeOf(t.Context(), t, 100))
	})
}

func TestCallersUseAnAllowanceAndLittleMore(t *testing.T) {
	for _, perSecond := range []float64{2, 5, 100} {
		against(t, rate.Limit(perSecond), 10, func(t *testing.T, s *server) {
			s.crowd(t, 10, pace.Ordinary)
			time.Sleep(100 * time.Second)
			require.Greater(t, float64(s.admitted.Load()), 70*perSecond)
			require.Less(t, s.refused.Load(), int32(60))
		})
	}
}

func TestVitalWorkGoesFirstAndShutsNobodyOut(t *testing.T) {
	against(t, 5, 10, func(t *testing.T, s *server) {
		ordinary, polls := s.crowd(t, 50, pace.Ordinary), s.crowd(t, 2, pace.Polling)
		time.Sleep(30 * time.Second)
		require.Less(t, s.timeOf(pace.As(t.Context(), pace.Vital), t, 10), 6*time.Second)

		s.crowd(t, 50, pace.Vital)
		ordinary.Store(0)
		polls.Store(0)
		time.Sleep(30 * time.Second)
		require.Greater(t, polls.Load(), int32(10))
		require.Greater(t, ordinary.Load(), polls.Load())
	})
}

func TestAServerThatAdmitsNothingIsWaitedForOnceAndLeftInPeace(t *testing.T) {
	against(t, 0, 0, func(t *testing.T, s *server) {
		began := time.Now()
		for range 100 {
			require.ErrorIs(t, s.call(t.Context()), pace.ErrLimited)
		}
		require.Less(t, time.Since(began), 7*time.Second)
		require.Less(t, s.refused.Load(), int32(10))

		s.limit.SetLimit(rate.Inf)
		time.Sleep(time.Second)
		require.Less(t, s.timeOf(t.Context(), t, 10), 2*time.Second)
	})
}

func TestOneKindOfCallThatIsAlwaysRefusedHoldsUpNoOther(t *testing.T) {
	against(t, rate.Inf, 0, func(t *testing.T, s *server) {
		require.ErrorIs(t, s.callIf(t.Context(), func() bool { return false }), pace.ErrLimited)
		require.Less(t, s.timeOf(t.Context(), t, 20), 2*time.Second)
	})
}

func TestAPauseIsKeptIfTheCallerHasTheTime(t *testing.T) {
	for _, header := range []http.Header{
		{"Retry-After": {"20"}},
		{"Retry-After": {"Mon, 04 Jan 2027 10:00:20 GMT"}, "Date": {"Mon, 04 Jan 2027 10:00:00 GMT"}},
	} {
		against(t, 1, 1, func(t *testing.T, s *server) {
			s.header = header
			require.NoError(t, s.call(t.Context()))
			hurried, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			require.ErrorIs(t, s.call(hurried), pace.ErrLimited)
			require.NoError(t, hurried.Err(), "it waited in vain")
			require.InDelta(t, 20, s.timeOf(t.Context(), t, 1).Seconds(), 0.1)
			require.EqualValues(t, 1, s.refused.Load())
		})
	}
}

func TestNobodyWaitsForALongPauseAndItEndsInAMinute(t *testing.T) {
	against(t, 0, 0, func(t *testing.T, s *server) {
		s.header = http.Header{"Retry-After": {"86400"}}
		for range 50 {
			began := time.Now()
			require.ErrorIs(t, s.call(t.Context()), pace.ErrLimited)
			require.Less(t, time.Since(began), time.Second)
			time.Sleep(time.Second)
		}
		require.EqualValues(t, 1, s.refused.Load())
		s.limit.SetLimit(rate.Inf)
		time.Sleep(11 * time.Second)
		require.NoError(t, s.call(t.Context()))
	})
}

func TestTimeInTheQueueIsNotTheServers(t *testing.T) {
	against(t, 2, 2, func(t *testing.T, s *server) {
		var callers sync.WaitGroup
		for range 32 {
			callers.Go(func() {
				ctx, cancel := pace.WithTimeout(t.Context(), time.Second)
				defer cancel()
				assert.NoError(t, s.call(ctx))
				time.Sleep(time.Second)
				assert.ErrorIs(t, context.Cause(ctx), context.DeadlineExceeded)
			})
		}
		callers.Wait()
	})
}

func TestAnAllowanceByTheMinuteIsSpreadOverIt(t *testing.T) { requireSpreadAfter(t, 3*time.Minute) }

func TestTheFirstMinutesAllowanceIsSpreadOverIt(t *testing.T) {
	if knownbug.Open(t, "C77", "the server was out of reach") {
		return
	}
	requireSpreadAfter(t, 0)
}

func requireSpreadAfter(t *testing.T, learning time.Duration) {
	for _, tells := range []bool{true, false} {
		against(t, 0, 0, func(t *testing.T, s *server) {
			const perMinute, minutes = 360, 30
			began := time.Now()
			ends, used := began.Add(time.Minute/2), 0
			allowed := func() bool {
				if !time.Now().Before(ends) {
					ends, used = ends.Add(time.Minute), 0
				}
				if tells {
					s.header = http.Header{"Retry-After": {strconv.Itoa(int(time.Until(ends).Seconds()) + 1)}}
				}
				used++
				return used <= perMinute
			}
			for answered := began; time.Since(began) < minutes*time.Minute; time.Sleep(4 * roundTrip) {
				if s.callIf(t.Context(), allowed) != nil {
					continue
				}
				if time.Since(began) > learning {
					require.Less(t, time.Since(answered), 10*time.Second, "the server was out of reach")
				}
				answered = time.Now()
			}
			require.Greater(t, s.admitted.Load(), int32(0.85*perMinute*minutes))
		})
	}
}

// nginx's limit answers so by default. So does any proxy whose node is down, which must slow nothing once that is back.
func TestStatus503SlowsOnlyTheCallThatMetIt(t *testing.T) {
	admits := func(t *testing.T, s *server, allowed func() bool) bool {
		response, err := pace.Do(t.Context(), s.name, func() (*http.Response, error) {
			defer time.Sleep(roundTrip)
			return &http.Response{StatusCode: map[bool]int{true: http.StatusOK, false: http.StatusServiceUnavailable}[allowed()], Body: http.NoBody}, nil
		})
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	inARow := func(t *testing.T, s *server) (calls int) {
		for calls < 100 && admits(t, s, s.limit.Allow) {
			calls++
		}
		return calls
	}
	against(t, 10, 20, func(t *testing.T, s *server) {
		require.Equal(t, 100, inARow(t, s), "work of many calls never ends")
	})
	against(t, rate.Inf, 0, func(t *testing.T, s *server) {
		began, calls := time.Now(), 0
		for range 1000 {
			require.True(t, admits(t, s, func() bool { calls++; return calls%20 > 0 }))
		}
		require.Less(t, time.Since(began), 2000*roundTrip, "stray faults")
	})
	against(t, rate.Inf, 0, func(t *testing.T, s *server) {
		for range 5 {
			for range 100 {
				require.False(t, admits(t, s, func() bool { return false }))
			}
			began := time.Now()
			require.Equal(t, 100, inARow(t, s))
			require.Equal(t, 100*roundTrip, time.Since(began))
			time.Sleep(time.Minute)
		}
	})
}
