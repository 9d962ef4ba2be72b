package catchup

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cometbft/cometbft/p2p"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
)

// answers remembers which peers sent each block that block sync has yet to apply.
//
// Block sync asks two peers for a block and keeps the first copy. If that peer
// is then dropped, for a lie or a crash, its copy goes too, and block sync waits
// half a minute for the second, which it has already thrown away.
type answers map[int64][]p2p.ID

// answerWindow is how far ahead of its own height block sync asks twice, and then some.
const answerWindow = 200

func (a answers) add(height int64, peer p2p.ID, applied int64) {
	maps.DeleteFunc(a, func(height int64, _ []p2p.ID) bool { return height <= applied })
	if height > applied && height <= applied+answerWindow && !slices.Contains(a[height], peer) {
		a[height] = append(a[height], peer)
	}
}

// drop forgets a peer, and returns who else had sent each block whose first copy was that peer's.
func (a answers) drop(peer p2p.ID) (wasted answers) {
	wasted = answers{}
	for height, senders := range a {
		if senders[0] == peer {
			wasted[height] = senders[1:]
			delete(a, height)
		} else {
			a[height] = slices.DeleteFunc(senders, func(sender p2p.ID) bool { return sender == peer })
		}
	}
	return wasted
}

// askAgain has block sync fetch anew the blocks that it lost with a peer. It
// takes one piece of news of a block at a time and drops any more, hence the pauses.
func (r *Reactor) askAgain(gone p2p.Peer) {
	pause := func() { time.Sleep(10*time.Millisecond + rand.N(40*time.Millisecond)) }
	pause()
	if !r.Switch.Peers().Has(gone.ID()) {
		r.BlockSyncReactor.RemovePeer(gone, nil) // after a false block, two peers go at once
	}
	pause()
	r.mu.Lock()
	wasted := r.answers.drop(gone.ID())
	r.mu.Unlock()
	for height, senders := range wasted {
		for _, id := range senders {
			if peer := r.Switch.Peers().Get(id); peer != nil {
				r.BlockSyncReactor.Receive(p2p.Envelope{Src: peer, Message: &blocksyncproto.NoBlockResponse{Height: height}})
			}
		}
	}
}
