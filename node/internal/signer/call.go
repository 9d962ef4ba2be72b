package signer

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cometbft/cometbft/crypto"

	"example.org/changeover/node/internal/envelope"
)

// A statement is a set of things that a validator says of itself in a quorum probe.
type statement uint8

const (
	// asking: show me the last thing that my key signed.
	asking statement = 1 << iota
	// present: I am a validator at this height, and it is not decided.
	present
	// lostState: I was signing until about this height, and have lost track of what.
	lostState
	// missing: I am in doubt, and a neighbour who may know better is not here.
	missing
	// halted: my node stopped at this height, as for an upgrade.
	halted
	// answered: I have listened for long enough to sign, though I go on asking.
	answered
	// leased: the block at this height is late, and this process may sign with the key, or will.
	leased
	// returned: my key may have gone on unknown to me, since I have been away for long, or a standby may have used my signer.
	returned
)

// A call is a validator's signed statement. It replaces any with an earlier time by the same key.
type call struct {
	Key    key       `json:"key"`
	Height int64     `json:"height"`
	Says   statement `json:"says"`
	Time   int64     `json:"time"` // in nanoseconds since 1970
	// Heard is the time of the latest question that the validator had heard. It shows that the call came after that, whatever its own clock says.
	Heard int64 `json:"heard,omitempty"`
	// Noted is the digest of the [lossReports] that the validator has on its disk. It is signed apart, since an older node drops it unread.
	Noted          string `json:"noted,omitempty"`
	NotedSignature []byte `json:"noted_signature,omitempty"`

	Warrant   *warrant `json:"warrant,omitempty"` // names the key that signed, if that is not Key
	Signature []byte   `json:"signature"`

	from address // Key's
}

func (c call) lostStateAt(height int64) bool { return c.Says&lostState != 0 && c.Height == height }

// isRoutine is true of what every validator says, each second, while any one of them asks, or a block is late.
func (c call) isRoutine() bool { return c.Says&^(present|leased|halted|returned) == 0 && c.Noted == "" }

// withholds is true of a call by a process in doubt.
func (c call) withholds() bool { return c.Says&(asking|answered) == asking }

// right ranks the processes that have one key: one that may sign, one that expects to, and any other.
func (c call) right() int {
	switch {
	case c.Says&leased == 0:
		return 0
	case c.withholds():
		return 1
	}
	return 2
}

func (c call) signedAfter(t time.Time) bool { return time.Unix(0, max(c.Time, c.Heard)).After(t) }

// authority ranks a validator's own key above any warrant, and a later warrant above an earlier one.
func (c call) authority() Position {
	if c.Warrant == nil {
		return Position{Height: math.MaxInt64}
	}
	return c.Warrant.at()
}

func (c call) signBytes(chainID string) []byte {
	return envelope.RollCall.Textf(chainID, "key %X\nheight %d\nsays %d\ntime %d\nheard %d\n", c.Key, c.Height, c.Says, c.Time, c.Heard)
}

func (c call) notedSignBytes(chainID string) []byte {
	return fmt.Appendf(c.signBytes(chainID), "noted %q\n", c.Noted)
}

// knownCalls lets a tick's calls be verified together. While a block is late, every validator makes one each second.
var knownCalls = envelope.NewVerifier()

func learnCalls(chainID string, offers map[address][]offer[call]) {
	var claims []envelope.Envelope
	for _, offered := range offers {
		if claim, err := offered[0].signed.envelope(chainID); err == nil {
			claims = append(claims, claim)
		}
	}
	knownCalls.Learn(claims)
}

func (c call) envelope(chainID string) (envelope.Envelope, error) {
	from, err := c.Key.decode()
	claim := envelope.Envelope{From: from, Text: c.signBytes(chainID), Signature: c.Signature}
	if c.Warrant != nil {
		claim.Delegation = func(validator crypto.PubKey) (crypto.PubKey, error) { return c.Warrant.holder(chainID, validator) }
	}
	return claim, err
}

func (c call) verify(chainID string) error {
	claim, err := c.envelope(chainID)
	if err != nil {
		return err
	}
	if err := knownCalls.Verify(claim); err != nil || c.Noted == "" {
		return err
	}
	claim.Text, claim.Signature = c.notedSignBytes(chainID), c.NotedSignature
	return knownCalls.Verify(claim)
}

