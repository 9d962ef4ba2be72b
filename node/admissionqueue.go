package node

import (
	"context"
	"time"

	"example.org/changeover/node/internal/fair"
)

// admissionQueue has transactions enter CometBFT's mempool one at a time, in the order in which they came.
//
// CometBFT checks each under the application's lock and lists it after letting go. So on a busy node two of one
// account change places, the later fails in its block, and all that follow it are refused. See journal/two-kinds-of-node.md.
type admissionQueue struct {
	// Channels, unlike mutexes, serve those who wait in order.
	all chan struct{}
	// Clients wait in one of these first, so that a crowd of them does not hold up the peers. A crowd of
	// wallets must not hold up queries either: a handoff depends on those of the couriers.
	broadcasts, queries chan struct{}
	// strangers, the peers that the operator has not listed, likewise have one place in the line between them.
	strangers *fair.Turns
}

func newAdmissionQueue() admissionQueue {
	const never = time.Hour // a turn that is stuck holds the application's lock, and so the next could not begin anyway
	return admissionQueue{make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1), fair.NewTurns(1, never)}
}

func (q admissionQueue) peer() (done func()) {
	q.all <- struct{}{}
	return func() { <-q.all }
}

// stranger has a transaction checked. If that was in vain, all strangers stand back for three times as long
// as it took. So what they waste is a quarter of the time at most, and a good transaction costs them nothing.
func (q admissionQueue) stranger(connected context.Context, at fair.Client, check func() (admitted bool)) {
	const penalty, longestPenalty = 3, 200 * time.Millisecond
	endTurn, err := q.strangers.Await(connected, at)
	if err != nil {
		return
	}
	defer endTurn()
	leave := q.peer()
	began := time.Now()
	admitted := check()
	if leave(); !admitted {
		time.Sleep(min(penalty*time.Since(began), longestPenalty))
	}
}

// longestRun keeps a batch whose checks are slow, or wait for slow queries, from holding up other clients.
const longestRun = 100 * time.Millisecond

// A run is one request's broadcasts. After one that is admitted, the next need not go to the back of the clients' line,
// up to so many in a row, and for up to longestRun. One that is refused earns nothing, and peers and queries have their turns in between as ever.
type run struct {
	queue         admissionQueue
	longest, left int
	began         time.Time
}

func (q admissionQueue) run(longest int) *run { return &run{queue: q, longest: longest} }

func (r *run) turn() (done func(admitted bool)) {
	if r.left == 0 {
		r.queue.broadcasts <- struct{}{}
		r.left, r.began = r.longest, time.Now()
	}
	leave := r.queue.peer()
	return func(admitted bool) {
		if leave(); admitted && r.left > 1 && time.Since(r.began) < longestRun {
			r.left--
		} else {
			r.end()
		}
	}
}

// end must follow the last turn of a run that may be longer than one.
func (r *run) end() {
	if r.left > 0 {
		r.left = 0
		<-r.queue.broadcasts
	}
}

// query takes a turn too. Otherwise each transaction would wait for all of them at the application's lock.
func (q admissionQueue) query() (done func()) {
	q.queries <- struct{}{}
	q.all <- struct{}{}
	return func() {
		<-q.all
		<-q.queries
	}
}
