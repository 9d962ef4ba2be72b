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

func (q admissionQueue) broadcast() (done func()) { return q.through(q.broadcasts) }

// query takes a turn too. Otherwise each transaction would wait for all of them at the application's lock.
func (q admissionQueue) query() (done func()) { return q.through(q.queries) }

func (q admissionQueue) through(room chan struct{}) (done func()) {
	room <- struct{}{}
	q.all <- struct{}{}
	return func() {
		<-q.all
		<-room
	}
}
