package turns

import (
	"context"
	"sync/atomic"
	"time"

	abcicli "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtsync "github.com/cometbft/cometbft/libs/sync"
	"github.com/cometbft/cometbft/proxy"
)

// quantum is how long queries may run before they stand back for checks, and how often they then look whether those are done.
const quantum = 5 * time.Millisecond

// App is the lock under which an application takes one call at a time, from CometBFT and from the mempool.
type App struct {
	mu cmtsync.Mutex

	checking atomic.Int64 // how many checks hold it or wait for it
	checks   atomic.Int64 // how many have begun

	queries *Line
	owed    atomic.Int64 // to checks by queries, in nanoseconds
}

// NewApp returns one that is free.
func NewApp() *App { return &App{queries: NewLine(1)} }

// Connections are CometBFT's to an application, which all take the lock.
func (a *App) Connections(app abci.Application) proxy.ClientCreator { return connections{app, a} }

type connections struct {
	abci.Application
	lock *App
}

func (c connections) NewABCIClient() (abcicli.Client, error) {
	return abcicli.NewLocalClient(&c.lock.mu, c), nil
}

func (c connections) Query(ctx context.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
	defer c.lock.Querying()()
	return c.Application.Query(ctx, req)
}

// Check takes the lock, for the check of a transaction.
func (a *App) Check() (done func()) {
	checked := a.Checking()
	a.mu.Lock()
	return func() {
		a.mu.Unlock()
		checked()
	}
}

// Checking is [App.Check] for a caller that goes through one of the connections, which takes the lock for it.
func (a *App) Checking() (done func()) {
	a.checks.Add(1)
	a.checking.Add(1)
	return func() { a.checking.Add(-1) }
}

// Query comes before a client's query, by one of the connections. Only one at a time waits for the lock, so a block waits for
// only one. While transactions are to be checked, queries get half of the time: otherwise each check would wait for a slow one.
func (a *App) Query(string) (done func()) {
	leave, _ := a.queries.Enter(context.Background(), time.Now()) // which cannot end
	for seen := int64(-1); a.owed.Load() > int64(quantum); a.owed.Add(-int64(quantum)) {
		if a.checking.Load() == 0 && seen == a.checks.Load() {
			a.owed.Store(0)
			break
		}
		seen = a.checks.Load()
		time.Sleep(quantum)
	}
	return leave
}

// Querying is called once a query has the lock, so that its wait for a block is not held against the next.
func (a *App) Querying() (done func()) {
	began := time.Now()
	return func() {
		if a.checking.Load() > 0 && a.owed.Load() < int64(time.Second) {
			a.owed.Add(int64(min(time.Since(began), time.Second)))
		}
	}
}
