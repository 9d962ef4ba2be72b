package types

import (
	"errors"
	"time"

	"github.com/cometbft/cometbft/crypto"
)

// An Attestation is a validator's signature on something other than a vote, such as a receipt for a block.
// What is signed must be text that begins with "changeover" and its purpose, and names the chain, so that it can pass for nothing else.
type Attestation struct {
	Signature []byte
	// Grant names the key that signed, if the consensus key is with a remote signer, which signs only votes and proposals.
	// It does not expire, since no signer can give another while the chain stalls.
	Grant *HeartbeatKeyGrant
}

var errNotAttested = errors.New("neither the validator nor its grantee signed that")

// ConsentLife is for how long a remote signer's grantee can consent for it. A node renews its warrant every hour, and a retired one cannot.
const ConsentLife = 24 * time.Hour

// Lapsed reports whether it has a grant that is too old for a consent.
func (a Attestation) Lapsed(now time.Time) bool {
	return a.Grant != nil && now.Sub(a.Grant.Time).Abs() > ConsentLife
}

// Signer returns the key that must have signed: the validator's own, or its grantee.
func (a Attestation) Signer(chainID string, validator crypto.PubKey) (crypto.PubKey, error) {
	if a.Grant == nil {
		return validator, nil
	}
	if !a.Grant.wellFormed() {
		return nil, errNotAttested
	}
	return a.Grant.Grantee(validator, chainID, a.Grant.Height)
}

// Verify checks it against the validator's consensus key.
func (a Attestation) Verify(chainID string, validator crypto.PubKey, text []byte) error {
	signer, err := a.Signer(chainID, validator)
	if err != nil {
		return err
	}
	if !signer.VerifySignature(text, a.Signature) {
		return errNotAttested
	}
	return nil
}
