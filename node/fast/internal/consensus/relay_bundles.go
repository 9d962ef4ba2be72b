package consensus

import (
	"time"

	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	gogotypes "github.com/cosmos/gogoproto/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/module/verified"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mux"
)

// Each of a node's peers sends it nearly every vote. Between listed peers they go in bundles. A copy is known by its bytes, and goes
// no further. New votes are gathered for a moment, verified together, and passed on together. See journal/a-crowd-of-validators.md.

const (
	// maxBundledVote leaves a vote with a large extension to go by itself.
	maxBundledVote = 4 << 10
	// maxGathered bounds the votes that wait to be verified, or for consensus. Any more wait in their peer's queue.
	maxGathered = 2048
	// postTime is how long a vote waits for company if nobody dispatches its bundle.
	postTime = time.Millisecond
	// countTime is how long consensus has to count a vote of which another copy has come, before it is given that too.
	countTime = 50 * time.Millisecond
)

var bundledVotes = mux.Protocol[*gogotypes.BytesValue]{
	ID: mux.Votes, Lane: mux.Urgent, MaxBytes: maxBundledVote + 8, New: func() *gogotypes.BytesValue { return new(gogotypes.BytesValue) },
}

// bundledVote has no message if the vote is too large.
func bundledVote(encoded []byte) p2p.Envelope {
	if len(encoded) > maxBundledVote {
		return p2p.Envelope{}
	}
	return bundledVotes.Envelope(&gogotypes.BytesValue{Value: encoded})
}

func (p *peer) takesBundles() bool { return p.listed && bundledVotes.HandledBy(p.Peer) }

// post reports false if the vote must go by itself.
func (p *peer) post(bundled p2p.Envelope) bool {
	return bundled.Message != nil && p.takesBundles() && mux.Post(p.Peer, bundled, postTime)
}

// Handlers take the votes that come in bundles.
func (r *Reactor) Handlers() []mux.Handler {
	return []mux.Handler{bundledVotes.BundleHandler(func(from p2p.Peer, votes []*gogotypes.BytesValue) error {
		defer r.relay.hurry()
		for _, vote := range votes {
			if err := r.receiveBundled(from, vote); err != nil {
				return err
			}
		}
		return nil
	})}
}

// receiveBundled treats a vote that the relay does not take as one that came by itself.
func (r *Reactor) receiveBundled(connection p2p.Peer, encoded *gogotypes.BytesValue) error {
	from := connection.Get(peerKey).(*peer)
	if from.listed && r.relay.takeCopy(encoded.Value, from) {
		return nil
	}
	message := &consensusproto.Vote{Vote: new(cmtproto.Vote)}
	if err := message.Vote.Unmarshal(encoded.Value); err != nil {
		return err
	}
	if !from.listed || !r.relay.gather(message, from) {
		r.Receive(p2p.Envelope{ChannelID: comet.VoteChannel, Src: connection, Message: message})
	}
	return nil
}

// takeCopy reports whether the relay has a vote already. Its sender will not send it again, and consensus may
// have discarded the first. So consensus gets the vote once more, after every copy, until it has counted it.
func (r *relay) takeCopy(encoded []byte, from *peer) bool {
	r.mu.Lock()
	v := r.copies[string(encoded)]
	switch {
	case v == nil:
	case !v.passed && len(v.holders) < maxGathered:
		v.holders = append(v.holders, from)
	case v.counted || v.retried || v.Height > r.height && v.from != nil: // an early one is kept
	case v.from == nil:
		v = nil // the node's own, which consensus may know only from peers
	default:
		if v.retried, r.retries = true, append(r.retries, v); len(r.retries) == 1 {
			time.AfterFunc(countTime, r.retry)
		}
	}
	r.mu.Unlock()
	if v != nil {
		from.has(v)
	}
	return v != nil
}

func (r *relay) retry() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.checked, r.retries = append(r.checked, r.retries...), nil
	wait.Ring(r.due)
}

// gather reports whether it has kept a vote for [relay.check].
func (r *relay) gather(message *consensusproto.Vote, from *peer) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	v := r.admit(message, from)
	if v == nil || len(r.gathered)+len(r.checked) >= maxGathered {
		return false
	}
	r.copies[string(v.encoded)], r.gathered = v, append(r.gathered, v)
	return true
}

// hurry is called at the end of each bundle.
func (r *relay) hurry() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.gathered) > 0 {
		wait.Ring(r.unchecked)
	}
}

// keepChecking takes the first votes at once, and then lets more gather.
func (r *relay) keepChecking(quit <-chan struct{}, standsBy func() bool) {
	for {
		select {
		case <-quit:
			return
		case <-r.unchecked:
			began := time.Now()
			time.Sleep(time.Until(began.Add(mux.Gathering(r.check(), standsBy()))))
		}
	}
}

// check passes on those of the gathered votes that are signed, and returns the size of their set.
// Consensus gets the others too, since the relay only guesses at the validators of later heights.
func (r *relay) check() (validators int) {
	votes := r.takeGathered()
	claims := make([]verified.Signed, len(votes))
	for i, v := range votes {
		claims[i] = verified.Signed{Key: v.validator().PubKey, Text: cmttypes.VoteSignBytes(r.chainID, v.message.Vote), Signature: v.Signature}
		validators = v.at.validators.Size()
	}
	r.signatures.Learn(claims)
	peers := r.peers()
	for _, v := range votes {
		if r.isSigned(v) {
			r.pass(v, peers)
		}
	}
	for _, p := range peers {
		mux.Dispatch(p.Peer)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, v := range votes {
		if !v.passed && r.copies[string(v.encoded)] == v {
			delete(r.copies, string(v.encoded))
		}
	}
	r.checked = append(r.checked, votes...)
	wait.Ring(r.due)
	return validators
}

// uncounted takes the checked votes that consensus may have a use for. It needs the lock.
func (r *relay) uncounted() (votes []p2p.Envelope) {
	for _, v := range r.checked {
		if v.retried = false; !v.counted && (v.Height >= r.height || v.Type == cmtproto.PrecommitType) {
			votes = append(votes, v.envelope())
		}
	}
	r.checked = nil
	return votes
}
