package signer

import (
	"cmp"
	"errors"

	changeover "example.org/changeover/x/changeover/types"
)

var errNoWarrant = errors.New("the remote signer has yet to let this node sign for it")

// Attest signs some text as the validator, whether or not the guard is withholding votes. It never asks a remote signer, nor waits for one.
func (g *Guard) Attest(text []byte) (a changeover.Attestation, err error) {
	own := &g.policy.voice // whose keys never change
	if !own.key.PubKey().Equals(own.pub) {
		if a.Grant = g.warrant.Load(); a.Grant == nil {
			return a, errNoWarrant
		}
	}
	a.Signature, err = own.key.Sign(text)
	return a, err
}

// AttestAfter is [Guard.Attest], but a remote signer that has given no grant is asked for one at a decided height. That is never
// a double-sign, so it is asked though the guard be in doubt, which it would be for as long as a last block is held.
func (g *Guard) AttestAfter(decided int64, text []byte) (changeover.Attestation, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	j := g.policy
	switch w := j.voice.warrant; {
	case j.voice.key.PubKey().Equals(j.voice.pub):
	case w != nil && w.Round == 0:
		g.warrant.Store(w.grant()) // it may have come back from a peer
	default:
		grant, err := g.grantTo(j.voice.key.PubKey(), decided, forEvidence)
		if grant == nil {
			return changeover.Attestation{}, cmp.Or(err, errPassed)
		}
		g.keepWarrant(grant)
	}
	return g.Attest(text)
}
