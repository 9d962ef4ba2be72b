package fair

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func stranger(i int) Client { return ClientAt(fmt.Sprintf("8.0.0.%d:1", i)) }

func (l *Listener) requestOf(from Client) context.Context {
	return WithConn(context.Background(), &Conn{Lease: &Lease{client: from}, listener: l})
}

func TestAConnectionsCallsShareASeatWhichAnAddressWithFewerCanWin(t *testing.T) {
	l := &Listener{limit: newLimit(6)}
	many := l.requestOf(client(1))
	var leaves []func()
	for range 10 {
		kept, leave := TakeSeat(many)
		require.NoError(t, kept.Err())
		leaves = append(leaves, leave)
	}
	var seats []context.Context
	for range 5 {
		kept, _ := TakeSeat(l.requestOf(client(2)))
		seats = append(seats, kept)
	}
	require.NoError(t, seats[3].Err())
	require.Error(t, seats[4].Err(), "a sixth of the connections never waits")
	require.True(t, Crowded(l.requestOf(client(2))))
	require.False(t, Crowded(many))

	kept, _ := TakeSeat(l.requestOf(client(3)))
	require.NoError(t, kept.Err())
	require.Error(t, seats[3].Err())

	for _, leave := range leaves {
		require.EqualValues(t, 1, l.seats.heldBy(client(1)))
		leave()
	}
	require.Zero(t, l.seats.heldBy(client(1)))
}

func TestACrowdWithOneEachMakesWayForTheOperatorAndForWhoeverFindsOneIdle(t *testing.T) {
	pool, evicted := NewPool(30), 0
	var leases []*Lease
	for i := range 30 {
		leases = append(leases, pool.Take(stranger(i), 1, func() { evicted++ }))
	}
	require.Nil(t, pool.Take(stranger(30), 1, func() {}))
	leases[3].Idle()
	require.NotNil(t, pool.Take(stranger(30), 1, func() { evicted++ }))
	require.Zero(t, pool.heldBy(stranger(3)))
	for range 10 {
		pool.Take(client(1), 1, func() {})
	}
	require.EqualValues(t, enough, pool.heldBy(client(1)), "a private address does not win them all")
	require.Equal(t, 1+enough, evicted)
}

func TestPoolsThatShareOneGiveWayToEachOther(t *testing.T) {
	all, first, second, evicted := NewPool(4), NewPool(4), NewPool(4), 0
	first.outer, second.outer = all, all
	for range 4 {
		require.NotNil(t, first.Take(client(1), 1, func() { evicted++ }))
	}
	require.Nil(t, second.Take(client(1), 1, func() {}))
	lease := second.Take(client(2), 1, func() {})
	require.NotNil(t, lease)
	require.Equal(t, 1, evicted)
	lease.Leave()
	require.Zero(t, all.heldBy(client(2)))
}
