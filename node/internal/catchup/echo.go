package catchup

import (
	"time"

	"github.com/cometbft/cometbft/p2p"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"example.org/changeover/internal/compat/comet"
)

// A slow clock hides a slow link, but a round trip is timed on the node's steady clock alone. Peers' reports do not
// serve, since nothing pairs one with its question. So the node asks for a block that no chain will have, at a height
// that tells when it asked. A stock node names that height in its refusal. One of ours answers with an empty
// block of that height, which carries its distances (distance.go): CometBFT leaves no room for another channel.

const (
	echoBase     = 3 << 61
	echoInterval = time.Second
	// eagerEchoInterval is for peers of ours, while the node is far.
	eagerEchoInterval = 250 * time.Millisecond
	// stockEchoAfter is when a distance has grown by a second.
	stockEchoAfter = fading * time.Second
	maxEchoBytes   = maxEntries*entryBytes + 256
)

// echoes is what the node has asked, and what the answers have shown.
type echoes struct {
	// echoed is the latest question that was answered promptly.
	began, echoed time.Time
	distances
	// withheld is set while the node is itself too far behind for its distances to be of use to its peers.
	withheld bool
	// told is the distances as they will be at toldUntil, so that a flood of questions costs no more work than one.
	told      []byte
	toldUntil time.Time
}

// echoing is how one peer answers.
type echoing struct {
	sent        time.Time
	ours, stock bool
}

// due asks a stock peer only while its answer is needed, since it logs each question.
func (e echoing) due(v View) bool {
	interval := echoInterval
	if e.ours && v.Far {
		interval = eagerEchoInterval
	}
	return v.Now.Sub(e.sent) >= interval && (!e.stock || v.WantsEcho || v.Now.Sub(v.Measured) >= stockEchoAfter)
}

func (r *Reactor) askForEchoes(v View) {
	question := &blocksyncproto.BlockRequest{Height: echoBase + int64(time.Since(r.echoes.began))}
	for peer, state := range r.peers {
		if state.echo.due(v) && peer.TrySend(p2p.Envelope{ChannelID: comet.BlockSyncChannel, Message: question}) {
			state.echo.sent = v.Now
		}
	}
}

// seatValidators keeps the distances to those of the node's next block.
func (r *Reactor) seatValidators() {
	if state, err := r.states.Load(); err == nil && !state.IsEmpty() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.echoes.seat(state.Validators)
	}
}

// measure renews the distances that the node knows by itself.
func (r *Reactor) measure(v View) {
	e := &r.echoes
	e.learn(landmarkOf(v.Self), 0, v.Now)
	e.weigh(v.Now)
	e.withheld, e.toldUntil = v.outdated(), time.Time{}
}

func (r *Reactor) answerEcho(peer p2p.Peer, height int64) {
	block := &cmtproto.Block{Header: cmtproto.Header{Height: height}}
	r.mu.Lock()
	if e := &r.echoes; !e.withheld {
		if now := time.Now(); now.After(e.toldUntil) {
			e.toldUntil = now.Add(round)
			e.told = e.encode(e.toldUntil)
		}
		block.Data.Txs = [][]byte{e.told}
	}
	r.mu.Unlock()
	peer.TrySend(p2p.Envelope{ChannelID: comet.BlockSyncChannel, Message: &blocksyncproto.BlockResponse{Block: block}})
}

// noteEcho takes any one peer's word, so that no stranger can keep a node waiting. A stock peer's answer has no block.
func (r *Reactor) noteEcho(peer p2p.Peer, height int64, block *cmtproto.Block) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e, now := &r.echoes, time.Now()
	asked := e.began.Add(time.Duration(height - echoBase))
	trip := now.Sub(asked)
	if trip < 0 {
		return
	}
	if state := r.peers[peer]; state != nil {
		state.echo.ours, state.echo.stock = block != nil, block == nil
	}
	if block == nil {
		e.learn(aStockNode, trip, now)
	}
	if trip > BlockSlack {
		return
	}
	if asked.After(e.echoed) {
		e.echoed = asked
	}
	if told := block.GetData().Txs; len(told) > 0 {
		e.hear(told[0], trip, now)
	}
}

// isEcho reports whether a message is an answer to such a question, and small.
func isEcho(encoded []byte) bool {
	var message blocksyncproto.Message
	return len(encoded) <= maxEchoBytes && message.Unmarshal(encoded) == nil && message.GetBlockResponse().GetBlock().GetHeader().Height >= echoBase
}
