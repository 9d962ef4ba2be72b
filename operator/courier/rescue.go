package courier

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	connectiontypes "github.com/cosmos/ibc-go/v10/modules/core/03-connection/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/tool/relay"
	"example.org/changeover/internal/wait"
)

const (
	defaultRescueAfter = 5 * time.Second

	// Anyone can open a connection, so only the oldest are watched.
	maxRoutes            = 32
	connectionsPerClient = 4
	connectionsRead      = 64 // of a client's, in search of those that are open
)

// rescuer carries what relayers have left waiting between the chain and one other. It watches each
// route between them: a connection, or a pair of clients for IBC v2.
type rescuer struct {
	chain, other *host
	options      relay.Options
	line         *line

	mu    sync.Mutex
	risks map[ibcclient.Direction]Risk
}

func newRescuer(chain, other *host, options relay.Options, statusBoard *statusBoard) *rescuer {
	line := statusBoard.line(other.chain.ID(), "rescue")
	options.Log, options.TakesTurns = line.log, true
	return &rescuer{
		chain: chain, other: other, options: options, line: line,
		risks: map[ibcclient.Direction]Risk{},
	}
}

// run reports no trouble with finding routes, since those who keep the clients ask the same and do.
func (r *rescuer) run(ctx context.Context) {
	watchers := newCrew(2*maxRoutes, r.watch)
	defer watchers.dismiss()
	var turns ibcclient.Turns
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		routes, err := r.routes(turns.Begin(ctx, r.chain.chain, r.other.chain))
		if pause = troubledPace; err == nil && len(routes) > 0 {
			pause = surveyEvery
		}
		watchers.muster(ctx, routes, err == nil)
	}
}

// routes lists those whose clients are both named.
func (r *rescuer) routes(ctx context.Context) ([]ibcclient.Link, error) {
	clients, err := r.chain.clientsOf(ctx, r.other.chain.ID())
	var routes []ibcclient.Link
	for _, client := range clients {
		found, unread := r.routesOf(ctx, client)
		routes, err = append(routes, found...), errors.Join(err, unread)
	}
	routes = slices.DeleteFunc(routes, func(route ibcclient.Link) bool { return !slices.Contains(r.other.config.Clients, route.B.ClientID) })
	return routes[:min(len(routes), maxRoutes)], err
}

func (r *rescuer) routesOf(ctx context.Context, client string) (routes []ibcclient.Link, _ error) {
	route := ibcclient.Link{A: r.chain.end(), B: r.other.end()}
	route.A.ClientID = client
	connections, err := r.chain.chain.Connections(ctx, client)
	if err != nil {
		return nil, err
	}
	for _, id := range connections[:min(len(connections), connectionsRead)] {
		connection, err := r.chain.chain.Connection(ctx, id)
		if err != nil {
			return routes, err
		}
		if connection.State == connectiontypes.OPEN && len(routes) < connectionsPerClient && slices.Contains(r.other.config.Clients, connection.Counterparty.ClientId) {
			classic := route
			classic.A.ConnectionID, classic.B.ClientID, classic.B.ConnectionID = id, connection.Counterparty.ClientId, connection.Counterparty.ConnectionId
			routes = append(routes, classic)
		}
	}
	if route.B.ClientID, err = r.chain.chain.PairedWith(ctx, client, r.other.chain); route.B.ClientID != "" {
		routes = append(routes, route)
	}
	return routes, err
}

func (r *rescuer) watch(ctx context.Context, route ibcclient.Link) {
	trouble := map[ibcclient.Direction]*backoff{route.ToA(): new(backoff), route.ToB(): new(backoff)}
	options := r.options
	options.Report = func(direction ibcclient.Direction, delivered int, err error) {
		r.line.rescued(delivered)
		if trouble[direction].note(ctx, err) {
			r.report(direction, riskOf(err))
		}
	}
	relay.Run(ctx, &route, options)
	for direction := range trouble {
		r.report(direction, Risk{})
	}
}

// report shows a risk for as long as any route has one.
func (r *rescuer) report(direction ibcclient.Direction, risk Risk) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.risks[direction] = risk; risk.Cause == "" {
		delete(r.risks, direction)
	}
	var shown Risk
	for _, each := range r.risks {
		if each.Cause > shown.Cause { // any order will do that is always the same
			shown = each
		}
	}
	r.line.report(shown)
}
