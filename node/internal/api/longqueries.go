package api

import (
	"cmp"
	"context"
	"time"

	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/node/internal/background"
)

// A short query can have the SDK go through a whole store, as it does to count the items of a list.
const (
	longestQuery, longestUnderLock = time.Minute, 5 * time.Second
	// chargesAtATime is how often a query's gas meter looks at the clock.
	chargesAtATime = 256
)

// BoundQueries ends a client's query once that has gone, or has waited too long. It comes before any is served.
// locked says whether ABCI queries run one at a time.
func BoundQueries(router *baseapp.GRPCQueryRouter, locked bool) error {
	return cosmos.HookQueries(router, boundQuery(locked))
}

func boundQuery(locked bool) cosmos.QueryHook {
	return func(_ string, query sdk.Context, answer func(sdk.Context) error) (err error) {
		caller := cosmos.CallerOf(query)
		if caller == nil {
			return answer(query)
		} else if caller.Value(ownKey{}) != nil {
			return answer(query.WithGasMeter(storetypes.NewInfiniteGasMeter()))
		}
		w := &watch{GasMeter: query.GasMeter(), caller: caller, began: time.Now(), longest: longestQuery}
		if w.holdsLock = locked && OverABCI(caller); w.holdsLock {
			w.longest = longestUnderLock
		}
		defer func() {
			if w.cutShort != nil {
				_ = recover()
			}
			err = cmp.Or(w.cutShort, err) // even if a module has recovered, and gone on with what it had
		}()
		return answer(query.WithGasMeter(w))
	}
}

// A watch is a query's gas meter. A panic there is the SDK's only way of ending one.
type watch struct {
	storetypes.GasMeter
	caller   context.Context
	began    time.Time
	longest  time.Duration
	charges  int
	cutShort error

	holdsLock bool // the application's, which a block may be waiting for
}

func (w *watch) ConsumeGas(amount storetypes.Gas, descriptor string) {
	if w.charges++; w.charges%chargesAtATime == 0 && w.cutShort == nil {
		w.cutShort = w.mayGoOn()
	}
	if w.cutShort != nil {
		panic(storetypes.ErrorOutOfGas{Descriptor: descriptor})
	}
	w.GasMeter.ConsumeGas(amount, descriptor)
}

func (w *watch) mayGoOn() error {
	if time.Since(w.began) > w.longest {
		return status.Errorf(codes.ResourceExhausted, "the query has run for over %v: set pagination.limit, and go by pagination.key with no offset or count_total", w.longest)
	}
	if w.holdsLock {
		return w.caller.Err()
	}
	return background.GiveWay(w.caller)
}
