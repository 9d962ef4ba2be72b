package pace

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// Rates are in calls a second. One that is used in full doubles in seven seconds.
	firstRate, lowestRate, gainPerCall = 50, 1, 0.1
	// forgetAfter is how long calls take turns after the last refusal.
	forgetAfter = 2 * longestWait
	probeEvery  = time.Second
)

// queues are by server, and not by client, since a server counts all the calls of a process together.
var queues sync.Map

func queueOf(server string) *queue {
	q, _ := queues.LoadOrStore(server, &queue{})
	return q.(*queue)
}

// queue gives out the turns at one server.
type queue struct {
	mu    sync.Mutex
	rate  float64
	quota quota
	// No call is sent before the next turn, nor while the server has asked for a pause.
	next, heldUntil time.Time

	lastAdmitted, lastRefused, lastSlowed time.Time

	// A server that admits nothing, as when a quota is used up, is shut. Calls then fail at once, but for a probe now and then.
	shut     bool
	refusing bool // whether its last answer was a refusal

	waiting [priorities][]chan error
	place   int  // in the rota
	serving bool // whether a goroutine is giving out turns
}

func (q *queue) limited() bool { return time.Since(q.lastRefused) < forgetAfter || q.quota.holds() }

// await returns when a call may be sent.
func (q *queue) await(ctx context.Context) error {
	turn, err := q.join(ctx)
	if turn == nil {
		return err
	}
	select {
	case err := <-turn:
		return err
	case <-ctx.Done():
		q.leave(priorityOf(ctx), turn)
		return gaveUp(ctx)
	}
}

// join returns no channel if there is nothing to wait for.
func (q *queue) join(ctx context.Context) (chan error, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch deadline, _ := ctx.Deadline(); {
	case !q.limited():
		return nil, nil
	case deadline.Before(q.heldUntil), q.shut && time.Now().Before(q.heldUntil):
		return nil, ErrLimited
	case q.shut:
		q.heldUntil = time.Now().Add(probeEvery)
		return nil, nil
	case isHurried(ctx) && (q.serving || q.untilNextTurn() > 0):
		return nil, ErrBusy
	}
	turn, p := make(chan error, 1), priorityOf(ctx)
	if q.waiting[p] = append(q.waiting[p], turn); !q.serving {
		q.serving = true
		go q.serve()
	}
	return turn, nil
}

func (q *queue) leave(p Priority, turn chan error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting[p] = slices.DeleteFunc(q.waiting[p], func(other chan error) bool { return other == turn })
}

func (q *queue) serve() {
	for pause, more := q.giveTurn(); more; pause, more = q.giveTurn() {
		time.Sleep(pause)
	}
}

func (q *queue) untilNextTurn() time.Duration {
	return max(time.Until(q.next), time.Until(q.heldUntil))
}

// giveTurn lets one call go if it is time, and says when to come again.
func (q *queue) giveTurn() (pause time.Duration, more bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for i := range rota {
		place := (q.place + i) % len(rota)
		line := &q.waiting[rota[place]]
		if len(*line) == 0 {
			continue
		}
		if pause = q.untilNextTurn(); pause <= 0 {
			(*line)[0] <- nil
			*line, q.place = (*line)[1:], place+1
			q.next = time.Now().Add(time.Duration(float64(time.Second) / min(q.rate, q.quota.ceiling())))
		}
		return pause, true
	}
	q.serving = false
	return 0, false
}

func (q *queue) admitted() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.lastAdmitted, q.shut = time.Now(), false
	q.rate += gainPerCall
	q.quota.admit()
	q.refusing = false
}

func (q *queue) admittedWithin(period time.Duration) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return time.Since(q.lastAdmitted) < period
}

// slowDown counts calls that were in flight together as one refusal.
func (q *queue) slowDown(sent time.Time) (counted bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case !q.limited():
		q.rate, q.shut = firstRate, false
	case sent.After(q.lastSlowed):
		q.rate = max(lowestRate, q.rate/2)
	default:
		return false
	}
	q.lastSlowed, q.lastRefused = time.Now(), time.Now()
	return true
}

// holdFor notes a refusal, and the pause that the server has asked for. Nobody waits for one that is too long.
func (q *queue) holdFor(pause time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.refusing {
		q.quota.count(pause)
	}
	if q.lastRefused, q.refusing = time.Now(), true; time.Since(q.quota.countedAt)+pause >= longPause {
		q.quota.noteClosed()
	}
	if until := time.Now().Add(min(pause, longestWait)); until.After(q.heldUntil) {
		q.heldUntil = until
	}
	if pause > longestWait {
		q.turnAllAway()
	}
}

func (q *queue) shutUnlessAdmittedSince(began time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.lastAdmitted.Before(began) {
		q.turnAllAway()
	}
}

func (q *queue) turnAllAway() {
	for _, turn := range slices.Concat(q.waiting[:]...) {
		turn <- ErrLimited
	}
	clear(q.waiting[:])
	q.shut = true
}
