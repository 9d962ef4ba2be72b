package rpc

import (
	"context"

	"example.org/changeover/node/internal/fair"
)

// An innerTurn is one that a call takes after its visit's, if it has a visit. Both are for one goroutine.
type innerTurn struct {
	turns  *fair.Turns
	client fair.Client
	end    func()
}

type innerTurnKey struct{}

func (t *innerTurn) await(ctx context.Context) error {
	t.end()
	end, err := t.turns.Await(ctx, t.client)
	if err == nil {
		t.end = end
	}
	return err
}

// AwaitTurn takes a turn for a call by any interface. [EndTurn] and [ResumeTurn] apply to it too, given the context that is returned.
func AwaitTurn(request context.Context, turns *fair.Turns, client fair.Client) (_ context.Context, end func(), _ error) {
	t := &innerTurn{turns, client, func() {}}
	return context.WithValue(request, innerTurnKey{}, t), func() { t.end() }, t.await(request)
}

// EndTurn lets other clients' calls run, while this one waits for something other than a core.
func EndTurn(request context.Context) {
	if conn := fair.ConnOf(request); conn != nil {
		conn.StandAside()
	}
	if v := visitOf(request); v != nil {
		v.endTurn()
	}
	if t, has := request.Value(innerTurnKey{}).(*innerTurn); has {
		t.end()
	}
}

// ResumeTurn is for a call that has work left after [EndTurn]. It returns false if the client has gone.
func ResumeTurn(request context.Context) bool {
	if conn := fair.ConnOf(request); conn != nil {
		conn.Serve()
	}
	if v := visitOf(request); v != nil && !v.work(request, v.cost) {
		return false
	}
	t, has := request.Value(innerTurnKey{}).(*innerTurn)
	return !has || t.await(request) == nil
}

// Aside lets a call wait without its turn. If its client goes meanwhile, the call's context says so.
func Aside(request context.Context, wait func()) {
	EndTurn(request)
	wait()
	ResumeTurn(request)
}
