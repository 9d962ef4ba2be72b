// Package envelope is the one form of the signed messages between nodes: what each kind's text begins with, and how it is verified.
// Each protocol has its own encoding on the wire, which nodes of 0.3.0 share.
package envelope

import (
	"errors"
	"fmt"

	"github.com/cometbft/cometbft/crypto"

	"example.org/changeover/internal/module/verified"
	"example.org/changeover/x/changeover/types"
)

// A Purpose begins a text, and names the chain. None begins another, so no message can pass for one of another kind.
// Nor can it pass for a vote or a proposal, which begin with their length and then a field's tag.
type Purpose string

// The purposes. Other releases verify these bytes, so they never change.
const (
	Pulse     Purpose = "changeover pulse\nchain %q\n"
	Outcome   Purpose = "changeover outcome\nchain %s\n"
	Receipt   Purpose = "changeover receipt\nchain %s\n"
	RollCall  Purpose = "changeover roll call\nchain %q\n"
	Inventory Purpose = "changeover/swarm/inventory %q "
)

// Textf returns what is to be signed.
func (p Purpose) Textf(chainID, format string, values ...any) []byte {
	return fmt.Appendf(fmt.Appendf(make([]byte, 0, 256), string(p), chainID), format, values...)
}

// An Envelope claims that a key, or its delegate, has signed a text.
type Envelope struct {
	From            crypto.PubKey
	Text, Signature []byte
	// Delegation is nil unless the key is with a remote signer, which signs only votes and proposals.
	Delegation Delegation
}

// A Delegation returns the key that may sign in a validator's place, or fails if the validator has not allowed that.
type Delegation func(validator crypto.PubKey) (crypto.PubKey, error)

// ByGrant returns nil for no grant.
func ByGrant(chainID string, grant *types.HeartbeatKeyGrant) Delegation {
	if grant == nil {
		return nil
	}
	return func(validator crypto.PubKey) (crypto.PubKey, error) {
		return types.Attestation{Grant: grant}.Signer(chainID, validator)
	}
}

var errForged = errors.New("neither the key nor its delegate signed that")

// Verify remembers nothing. For messages that come often, use a [Verifier].
func (e Envelope) Verify() error {
	return e.verify(func(key crypto.PubKey) crypto.PubKey { return key })
}

func (e Envelope) verify(checker func(crypto.PubKey) crypto.PubKey) (err error) {
	signer := e.From
	if e.Delegation != nil {
		if signer, err = e.Delegation(checker(e.From)); err != nil {
			return err
		}
	}
	if !checker(signer).VerifySignature(e.Text, e.Signature) {
		return errForged
	}
	return nil
}

// A Verifier remembers the true signatures, of texts and of delegations. It is safe for concurrent use.
type Verifier struct{ known verified.Signatures }

// NewVerifier knows none.
func NewVerifier() Verifier { return Verifier{verified.NewSignatures()} }

// Verify is [Envelope.Verify].
func (v Verifier) Verify(e Envelope) error { return e.verify(v.known.Key) }

// Learn verifies together, at half the cost, the envelopes that are about to be verified. It leaves out those of delegates.
func (v Verifier) Learn(envelopes []Envelope) {
	var claims []verified.Signed
	for _, e := range envelopes {
		if e.Delegation == nil {
			claims = append(claims, verified.Signed{Key: e.From, Text: e.Text, Signature: e.Signature})
		}
	}
	v.known.Learn(claims)
}
