package catchup

import (
	"time"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/p2p"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
)

// A slow clock hides a slow link, but a round trip is timed on the node's steady clock alone. Peers' reports do not
// serve, since nothing pairs one with its question. So the node asks for a block that no chain will have, at a height
// that tells when it asked. Any node, a stock one too, names that height in its refusal.

const (
	echoBase     = 1 << 62
	echoInterval = time.Second
)

// echoes is what the node has asked, and the latest question that was answered promptly.
type echoes struct {
	began, sent, echoed time.Time
}

// askForEchoes asks only while the answer is needed, since a stock node logs each question.
func (r *Reactor) askForEchoes(v View) {
	if e := &r.echoes; v.WantsEcho && v.Now.Sub(e.sent) >= echoInterval {
		question := &blocksyncproto.BlockRequest{Height: echoBase + int64(time.Since(e.began))}
		for peer := range r.peers {
			if peer.TrySend(p2p.Envelope{ChannelID: blocksync.BlocksyncChannel, Message: question}) {
				e.sent = v.Now
			}
		}
	}
}

// noteEcho takes any one peer's word, so that no stranger can keep a node waiting.
func (r *Reactor) noteEcho(height int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := &r.echoes
	asked := e.began.Add(time.Duration(height - echoBase))
	if took := time.Since(asked); took >= 0 && took <= BlockSlack && asked.After(e.echoed) {
		e.echoed = asked
	}
}
