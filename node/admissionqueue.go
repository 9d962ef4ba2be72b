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
	// line shares the application's time evenly between transactions and queries. If it shared turns, a query would wait for a
	// transaction of every peer's, and a relayer, which needs a proof for each packet, would get a few dozen a second.
	line *fair.Turns
	// queries has room for one to be waiting in the line as another leaves it.
	queries chan struct{}
	// strangers, the peers that the operator has not listed, have one place in the line between them.
	strangers *fair.Turns
}

// The line tells its two parties apart by address, and any two will do.
var allTransactions, allQueries = fair.Client{}, fair.ClientAt("127.0.0.1:0")

func newAdmissionQueue() admissionQueue {
	return admissionQueue{line: oneAtATime(), queries: make(chan struct{}, 2), strangers: oneAtATime()}
}

func oneAtATime() *fair.Turns {
	const never = time.Hour // a turn that is stuck holds the application's lock, and so the next could not begin anyway
	return fair.NewTurns(1, never)
}

// transaction is a turn for that of a listed peer, or of a client that has got through its door.
func (q admissionQueue) transaction() (done func()) {
	done, _ = q.line.Await(context.Background(), allTransactions) // which cannot end
	return done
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
	leave := q.transaction()
	began := time.Now()
	admitted := check()
	if leave(); !admitted {
		time.Sleep(min(penalty*time.Since(began), longestPenalty))
	}
}

// query takes a turn too. Otherwise each transaction would wait for all of them at the application's lock.
func (q admissionQueue) query() (done func()) {
	q.queries <- struct{}{}
	leave, _ := q.line.Await(context.Background(), allQueries) // which cannot end
	return func() {
		leave()
		<-q.queries
	}
}
