package load

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/internal/jsonrpc"
)

// flight is one request, which offers payments to a node in order.
type flight struct {
	node      string
	batch     []*payment
	abandoned atomic.Bool   // it is not to be sent, if it still waits for a connection
	landed    chan struct{} // closed once there are replies
	replies   []record.Reply
}

func (f *flight) hasLanded() bool { return isClosed(f.landed) }

func (f *flight) hasFailed() bool {
	return f.hasLanded() && slices.ContainsFunc(f.replies, func(r record.Reply) bool { return !gotThrough(r) })
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// broadcast starts a request, and records what comes of each payment. If one does not get through, it calls failed.
func (c *chain) broadcast(node string, batch []*payment, hasty bool, failed func(*flight)) *flight {
	f, via, started := &flight{node: node, batch: batch, landed: make(chan struct{})}, c.roads.to(node), time.Now()
	c.flying.Add(1)
	fly := func(over *connection, waited bool) {
		defer c.flying.Done()
		if f.abandoned.Load() {
			return
		}
		signings, sent := make([]*signing, len(batch)), time.Now()
		for i, p := range batch {
			if signings[i] = p.toSend(); waited {
				p.queued.Store(true)
			} else {
				p.late.Add(int64(sent.Sub(started)))
			}
		}
		replies, err := []rpctypes.RPCResponse(nil), errOutOfService
		if via != nil {
			replies, err = via.broadcast(over, sent.Add(callTimeout), hasty, signings)
		}
		f.replies = c.hear(node, sent, signings, replies, err)
		if close(f.landed); f.hasFailed() {
			failed(f)
		}
	}
	if via == nil {
		fly(nil, false)
	} else {
		via.connections.submit(fly)
	}
	return f
}

func (r *road) broadcast(over *connection, deadline time.Time, hasty bool, signings []*signing) ([]rpctypes.RPCResponse, error) {
	txs := make([][]byte, len(signings))
	for i, s := range signings {
		txs[i] = s.bytes
	}
	if err := r.there(); err != nil {
		return nil, err
	}
	answer, err := over.broadcast(deadline, hasty, txs)
	if err := cmp.Or(r.answer(), err); err != nil {
		return nil, err
	}
	return jsonrpc.ParseReplies(answer, len(txs))
}

// hear records and returns what a node's replies mean, or the lack of them.
func (c *chain) hear(node string, sent time.Time, signings []*signing, replies []rpctypes.RPCResponse, err error) []record.Reply {
	outcomes := make([]record.Reply, len(signings))
	for i, s := range signings {
		var attempt record.Attempt
		if err != nil {
			attempt = record.Attempt{Reply: record.NoReply, Log: err.Error()}
		} else {
			attempt = readReply(replies[i])
		}
		if attempt.Code != 0 && s.payment.giveUpOn(s, c.await) {
			attempt.Reply = record.RefusedFinal
		}
		attempt.Sent, outcomes[i] = sent, attempt.Reply
		c.attempted(s, node, attempt)
	}
	c.silences.note(node, outcomes[0] == record.NoReply, time.Now())
	return outcomes
}

func (c *chain) attempted(s *signing, node string, attempt record.Attempt) {
	attempt.Tx = s.hash
	c.record.Write(record.Entry{Chain: c.ID, Node: node, Attempt: &attempt})
	refused := attempt.Reply == record.Refused || attempt.Reply == record.RefusedFinal
	if p := s.payment; refused && !p.fixed && !p.refused.Swap(true) {
		c.tally.refused(p.kind)
	}
}
