package load

import (
	"cmp"
	"context"
	"net"
	"sync"
	"time"

	"example.org/changeover/lab/internal/jsonrpc"
)

// crowdRoads deal a crowd's requests to the validators in service. None waits for a connection, which would slow the offers.
type crowdRoads struct {
	chain *chain
	// addresses is how many the crowd has that count as public, or 0 if it has the machine's own.
	addresses int

	mu    sync.Mutex
	idle  map[string][]idleConn // by node and address, the longest idle first
	turn  int
	swept time.Time
}

type idleConn struct {
	*jsonrpc.Conn
	since time.Time
}

// broadcast returns the node that it asked. The answer is good only until read returns.
func (rs *crowdRoads) broadcast(ctx context.Context, txs [][]byte, read func(answer []byte) error) (node string, _ error) {
	via, from := rs.next()
	if via == nil {
		return "", errOutOfService
	}
	key := via.node + string(from)
	conn, err := rs.take(key), via.there()
	if conn == nil && err == nil {
		conn, err = jsonrpc.DialFrom(ctx, from, rs.chain.Nodes[via.node])
	}
	if conn == nil {
		return via.node, err
	}
	defer rs.release(key, conn)
	answer, err := conn.Broadcast(time.Now().Add(fixedReplyLimit), false, txs...)
	if err := cmp.Or(err, via.answer()); err != nil {
		return via.node, err
	}
	return via.node, read(answer)
}

func (rs *crowdRoads) next() (via *road, from net.IP) {
	rs.mu.Lock()
	rs.turn++
	turn := rs.turn
	rs.mu.Unlock()
	roads := &rs.chain.roads
	roads.mu.RLock()
	defer roads.mu.RUnlock()
	if rs.addresses > 0 { // nodes take loopback addresses beyond 127.0.0.x for the public's
		host := turn / max(1, len(roads.service.Validators)) % rs.addresses
		from = net.IPv4(127, 1, byte(host/250), byte(1+host%250))
	}
	return roads.open[roads.service.Another("", turn)], from
}

func (rs *crowdRoads) take(key string) *jsonrpc.Conn {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if time.Since(rs.swept) > time.Second {
		rs.sweep(idleTimeout)
	}
	idle := rs.idle[key]
	if len(idle) == 0 {
		return nil
	}
	rs.idle[key] = idle[:len(idle)-1]
	return idle[len(idle)-1].Conn
}

func (rs *crowdRoads) release(key string, conn *jsonrpc.Conn) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if conn.Spent() {
		conn.Close()
		return
	}
	rs.idle[key] = append(rs.idle[key], idleConn{conn, time.Now()})
}

func (rs *crowdRoads) close() {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.sweep(0)
}

// sweep closes the connections that have been idle for so long.
func (rs *crowdRoads) sweep(longest time.Duration) {
	rs.swept = time.Now()
	for key, idle := range rs.idle {
		for len(idle) > 0 && time.Since(idle[0].since) >= longest {
			idle[0].Close()
			idle = idle[1:]
		}
		rs.idle[key] = idle
	}
}
