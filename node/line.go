package node

import (
	"context"
	"time"

	"example.org/changeover/node/internal/fair"
)

// line has transactions enter CometBFT's mempool one at a time, in the order in which they came.
//
// CometBFT checks each under the application's lock and lists it after letting go. So on a busy node two of one
// account change places, the later fails in its block, and all that follow it are refused. See journal/two-kinds-of-node.md.
type line struct {
	// Channels, unlike mutexes, serve those who wait in order.
	all chan struct{}
	// Clients wait in one of these first, so that a crowd of them does not hold up the peers. A crowd of
	// wallets must not hold up queries either: a handoff depends on those of the couriers.
	broadcasts, queries chan struct{}
	// strangers, the peers that the operator has not listed, likewise have one place in the line between them.
	strangers *fair.Turns
}

func newLine() line {
	const never = time.Hour // a turn that is stuck holds the application's lock, and so the next could not begin anyway
	return line{make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1), fair.NewTurns(1, never)}
}

func (l line) peer() (done func()) {
	l.all <- struct{}{}
	return func() { <-l.all }
}

// stranger has a transaction checked. If that was in vain, all strangers stand back for three times as long
// as it took. So what they waste is a quarter of the time at most, and a good transaction costs them nothing.
func (l line) stranger(at fair.Client, check func() (admitted bool)) {
	const penalty, longestPenalty = 3, 200 * time.Millisecond
	endTurn, _ := l.strangers.Await(context.Background(), at) // which cannot end
	defer endTurn()
	leave := l.peer()
	began := time.Now()
	admitted := check()
	if leave(); !admitted {
		time.Sleep(min(penalty*time.Since(began), longestPenalty))
	}
}

func (l line) broadcast() (done func()) { return l.through(l.broadcasts) }

// query takes a turn too. Otherwise each transaction would wait for all of them at the application's lock.
func (l line) query() (done func()) { return l.through(l.queries) }

func (l line) through(room chan struct{}) (done func()) {
	room <- struct{}{}
	l.all <- struct{}{}
	return func() {
		<-l.all
		<-room
	}
}
