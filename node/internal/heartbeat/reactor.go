// Package heartbeat gossips the heartbeats of a lane, beside the transactions of CometBFT's mempool.
package heartbeat

import (
	"context"

	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	"github.com/cometbft/cometbft/proxy"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/x/changeover/ready"
	"example.org/changeover/x/changeover/types"
)

// MempoolReactor is what CometBFT's switch uses of its mempool's reactor.
type MempoolReactor interface {
	p2p.Reactor
	FilterMsgBytes(channel byte, from p2p.Peer, message []byte) error
}

// Reactor is CometBFT's mempool reactor, with heartbeats taken aside into a Lane. On the wire they are
// ordinary transactions, so stock nodes pass them on. They are sent even if broadcast is turned off.
type Reactor struct {
	MempoolReactor
	lane *ready.Lane
	app  proxy.AppConnMempool
}

// NewReactor is given CometBFT's connection to the application that the lane wraps.
func NewReactor(stock MempoolReactor, lane *ready.Lane, app proxy.AppConnMempool) *Reactor {
	return &Reactor{stock, lane, app}
}

// Submit puts a heartbeat in the lane, or returns the application's reason not to.
func (r *Reactor) Submit(tx []byte) error {
	if r.lane.Holds(tx) {
		return nil
	}
	res, err := r.app.CheckTx(context.Background(), &abci.RequestCheckTx{Tx: tx})
	if err == nil && res.IsErr() {
		err = errorsmod.ABCIError(res.Codespace, res.Code, res.Log)
	}
	return err
}

// Receive passes on all but heartbeats.
func (r *Reactor) Receive(e p2p.Envelope) {
	if message, ok := e.Message.(*mempoolproto.Txs); ok && len(message.Txs) == 1 && types.IsHeartbeatTx(message.Txs[0]) {
		_ = r.Submit(message.Txs[0]) // an honest peer's may be late, or early
		return
	}
	r.MempoolReactor.Receive(e)
}

// AddPeer begins to send the peer the lane's heartbeats.
func (r *Reactor) AddPeer(peer p2p.Peer) {
	r.MempoolReactor.AddPeer(peer)
	go r.gossip(peer)
}

func (r *Reactor) gossip(peer p2p.Peer) {
	if !comet.AwaitSynced(peer) {
		return
	}
	var sent uint64
	for {
		entries, news := r.lane.Since(sent)
		for _, e := range entries {
			// If this fails, it is sent again after the next block.
			peer.Send(p2p.Envelope{ChannelID: mempool.MempoolChannel, Message: &mempoolproto.Txs{Txs: [][]byte{e.Tx}}})
			sent = e.Serial
		}
		select {
		case <-news:
		case <-peer.Quit():
			return
		}
	}
}
