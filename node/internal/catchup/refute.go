package catchup

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// Refutes returns how a header, if it follows the node's last block, disagrees with what the node made of that block.
// It proves nothing unless the header is signed.
func Refutes(header *cmttypes.Header, state comet.State) error {
	if state.LastBlockHeight == 0 || header.Height != state.LastBlockHeight+1 || !header.LastBlockID.Equals(state.LastBlockID) {
		return nil
	}
	for _, outcome := range []struct {
		name        string
		own, theirs []byte
	}{
		{"app hash", state.AppHash, header.AppHash},
		{"hash of results", state.LastResultsHash, header.LastResultsHash},
		{"hash of the next validators", state.NextValidators.Hash(), header.NextValidatorsHash},
		{"hash of the consensus parameters", state.ConsensusParams.Hash(), header.ConsensusHash},
	} {
		if !bytes.Equal(outcome.own, outcome.theirs) {
			return fmt.Errorf("after block %d the node's %s is %X, and the validators have signed %X", state.LastBlockHeight, outcome.name, outcome.own, outcome.theirs)
		}
	}
	return nil
}

// A rejection is of a block that block sync has found invalid. It then shuns the sender for a minute, though the fault may be the node's.
type rejection struct {
	after int64 // the node's height
	asked time.Time
	asks  int64
}

// askForRejected asks for that block and the one with its commit, by turns, so that they are overheard.
func (r *Reactor) askForRejected(v View) {
	if v.Height == 0 || r.rejected.after != v.Height || v.Now.Sub(r.rejected.asked) < probeInterval {
		return
	}
	var next p2p.Peer
	for peer, state := range r.peers {
		if state.open == 0 && state.report.has(v.Height+1) && v.isAhead(state.report) && (next == nil || state.checkedBefore(r.peers[next])) {
			next = peer
		}
	}
	if next != nil {
		r.peers[next].ask(v, next, v.Height+1+r.rejected.asks%2)
		r.rejected.asked, r.rejected.asks = v.Now, r.rejected.asks+1
	}
}

// overheard is what peers last sent of the node's next block.
type overheard struct {
	header atomic.Pointer[cmtproto.Header]
	commit atomic.Pointer[cmtproto.Commit]
}

// overhear checks nothing, and so costs nothing. A stranger cannot displace what a listed peer has sent.
func (r *Reactor) overhear(listed bool, block *cmtproto.Block) {
	heard := &r.fromStrangers
	if listed {
		heard = &r.fromListed
	}
	switch last := r.height(); {
	case block == nil:
	case block.Header.Height == last+1:
		heard.header.Store(new(block.Header))
	case block.Header.Height == last+2:
		heard.commit.Store(block.LastCommit)
	}
}

func (r *Reactor) isListed(peer p2p.Peer) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.peers[peer] != nil && r.peers[peer].report.Listed
}

// Refutation returns a header that peers have sent, if it refutes the state and over two-thirds of that state's validators have signed it.
func (r *Reactor) Refutation(state comet.State) *cmttypes.Header {
	for _, heard := range []*overheard{&r.fromListed, &r.fromStrangers} {
		header, err := cmttypes.HeaderFromProto(heard.header.Load())
		if err != nil || Refutes(&header, state) == nil {
			continue
		}
		commit, err := cmttypes.CommitFromProto(heard.commit.Load())
		if err == nil && bytes.Equal(commit.BlockID.Hash, header.Hash()) &&
			state.Validators.VerifyCommitLight(state.ChainID, commit.BlockID, header.Height, commit) == nil {
			return &header
		}
	}
	return nil
}
