package catchup

import (
	"github.com/cometbft/cometbft/p2p"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	gogotypes "github.com/cosmos/gogoproto/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/mux"
	"example.org/changeover/node/internal/pack"
)

// On slow links a node fetches whole blocks no faster than a busy chain makes them. So the feeder sends a listed
// supplier an empty message of this protocol, and one that lists the node too then answers its orders by it, compressed.
var packedBlocks = mux.Protocol[*gogotypes.BytesValue]{
	ID: mux.PackedBlocks, Lane: mux.Bulk, MaxBytes: pack.MaxBytes, New: func() *gogotypes.BytesValue { return new(gogotypes.BytesValue) },
}

// PackedBlocks handles them.
func (r *Reactor) PackedBlocks() mux.Handler {
	return packedBlocks.Handler(func(from p2p.Peer, packed *gogotypes.BytesValue) error {
		state, response := r.stateOf(from), new(blocksyncproto.BlockResponse)
		switch {
		case state == nil || !r.listed(from.ID()):
		case len(packed.Value) == 0:
			state.unpacks.Store(true)
		case state.supplies.Load():
			if err := pack.Unpack(packed.Value, response); err != nil || response.Block == nil {
				return err
			}
			r.Receive(p2p.Envelope{ChannelID: comet.BlockSyncChannel, Src: from, Message: response})
		}
		return nil
	})
}

// packing is a peer that has asked for that.
type packing struct{ p2p.Peer }

// TrySend is how CometBFT answers a request.
func (p packing) TrySend(e p2p.Envelope) bool {
	if response, isBlock := e.Message.(*blocksyncproto.BlockResponse); isBlock {
		packed := &gogotypes.BytesValue{Value: pack.Pack(response)}
		if packed.Value != nil && packed.Size() <= pack.MaxBytes && packedBlocks.TrySend(p.Peer, packed) {
			return true
		}
	}
	return p.Peer.TrySend(e)
}
