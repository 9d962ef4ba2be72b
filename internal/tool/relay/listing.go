package relay

import (
	"context"
	"slices"
	"time"

	gogogrpc "github.com/cosmos/gogoproto/grpc"
)

// One listing of the lanes serves so many passes, for so long at most.
const (
	passesPerListing = 5
	oldestListing    = 5 * time.Second
)

// listing spares most passes from asking for the lanes, which seldom change, and for which a node reads every channel of its chain.
// One that is out of date is no worse than an endpoint that lags: To refuses what comes of it, and then it is dropped.
type listing struct {
	lanes []lane
	by    [2]int // the endpoints that were asked first
	read  time.Time
	uses  int // that are left
}

func (l *listing) drop() { l.uses = 0 }

// lanes are asked for in every pass while there are none, since a handshake is then likely to be under way.
func (c *relayer) lanes(ctx context.Context, provable gogogrpc.ClientConn) ([]lane, error) {
	l, by := &c.listing, [2]int{c.From.Chain.Order(ctx)[0], c.To.Chain.Order(ctx)[0]}
	if l.uses == 0 || len(l.lanes) == 0 || l.by != by || time.Since(l.read) > oldestListing {
		lanes, err := c.listLanes(ctx, provable)
		if err != nil {
			return nil, err
		}
		*l = listing{lanes, by, time.Now(), passesPerListing}
	}
	l.uses--
	return l.lanes, nil
}

// listLanes lists those that the options ask for.
func (c *relayer) listLanes(ctx context.Context, provable gogogrpc.ClientConn) ([]lane, error) {
	var all []lane
	for _, version := range protocols {
		lanes, err := version.lanes(ctx, c.Direction, provable)
		if err != nil {
			return nil, err
		}
		all = append(all, lanes...)
	}
	ports, listed := c.options.Ports, map[string]int{}
	return slices.DeleteFunc(all, func(l lane) bool {
		listed[l.to.ID]++ // an endpoint may name one twice
		return listed[l.to.ID] > 1 || len(ports) > 0 && !slices.Contains(ports, l.from.Port) && !slices.Contains(ports, l.to.Port)
	}), nil
}
