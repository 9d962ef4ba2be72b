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
	owed    time.Duration // to checks, by queries
}

// NewApp returns one that is free.
func NewApp() *App { return &App{queries: NewLine(1)} }

// Connections are CometBFT's to an application, which all take the lock.
func (a *App) Connections(app abci.Application) proxy.ClientCreator { return connections{a, app} }

type connections struct {
	lock *App
	app  abci.Application
}

func (c connections) NewABCIClient() (abcicli.Client, error) {
	return abcicli.NewLocalClient(&c.lock.mu, c.app), nil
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
	for seen := int64(-1); a.owed > quantum; a.owed -= quantum {
		if a.checking.Load() == 0 && seen == a.checks.Load() {
			a.owed = 0
			break
		}
		seen = a.checks.Load()
		time.Sleep(quantum)
	}
	began := time.Now()
	return func() {
		if a.checking.Load() > 0 {
			a.owed += min(time.Since(began), time.Second)
		}
		leave()
	}
}
