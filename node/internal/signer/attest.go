package signer

import (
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
