// Package listing is the file by which a validator offers a consensus key to a chain: for its list, or because it follows the validator's own.
//
// The key signs the file. That shows that its holder wants this name and this payee on this chain.
// It does not show who the holder is: only the place where the file is published can, or its tag on the chain that is followed.
package listing

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"time"

	"github.com/cometbft/cometbft/crypto"
	cryptoenc "github.com/cometbft/cometbft/crypto/encoding"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/textfile"
	"example.org/changeover/x/changeover/types"
)

// maxBytes is many times the size of any listing, and bounds what a stranger's server can make us read.
const maxBytes = 16 << 10

// A Listing is what a validator says of itself.
type Listing struct {
	Chain   string          `json:"chain_id"`
	Name    string          `json:"name"`
	Key     types.PublicKey `json:"pub_key"`
	Payee   string          `json:"payee"`   // empty if it wants no pay
	Peer    string          `json:"peer"`    // id@host:port of its node or a sentry; may be empty
	Contact string          `json:"contact"` // may be empty

	// These name the chain that is followed, and the validator there. A listing for a list has neither.
	Provider string `json:"provider_chain_id,omitempty"`
	Operator string `json:"operator,omitempty"`

	Proof Proof `json:"proof"`
}

// Proof is the key's signature of the rest. It has the form of a proposal, as a heartbeat key grant has:
// a remote signer signs only votes and proposals, and a proposal can never be evidence against it.
type Proof struct {
	Height    int64     `json:"height"`
	Round     int32     `json:"round"`
	Time      time.Time `json:"time"`
	Signature []byte    `json:"signature"`
}

// A Signer holds a consensus key. A remote signer's client is one.
type Signer interface {
	GetPubKey() (crypto.PubKey, error)
	SignProposal(chainID string, proposal *cmtproto.Proposal) error
}

// LocalKey signs with no sign state. A listing needs none, and the one beside the key is the running node's.
type LocalKey struct{ crypto.PrivKey }

// GetPubKey never fails.
func (k LocalKey) GetPubKey() (crypto.PubKey, error) { return k.PubKey(), nil }

// SignProposal fills in the signature.
func (k LocalKey) SignProposal(chainID string, proposal *cmtproto.Proposal) (err error) {
	proposal.Signature, err = k.Sign(cmttypes.ProposalSignBytes(chainID, proposal))
	return err
}

// Sign fills in the key and the proof. The height must be decided: the signer will sign no vote at it.
func (l *Listing) Sign(signer Signer, decided int64, now time.Time) error {
	if err := l.Validate(); err != nil {
		return err
	}
	key, err := signer.GetPubKey()
	if err != nil {
		return err
	}
	encoded, err := cryptoenc.PubKeyToProto(key)
	if err != nil {
		return err
	}
	l.Key = types.KeyFromComet(encoded)
	l.Proof = Proof{Height: decided, Round: int32(now.Sub(types.ListingEpoch) / time.Second), Time: now.UTC().Truncate(time.Second)}
	proposal := l.Message().Proposal()
	if err := signer.SignProposal(l.Chain, proposal); err != nil {
		return err
	}
	l.Proof.Time, l.Proof.Signature = proposal.Timestamp, proposal.Signature
	return l.Message().Verify()
}

// Message is the listing as the chain takes it.
func (l *Listing) Message() *types.Listing {
	return &types.Listing{
		ChainId: l.Chain, Name: l.Name, PubKey: l.Key, Payee: l.Payee, Peer: l.Peer, Contact: l.Contact,
		ProviderChainId: l.Provider, Operator: l.Operator, Proof: types.ListingProof(l.Proof),
	}
}

// Validate checks what the validator wrote.
func (l *Listing) Validate() error { return l.Message().Validate() }

// Read returns a listing only if it is for that chain, and its key has signed all of it.
func Read(r io.Reader, chain string) (*Listing, error) {
	text, err := io.ReadAll(io.LimitReader(textfile.Decode(r), maxBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxBytes {
		return nil, errors.New("it is not a listing: it is too long")
	}
	var l Listing
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields() // they would look as if they were signed
	if err := decoder.Decode(&l); err != nil {
		return nil, fmt.Errorf("it is not a listing (%w)", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("it holds more than one listing, or text after it")
	}
	if err := checkNames(text); err != nil {
		return nil, err
	}
	if l.Chain != chain {
		return nil, fmt.Errorf("it is for the chain %q, and this is %s", l.Chain, chain)
	}
	if err := l.Validate(); err != nil {
		return nil, err
	}
	if err := l.Message().Verify(); err != nil {
		return nil, err
	}
	return &l, nil
}

var fieldName = regexp.MustCompile(`^[a-z0-9_]+$`)

// checkNames refuses a value that others would read in place of the signed one. Go takes the last field of a name, in whatever case.
func checkNames(value json.RawMessage) error {
	decoder := json.NewDecoder(bytes.NewReader(value))
	if first, err := decoder.Token(); first != json.Delim('{') {
		return err
	}
	for seen := map[string]bool{}; decoder.More(); {
		token, err := decoder.Token()
		if err != nil {
			return err
		}
		name, _ := token.(string)
		switch {
		case !fieldName.MatchString(name):
			return fmt.Errorf("it has the unknown field %q", name)
		case seen[name]:
			return fmt.Errorf("it has %q twice", name)
		}
		seen[name] = true
		var inner json.RawMessage
		if err := decoder.Decode(&inner); err != nil {
			return err
		}
		if err := checkNames(inner); err != nil {
			return err
		}
	}
	return nil
}
