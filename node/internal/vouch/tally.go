package vouch

import (
	"crypto/sha256"
	"errors"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/envelope"
	"example.org/changeover/node/internal/threshold"
)

var errNoSuchValidator = errors.New("an outcome is signed by a validator that its block does not have")

// A tally has the signatures on the node's own outcome of one block. Any other outcome is of no use to it.
type tally struct {
	chainID       string
	height        int64
	text, outcome []byte
	validators    *cmttypes.ValidatorSet
	opened        time.Time
	// of is the latest execution that came to this outcome, and note is what [File] says of that.
	of   *execution
	note [sha256.Size]byte

	signatures []Signature // by index
	has        bits
	power      int64
	known      envelope.Verifier
}

func newTally(chainID string, height int64, text []byte, validators *cmttypes.ValidatorSet) *tally {
	outcome := sha256.Sum256(text)
	return &tally{
		chainID: chainID, height: height, text: text, outcome: outcome[:], validators: validators,
		opened: time.Now(), signatures: make([]Signature, validators.Size()), known: envelope.NewVerifier(),
	}
}

// done is true with over two-thirds of the power, as a header needs, and so bears liars with under a third.
// With less, validators whose binaries differ could each have their own outcome served, though the chain will keep only one.
func (t *tally) done() bool { return threshold.Quorum(t.power, t.validators.TotalVotingPower()) }

// learn verifies together as many as would complete the quorum. They are in the order of the set, so the largest validators' come first.
func (t *tally) learn(offers []offer) {
	var claims []envelope.Envelope
	power, last := t.power, -1
	for _, o := range offers {
		index := int(o.Index)
		if index >= len(t.signatures) || threshold.Quorum(power, t.validators.TotalVotingPower()) {
			break
		}
		if validator := t.validators.Validators[index]; index != last && !t.has.get(index) {
			power, last = power+validator.VotingPower, index
			claims = append(claims, t.envelope(o.Signature))
		}
	}
	t.known.Learn(claims)
}

// envelope takes a signature whose index is in the set.
func (t *tally) envelope(s Signature) envelope.Envelope {
	return envelope.Envelope{From: t.validators.Validators[s.Index].PubKey, Text: t.text, Signature: s.Signature, Delegation: envelope.ByGrant(t.chainID, s.Grant)}
}

// add verifies only what it still needs.
func (t *tally) add(s Signature) error {
	index := int(s.Index)
	switch {
	case index >= len(t.signatures):
		return errNoSuchValidator
	case t.has.get(index) || t.done():
		return nil
	}
	validator := t.validators.Validators[index]
	if err := t.known.Verify(t.envelope(s)); err != nil {
		return err
	}
	t.signatures[index], t.power = s, t.power+validator.VotingPower
	t.has.set(index)
	return nil
}

// bits has one for each validator.
type bits []byte

func (b bits) get(i int) bool { return i/8 < len(b) && b[i/8]&(1<<(i%8)) != 0 }

func (b *bits) set(i int) {
	*b = append(*b, make([]byte, max(0, i/8+1-len(*b)))...)
	(*b)[i/8] |= 1 << (i % 8)
}