// A voice makes one validator's calls.
type voice struct {
	chainID  string
	self     key
	pub      crypto.PubKey
	key      crypto.PrivKey // the consensus key, or one that needs a warrant
	warrant  *warrant
	suspect  bool     // the warrant may have been replaced, so it serves only until the signer gives another
	rival    Position // of the latest warrant that it has heard of, and that was later than its own
	reviewAt int      // a tick: see [policy.reviewWarrant]
	noted    string   // see [call.Noted]

	last   call
	lastAt int      // a tick
	said   []saying // its calls at its last height, and some before, in order
}

type saying struct {
	time int64
	says statement
}

func newestCall(a, b call) int { return cmp.Compare(b.Time, a.Time) }

// latestWarrant is of any node of this signer.
func (v *voice) latestWarrant() Position {
	return slices.MaxFunc([]Position{v.warrant.at(), v.rival}, Position.compare)
}

// made is true of this process's own call at its last height, whoever has brought it back. Another's may have the same time: see [voice.resume].
func (v *voice) made(c call) bool {
	i, own := v.find(c)
	return own && v.said[i].says == c.Says
}

// disowns is true of a call by its key that another process has made since this one began to call.
func (v *voice) disowns(c call) bool {
	i, own := v.find(c)
	return i > 0 && !own
}

func (v *voice) find(c call) (int, bool) {
	return slices.BinarySearchFunc(v.said, c.Time, func(own saying, at int64) int { return cmp.Compare(own.time, at) })
}

// mute is true of a remote signer until it has given a warrant.
func (v *voice) mute() bool {
	return v.key == nil || v.warrant == nil && !v.key.PubKey().Equals(v.pub)
}

// resume has the next call follow any that was made while the clock was ahead, since peers heed no earlier one. They show it to whoever asks.
// One that is too far ahead for them to have taken is not followed, or they would take none of the next.
// Peers keep one call for each key, so a standby's hides that of a process with a better right, which then calls again at once.
func (v *voice) resume(heard map[string]bulletin, now time.Time, liars map[string]error) {
	from, authority := addressOf(v.pub), call{Warrant: v.warrant}.authority()
	next, latest := max(now.UnixNano(), v.last.Time), now.Add(maxSkew).UnixNano()
	var offers []offer[call]
	for peer, b := range heard {
		for _, c := range b.Calls {
			hides := v.last.right() > c.right() && c.Time >= v.last.Time
			if c.from == from && c.authority() == authority && (c.Time > next || hides) && c.Time < latest {
				offers = append(offers, offer[call]{peer, c})
			}
		}
	}
	if c, found := bestTrue(offers, newestCall, func(c call) error { return c.verify(v.chainID) }, liars); found {
		if v.last.Time = c.Time; v.last.right() > c.right() {
			v.lastAt = -renewTicks
		}
	}
}

// say returns a call if there is something new to say, or if it is time to say it again.
func (v *voice) say(says statement, now view, heard int64, tick int) (call, bool) {
	unchanged := says == v.last.Says && (says == 0 || now.Height == v.last.Height && v.noted == v.last.Noted && tick < v.lastAt+renewTicks)
	if unchanged || v.mute() {
		return call{}, false
	}
	date := max(now.Now.UnixNano(), v.last.Time+1)
	if date >= now.Now.Add(maxSkew).UnixNano() { // the clock has been set right. No peer took the last call, or would take one after it.
		date = now.Now.UnixNano()
	}
	c := call{
		Key: v.self, Height: now.Height, Says: says, Time: date, Heard: heard,
		Noted: v.noted, Warrant: v.warrant, from: addressOf(v.pub),
	}
	var err error
	if c.Signature, err = v.key.Sign(c.signBytes(v.chainID)); err == nil && c.Noted != "" {
		c.NotedSignature, err = v.key.Sign(c.notedSignBytes(v.chainID))
	}
	if err != nil {
		return call{}, false
	}
	if c.Height != v.last.Height {
		const earlierKept = 64
		v.said = v.said[max(0, len(v.said)-earlierKept):]
	}
	place, _ := v.find(c)
	v.last, v.lastAt, v.said = c, tick, slices.Insert(v.said, place, saying{c.Time, says})
	return c, true
}
