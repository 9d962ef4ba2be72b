package node

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/consensus"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
)

// heirPatience is how long clients are kept waiting for a new set that may not be there.
const heirPatience = 3 * time.Second

// lastBlock keeps a node that is about to go from telling clients of L before a node that will stay has it.
// At first L's precommits are with the old set alone. If that set went as soon as it had spoken, a block
// that was reported as saved could never be committed again, and the chain would end.
type lastBlock struct {
	departing atomic.Bool
	told      atomic.Int64 // the highest block that may be spoken of
	asking    sync.Mutex
}

// awaitHeir is to be called between making an answer and sending it. It returns at once, except just after L.
func (f *follower) awaitHeir() {
	last := &f.lastBlock
	if !last.departing.Load() {
		return
	}
	height := f.app.executed()
	if last.told.Load() >= height {
		return
	}
	last.asking.Lock()
	defer last.asking.Unlock()
	if last.told.Load() >= height {
		return
	}
	if meta := f.cmt.BlockStore().LoadBlockMeta(height); meta != nil && !bytes.Equal(meta.Header.ValidatorsHash, meta.Header.NextValidatorsHash) {
		for began := time.Now(); !f.handedOn(height) && time.Since(began) < heirPatience; {
			time.Sleep(2 * time.Millisecond)
		}
	}
	last.told.Store(height)
}

// handedOn reports whether a node that will stay has committed a block.
func (f *follower) handedOn(height int64) bool {
	for _, heir := range f.gossip.Heirs() {
		if state, ok := heir.Get(cmttypes.PeerStateKey).(*consensus.PeerState); ok && state.GetHeight() > height {
			return true
		}
	}
	return f.cmt.BlockStore().Height() > height
}

// executedOnly hides a departing node's newest block while it is executed. The node hears no peer
// meanwhile, so to wait for an heir then would hold every client up for the whole of that time.
type executedOnly struct {
	sm.BlockStore
	f *follower
}

func (e executedOnly) Height() int64 {
	stored := e.BlockStore.Height()
	if e.f.lastBlock.departing.Load() {
		return min(stored, e.f.app.progress().Height)
	}
	return stored
}

// hushedListener calls hush before each write, so that it covers events as well as replies.
type hushedListener struct {
	net.Listener
	hush func()
}

func (l hushedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return hushedConn{conn, l.hush}, nil
}

type hushedConn struct {
	net.Conn
	hush func()
}

func (c hushedConn) Write(bytes []byte) (int, error) {
	c.hush()
	return c.Conn.Write(bytes)
}
