package consensus

import (
	"bytes"
	"slices"

	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// voteID is all that tells a validator's honest votes at one height apart. So the relay passes on only the first
// of two that conflict, and leaves the second to consensus, which makes evidence of it.
type voteID struct {
	round     int32
	kind      cmtproto.SignedMsgType
	validator int32
}

// vote is one on its way through the relay. It is well formed, and its validator has a seat.
type vote struct {
	*cmttypes.Vote
	message  *consensusproto.Vote
	encoded  []byte
	at       *heard
	extended bool
	from     *peer // nil if consensus had it first

	// These need the relay's lock.
	holders []*peer // the others that sent it before it was passed on
	passed  bool
	counted bool // by consensus
	retried bool // it waits to be given to consensus again
}

func (v *vote) id() voteID { return voteID{v.Round, v.Type, v.ValidatorIndex} }

func (v *vote) validator() *cmttypes.Validator { return v.at.validators.Validators[v.ValidatorIndex] }

func (v *vote) envelope() p2p.Envelope {
	return p2p.Envelope{ChannelID: comet.VoteChannel, Src: v.from.Peer, Message: v.message}
}

// admit returns nil unless a vote is of a round that is kept, and none has been passed on in its place. It needs the lock.
func (r *relay) admit(message *consensusproto.Vote, from *peer) *vote {
	sent := message.Vote
	h := r.at(sent.GetHeight(), sent.GetRound())
	if h == nil || h.votes[voteID{sent.Round, sent.Type, sent.ValidatorIndex}] != nil {
		return nil
	}
	parsed, err := cmttypes.VoteFromProto(sent)
	if err != nil || parsed.ValidateBasic() != nil || int(parsed.ValidatorIndex) >= h.validators.Size() {
		return nil
	}
	encoded, err := sent.Marshal()
	if err != nil {
		return nil
	}
	return &vote{Vote: parsed, message: message, encoded: encoded, at: h, extended: h.params.ABCI.VoteExtensionsEnabled(sent.Height), from: from}
}

// vote passes on one that came by itself, if it is new and signed. from is nil for the node's own.
func (r *relay) vote(message *consensusproto.Vote, from *peer) {
	r.mu.Lock()
	v := r.admit(message, from)
	r.mu.Unlock()
	if v != nil && r.isSigned(v) {
		r.pass(v, r.peers())
	}
}

// counted needs no check of a vote. It reports whether the relay has passed on that very one, now or before.
func (r *relay) counted(counted *cmttypes.Vote) (passed bool) {
	r.mu.Lock()
	if h := r.heights[counted.Height]; h != nil {
		if v := h.votes[voteID{counted.Round, counted.Type, counted.ValidatorIndex}]; v != nil && bytes.Equal(v.Signature, counted.Signature) {
			v.counted = true
			r.mu.Unlock()
			return true
		}
	}
	v := r.admit(&consensusproto.Vote{Vote: counted.ToProto()}, nil)
	r.mu.Unlock()
	if v == nil {
		return false
	}
	v.counted = true
	return r.pass(v, r.peers())
}

// pass sends a signed vote to those that may lack it, unless another has taken its place meanwhile.
func (r *relay) pass(v *vote, peers []*peer) (isNew bool) {
	r.mu.Lock()
	if isNew = v.at.votes[v.id()] == nil; isNew {
		v.at.votes[v.id()], r.copies[string(v.encoded)], v.passed = v, v, true
		if r.tally(v); v.from != nil && v.Height > r.height {
			v.at.early = append(v.at.early, v.envelope())
		}
	}
	holders := v.holders
	r.mu.Unlock()
	if !isNew {
		return false
	}
	r.saw(v.Vote)
	bundled := bundledVote(v.encoded)
	for _, p := range peers {
		if p != v.from && p.isNear(v.Height) && !slices.Contains(holders, p) &&
			(p.post(bundled) || p.TrySend(p2p.Envelope{ChannelID: comet.VoteChannel, Message: v.message})) {
			p.has(v)
		}
	}
	return true
}

func (r *relay) isSigned(v *vote) bool {
	key := r.signatures.Key(v.validator().PubKey)
	if v.extended {
		return v.VerifyVoteAndExtension(r.chainID, key) == nil
	}
	return len(v.Extension)+len(v.ExtensionSignature) == 0 && v.Verify(r.chainID, key) == nil
}

// has tells CometBFT's gossip, which takes note only if the peer is known to be in the vote's round.
func (p *peer) has(v *vote) {
	state := p.state()
	if v.at.certain.Load() { // with too few bits, it would send the other votes for ever
		state.EnsureVoteBitArrays(v.Height, v.at.validators.Size())
	}
	state.SetHasVote(v.Vote)
}
