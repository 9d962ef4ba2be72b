package signer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	changeover "example.org/changeover/x/changeover/types"

	"example.org/changeover/internal/durable"
	"example.org/changeover/node/internal/threshold"
)

// A warrant lets a node's p2p key answer quorum probes for a remote signer, which signs only votes and
// proposals. It is a grant, as for heartbeats. It is kept on disk, because a signer that has
// voted at the undecided height can't give another, and that is when it is needed.
type warrant struct {
	Key       []byte `json:"key"`
	Height    int64  `json:"height"`
	Time      int64  `json:"time"`
	Signature []byte `json:"signature"`
	// Round, if set, takes the place of a grant's, at a height that was undecided: see [Guard.seekWarrantInStall].
	Round int32 `json:"round,omitempty"`
}

func (w *warrant) proposal() *cmtproto.Proposal {
	proposal := w.grant().Proposal()
	proposal.Round = cmp.Or(w.Round, proposal.Round)
	return proposal
}

// at orders warrants, and is zero for none.
func (w *warrant) at() Position {
	if w == nil {
		return Position{}
	}
	return Position{w.Height, cmp.Or(w.Round, changeover.GrantRound), stepPropose}
}

func (w *warrant) grant() *changeover.HeartbeatKeyGrant {
	return &changeover.HeartbeatKeyGrant{Key: w.Key, Height: w.Height, Time: time.Unix(0, w.Time).UTC(), Signature: w.Signature}
}

// holder returns the key that a validator gave the warrant to.
func (w *warrant) holder(chainID string, validator crypto.PubKey) (crypto.PubKey, error) {
	if len(w.Key) != ed25519.PubKeySize || !validator.VerifySignature(types.ProposalSignBytes(chainID, w.proposal()), w.Signature) {
		return nil, errors.New("the validator did not give that warrant")
	}
	return ed25519.PubKey(w.Key), nil
}

// readWarrant returns nil unless the file holds one that this voice can use.
func readWarrant(path string, v *voice) *warrant {
	w := new(warrant)
	encoded, err := os.ReadFile(filepath.Clean(path))
	if err != nil || v.key == nil || json.Unmarshal(encoded, w) != nil || !bytes.Equal(w.Key, v.key.PubKey().Bytes()) {
		return nil
	}
	if _, err := w.holder(v.chainID, v.pub); err != nil {
		return nil
	}
	return w
}

// findWarrant takes a lost warrant back from one of the key's own earlier calls, since a signer that has voted at the undecided height can
// give no other. A peer may show one that has been replaced. So the latest counts, it is not saved, and the signer is still asked when it can be.
func (j *policy) findWarrant(v view, heard map[string]bulletin, liars map[string]error) {
	own := &j.voice
	if !own.needsWarrant() || j.standing != doubting || !j.lostStateLately(v.Height) {
		return
	}
	usable := func(w *warrant) bool {
		return bytes.Equal(w.Key, own.key.PubKey().Bytes()) && w.at().after(own.warrant.at())
	}
	if c, found := j.latestOwnCall(heard, usable, liars); found {
		own.warrant, own.suspect = c.Warrant, true
	}
}

// hearOfLaterWarrant learns that another node of this signer has been given one. Peers that have heard it too heed ours no more.
func (j *policy) hearOfLaterWarrant(heard map[string]bulletin, liars map[string]error) {
	own := &j.voice
	if own.warrant == nil {
		return
	}
	if c, found := j.latestOwnCall(heard, func(w *warrant) bool { return w.at().after(own.latestWarrant()) }, liars); found {
		own.rival = c.Warrant.at()
	}
}

// latestOwnCall returns the true call of this validator that has the latest of the wanted warrants.
func (j *policy) latestOwnCall(heard map[string]bulletin, wanted func(*warrant) bool, liars map[string]error) (call, bool) {
	var offers []offer[call]
	for peer, b := range heard {
		for _, c := range b.Calls {
			if c.from == j.address && c.Warrant != nil && wanted(c.Warrant) {
				offers = append(offers, offer[call]{peer, c})
			}
		}
	}
	latest := func(a, b call) int { return b.authority().compare(a.authority()) }
	return bestTrue(offers, latest, func(c call) error { return c.verify(j.voice.chainID) }, liars)
}

func (v *voice) replaced() bool { return v.warrant != nil && v.rival.after(v.warrant.at()) }

func (v *voice) needsWarrant() bool {
	return v.key != nil && (v.mute() || v.suspect || v.replaced() || v.warrant != nil && v.warrant.Round != 0)
}

