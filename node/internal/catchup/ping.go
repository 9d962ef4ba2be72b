package catchup

import (
	"time"

	"github.com/cometbft/cometbft/p2p"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/mux"
)

// A slow clock hides a slow link, but a round trip is timed on the node's steady clock alone. Peers' reports do not serve, since
// nothing pairs one with its question. A stock node has no ping, so it is asked for a block that no chain will
// have, at a height that tells when it was asked. It names that height in its refusal.

const (
	stockPingBase = 3 << 61
	pingInterval  = time.Second
	// eagerPingInterval is for peers of ours, while the node is far.
	eagerPingInterval = 250 * time.Millisecond
	// stockPingAfter is when a distance has grown by a second.
	stockPingAfter = fading * time.Second
	maxPingBytes   = (maxEntries+2)*entryBytes + 256
)

var pingProtocol = mux.Protocol[*Ping]{ID: mux.Pings, Lane: mux.Urgent, MaxBytes: maxPingBytes, New: func() *Ping { return new(Ping) }}

// pinging is what one peer was last asked.
type pinging struct {
	sent     time.Time
	far      uint32 // as the node then said
	answered bool
}

func (r *Reactor) ping(v View) {
	asked := int64(time.Since(r.began))
	interval := pingInterval
	if v.Far {
		interval = eagerPingInterval
	}
	for peer, state := range r.peers {
		last, since := &state.ping, v.Now.Sub(state.ping.sent)
		if mux.Speaks(peer) {
			if (since >= interval || last.far != r.ways.far) && pingProtocol.TrySend(peer, r.ways.question(asked, r.listed(peer.ID()))) {
				last.sent, last.far = v.Now, r.ways.far
			}
			continue
		}
		needed := !last.answered || v.WantsEcho || v.Now.Sub(v.Measured) >= stockPingAfter // since it logs each question
		if since >= pingInterval && needed && peer.TrySend(p2p.Envelope{ChannelID: comet.BlockSyncChannel, Message: &blocksyncproto.BlockRequest{Height: stockPingBase + asked}}) {
			last.sent = v.Now
		}
	}
}

// Pings takes those of peers.
func (r *Reactor) Pings() mux.Handler { return pingProtocol.Handler(r.receivePing) }

func (r *Reactor) receivePing(from p2p.Peer, ping *Ping) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, configured := time.Now(), r.listed(from.ID())
	if ping.Answer {
		r.ways.hearAnswer(from.ID(), configured, ping, r.began.Add(time.Duration(ping.Asked)), now)
	} else {
		r.ways.hearQuestion(from.ID(), configured, ping, now)
		pingProtocol.TrySend(from, r.ways.answer(ping.Asked, configured))
	}
	return nil
}

// noteStockAnswer takes it for that of a node which is near, and tells no distance.
func (r *Reactor) noteStockAnswer(from p2p.Peer, height int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if state := r.peers[from]; state != nil && !mux.Speaks(from) {
		state.ping.answered = true
		r.ways.hearAnswer(from.ID(), r.listed(from.ID()), &Ping{}, r.began.Add(time.Duration(height-stockPingBase)), time.Now())
	}
}

// isStockAnswer lets through the small block with which a node of version 0.1.0 answers, for which CometBFT would drop it.
func isStockAnswer(encoded []byte) bool {
	var message blocksyncproto.Message
	return len(encoded) <= maxPingBytes && message.Unmarshal(encoded) == nil && message.GetBlockResponse().GetBlock().GetHeader().Height >= stockPingBase
}

// seatValidators keeps the distances to those of the node's next block.
func (r *Reactor) seatValidators() {
	if state, err := r.states.Load(); err == nil && !state.IsEmpty() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.ways.seat(state.Validators)
	}
}
