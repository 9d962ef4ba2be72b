// Package pace gets work through a server that limits its callers, which it says by HTTP status 429.
//
// Until a server has said so, nothing waits. From then on the whole process's calls to it take turns, at a rate that
// halves with each call that is refused and rises with each that is not. A refused call is sent again, so that
// work of many calls need not begin anew. [Priority] says whose turn is next.
package pace

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"example.org/changeover/internal/wait"
)

const (
	// A call is given up after six seconds of pauses, which double.
	firstPause = 100 * time.Millisecond
	retries    = 6
	// longestWait holds even if the caller has set no deadline, and whatever the server asks for.
	longestWait = time.Minute
	// A server that has said nothing but 503 for longer than answersLately is down.
	answersLately = 2 * time.Second
)

// ErrLimited means that a call was given up, and that the server has not acted on it.
var ErrLimited = errors.New("the server limits its callers (429): name one that allows more")

// ErrBusy means that a [Hurried] call would have had to wait. The server has not acted on it.
var ErrBusy = errors.New("the server limits its callers (429), and has no turn free")

type hurriedKey struct{}

// Hurried is for a caller that has another server to go to. Its calls take a turn that is free, and wait for none.
func Hurried(ctx context.Context) context.Context { return context.WithValue(ctx, hurriedKey{}, true) }

func isHurried(ctx context.Context) bool { return ctx.Value(hurriedKey{}) != nil }

// Do calls send until the server does not refuse it. Calls that name the same server share its allowance.
func Do(ctx context.Context, server string, send func() (*http.Response, error)) (*http.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	q, began, slowed := queueOf(server), time.Now(), false
	for try, pause := 0, time.Duration(0); ; try, pause = try+1, max(firstPause, 2*pause) {
		if err := awaitTurn(ctx, q, pause); err != nil {
			return nil, err
		}
		sent := time.Now()
		response, err := send()
		if err != nil {
			return nil, err
		}
		// Between answers, a 503 may be a limit's, as nginx's is. But it may be a stray fault, so it slows only the call that met it.
		if response.StatusCode == http.StatusServiceUnavailable {
			if isHurried(ctx) || try == retries || !q.admittedWithin(answersLately) {
				return response, nil
			}
			_ = response.Body.Close()
			continue
		}
		if response.StatusCode != http.StatusTooManyRequests {
			q.admitted()
			return response, nil
		}
		_ = response.Body.Close()
		slowed = slowed || q.slowDown(sent) // only once, since a server may refuse one kind of call for good
		q.holdFor(retryAfter(response.Header))
		if isHurried(ctx) {
			return nil, ErrBusy
		}
		if try == retries {
			q.shutUnlessAdmittedSince(began)
			return nil, ErrLimited
		}
	}
}

func awaitTurn(ctx context.Context, q *queue, pause time.Duration) error {
	defer stopClock(ctx)()
	if pause > 0 && !wait.Sleep(ctx, pause) {
		return gaveUp(ctx)
	}
	return q.await(ctx)
}

func gaveUp(ctx context.Context) error { return fmt.Errorf("%w (%w)", ErrLimited, context.Cause(ctx)) }

// retryAfter reads a date by the server's own clock.
func retryAfter(header http.Header) time.Duration {
	text := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	until, noEnd := http.ParseTime(text)
	now, noDate := http.ParseTime(header.Get("Date"))
	if noEnd != nil || noDate != nil {
		return 0
	}
	return until.Sub(now)
}
