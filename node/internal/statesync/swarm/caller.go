package swarm

import (
	"net/http"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.org/changeover/node/internal/background"
	"example.org/changeover/node/internal/fair"
)

const (
	// strangersBytes is what those whom the operator has not listed get in a second, all together.
	strangersBytes = 100e6
	// Headers and statuses are small, and cost more to make than to send. So strangers are charged this much for each.
	smallAnswerCost = 16 << 10
)

// strangers is what they share. They take turns, so that however many they are, they count as one beside each friend's download.
type strangers struct {
	uploads *fair.Pool
	turn    sync.Mutex
	limiter *rate.Limiter
}

// A caller is the other end of a request that has been read. Writing to it goes no faster than it is allowed, and gives up if it does not read.
type caller struct {
	server      *Server
	request     *http.Request
	response    http.ResponseWriter
	ip          netip.Addr
	friend      bool
	wantsChunks bool

	conn   *fair.Conn  // nil unless the request came through Serve
	upload *fair.Lease // nil until it has one
	// turn is for reading chunks, and ends with each write. It may be nil.
	turn *background.Turn
}

func (s *Server) receive(w http.ResponseWriter, r *http.Request) *caller {
	from, _ := netip.ParseAddrPort(r.RemoteAddr) // if not, it is a stranger
	c := &caller{server: s, request: r, response: w, ip: from.Addr().Unmap(), conn: fair.ConnOf(r.Context())}
	c.friend = s.host.Friend(c.ip)
	c.mark((*fair.Lease).Serve)
	return c
}

func (c *caller) beginUpload() bool {
	room := c.server.strangers.uploads
	if c.friend {
		room = c.server.uploads
	}
	c.upload = room.Take(fair.ClientAt(c.request.RemoteAddr), 1, func() {
		if c.conn != nil {
			_ = c.conn.Close()
		}
	})
	return c.upload != nil
}

func (c *caller) leave() {
	c.turn.End()
	if c.mark((*fair.Lease).AwaitClient); c.upload != nil {
		c.upload.Leave()
	}
}

// mark says of the caller's seats who is waiting for whom.
func (c *caller) mark(state func(*fair.Lease)) {
	if c.conn != nil {
		state(c.conn.Lease)
	}
	if c.upload != nil {
		state(c.upload)
	}
}

func (c *caller) payForSmallAnswer() error {
	if c.friend {
		return nil
	}
	return c.server.strangers.limiter.WaitN(c.request.Context(), smallAnswerCost)
}

func (c *caller) pace(bytes int) error {
	if c.upload == nil {
		return nil
	}
	if all := &c.server.strangers; !c.friend {
		all.turn.Lock()
		defer all.turn.Unlock()
		if err := all.limiter.WaitN(c.request.Context(), bytes); err != nil {
			return err
		}
	}
	if c.wantsChunks {
		if err := c.server.chunkPace.WaitN(c.request.Context(), bytes); err != nil {
			return err
		}
	}
	return c.server.limiter.WaitN(c.request.Context(), bytes)
}

func (c *caller) Write(content []byte) (written int, err error) {
	c.turn.End()
	for written < len(content) && err == nil {
		segment := content[written:min(len(content), written+segmentBytes)]
		if err := c.pace(len(segment)); err != nil {
			return written, err
		}
		_ = http.NewResponseController(c.response).SetWriteDeadline(time.Now().Add(c.server.silence))
		c.mark((*fair.Lease).AwaitClient)
		var n int
		n, err = c.response.Write(segment)
		c.mark((*fair.Lease).Serve)
		written += n
	}
	return written, err
}