// unheeded reports whether a stall may be due to a replaced warrant: nobody answers our call, or another validator waits for it.
func (j *policy) unheeded(v view) bool {
	if !j.voice.replaced() || !v.Late || !j.votes(v) {
		return false
	}
	if j.standing == doubting {
		return errors.Is(j.why, errNoQuorum)
	}
	return j.wantedAt(v.Height)
}

// needsFreshVote reports whether a validator is in doubt that would have its quorum if it heard us, while the key's prevote is its last
// signature. Without that prevote, a precommit could leave the round short of them for good.
func (j *policy) needsFreshVote(v view) bool {
	hasQuorum := threshold.Quorum(j.presentPower(v), totalPower(v)) // a liar in it can only cost the round
	if !j.unheeded(v) || j.lastSigned() != (Position{v.Height, v.Turn.Round, stepPrevote}) || !hasQuorum {
		return false
	}
	for from, c := range j.probeTable.who(asking|present, v.Started, j.age) {
		if from != j.address && c.Height == v.Height && c.Says&answered == 0 {
			return true
		}
	}
	return false
}

// seekWarrant asks a remote signer for one, if there is none to rely on and the key has not passed the decided height.
func (g *Guard) seekWarrant(decided int64) { g.seekWarrantFor(forHeartbeats, decided) }

// seekWarrantInDoubt is for a key that is cleared only once it has been heard: it has lost its machine, or its warrant has been replaced.
// A warrant is no vote, and is for a height that is decided. So it may be given once peers have had time to show that the key has passed that height, and have not.
func (g *Guard) seekWarrantInDoubt(v view) {
	j := g.policy
	if j.voice.mute() && !j.lostStateLately(v.Height) {
		return // it needs no quorum probe: see [policy.beyondProbe]
	}
	if j.voice.warrant != nil && j.duplicateMayVote(v) {
		return // the signer would then refuse whatever the other node has yet to sign at the decided height
	}
	if level, _ := j.levelWithNeighbours(v); !level || j.following < unguardedTicks || !j.votes(v) {
		return
	}
	if j.following%unguardedTicks == 0 {
		g.warrantDue = 0 // the signer may only have been away, and no later height will come
	}
	g.seekWarrantFor(forEvidence, v.Height-1)
}

func (g *Guard) seekWarrantFor(what purpose, decided int64) {
	voice := &g.policy.voice
	if !voice.needsWarrant() || decided < g.warrantDue {
		return
	}
	if voice.replaced() && !(&warrant{Height: decided}).at().after(voice.rival) {
		return // the key has signed there, though its signer may have lost track of that
	}
	given, err := g.grantTo(voice.key.PubKey(), decided, what)
	if signerHasPassed(err) || signerSays(err, "height regression") {
		g.signerPassed = decided
	}
	if err != nil && !errors.Is(err, errWithheld) {
		g.warrantPause = min(2*g.warrantPause+1, longestWarrantPause)
		if voice.warrant != nil {
			g.warrantPause = min(g.warrantPause, longestRenewalPause)
		}
		g.warrantDue = decided + g.warrantPause
	}
	if given != nil {
		g.warrantPause = 0
		g.keepWarrant(given)
	}
}

// reviewWarrant has the lease's holder renew its warrant while blocks come, since only a recent one can consent to a rotation.
func (j *policy) reviewWarrant(v view) {
	const renewAfter, everyTicks = time.Hour, 300
	if w := j.voice.warrant; w != nil && j.standing == sure && j.lease.held() && !v.Late && j.age >= j.voice.reviewAt {
		j.voice.reviewAt = j.age + everyTicks // a signer may date each by a wrong clock of its own
		j.voice.suspect = j.voice.suspect || time.Since(w.grant().Time).Abs() > renewAfter
	}
}

func (g *Guard) keepWarrant(given *changeover.HeartbeatKeyGrant) {
	g.warrant.Store(given)
	g.saveWarrant(&warrant{Key: given.Key, Height: given.Height, Time: given.Time.UnixNano(), Signature: given.Signature})
}

func (g *Guard) saveWarrant(w *warrant) {
	g.policy.voice.warrant, g.policy.voice.suspect, g.held.unwarranted = w, false, tickCount{}
	if encoded, err := json.Marshal(g.policy.voice.warrant); err == nil && g.warrantFile != "" {
		_ = durable.WriteFile(g.warrantFile, encoded) // or the next start asks again
	}
}

const (
	// longestWarrantPause, in heights, keeps a signer that will never give one from being asked before every vote.
	longestWarrantPause = 1000
	// longestRenewalPause is for one that has given one before. It refuses whenever another of its nodes has voted first.
	longestRenewalPause = 7
)
