// Package listing is the file by which a validator offers its consensus key for a chain's list.
//
// The key signs the file. That shows that its holder wants this name and this payee on this chain.
// It does not show who the holder is: only the place where the file is published can.
package listing

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/cometbft/cometbft/crypto"
	cryptoenc "github.com/cometbft/cometbft/crypto/encoding"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/types/bech32"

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
	Proof   Proof           `json:"proof"`
}

// Proof is the key's signature of the rest. It has the form of a proposal, as a heartbeat key grant has:
// a remote signer signs only votes and proposals, and a proposal can never be evidence against it.
type Proof struct {
	Height    int64     `json:"height"`
	Round     int32     `json:"round"`
	Time      time.Time `json:"time"`
	Signature []byte    `json:"signature"`
}

// roundZero is when the round of a proof was zero. A signer refuses two proposals in one round, so counting
// the seconds lets a validator correct its listing. Consensus never comes near such rounds.
var roundZero = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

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
	l.Proof = Proof{Height: decided, Round: int32(now.Sub(roundZero) / time.Second), Time: now.UTC().Truncate(time.Second)}
	proposal := l.proposal()
	if err := signer.SignProposal(l.Chain, proposal); err != nil {
		return err
	}
	l.Proof.Time, l.Proof.Signature = proposal.Timestamp, proposal.Signature
	return l.verify()
}

// proposal is of a hash that no block has. No field can hold a line's end, so the text reads in one way only.
func (l *Listing) proposal() *cmtproto.Proposal {
	hash := sha256.Sum256(fmt.Appendf(nil, "changeover listing\nkey %X%X\nname %s\npayee %s\npeer %s\ncontact %s\n",
		l.Key.Ed25519, l.Key.Secp256K1, l.Name, l.Payee, l.Peer, l.Contact))
	return &cmtproto.Proposal{
		Type: cmtproto.ProposalType, Height: l.Proof.Height, Round: l.Proof.Round, PolRound: -1, Timestamp: l.Proof.Time,
		BlockID: cmtproto.BlockID{Hash: hash[:], PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash[:]}},
	}
}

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
	if err := l.verify(); err != nil {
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

func (l *Listing) verify() error {
	key, err := l.Key.Parse()
	if err != nil || len(l.Key.Ed25519) > 0 && len(l.Key.Secp256K1) > 0 {
		return errors.New("its pub_key is not one ed25519 or secp256k1 key")
	}
	// Writing the bytes to sign panics on a time that protobuf cannot hold.
	if l.Proof.Time.Before(roundZero) || l.Proof.Time.UTC().Year() > 9999 ||
		!key.VerifySignature(cmttypes.ProposalSignBytes(l.Chain, l.proposal()), l.Proof.Signature) {
		return errors.New("its key did not sign it: it is forged, or was edited")
	}
	return nil
}

// A peer goes onto command lines and into config.toml. It is not looked up: a listing stays true while its host is down.
var peerForm = regexp.MustCompile(`^[0-9a-f]{40}@([\w.-]+|\[[0-9a-fA-F:.]+\]):\d+$`)

// Validate checks what the validator wrote.
func (l *Listing) Validate() error {
	if l.Name == "" || len(l.Name) > types.MaxNameBytes {
		return fmt.Errorf("the name %q has %d bytes, and must have 1 to %d", l.Name, len(l.Name), types.MaxNameBytes)
	}
	if err := errors.Join(checkLine("name", l.Name), checkLine("contact", l.Contact)); err != nil {
		return err
	}
	if _, _, err := bech32.DecodeAndConvert(l.Payee); err != nil && l.Payee != "" {
		return fmt.Errorf("the payee %q is not an address", l.Payee)
	}
	if l.Peer != "" && !isPeer(l.Peer) {
		return fmt.Errorf("the peer %q must be written id@host:port", l.Peer)
	}
	return nil
}

func isPeer(peer string) bool {
	_, err := strconv.ParseUint(peer[strings.LastIndex(peer, ":")+1:], 10, 16)
	return err == nil && peerForm.MatchString(peer)
}

// checkLine refuses what would show as other than it is. The joiners, with which emoji and some scripts are spelt, do not.
func checkLine(field, text string) error {
	if text != strings.TrimSpace(text) {
		return fmt.Errorf("the %s %q begins or ends with a space", field, text)
	}
	for _, r := range text {
		if !unicode.IsGraphic(r) && !unicode.Is(unicode.Join_Control, r) || r == unicode.ReplacementChar {
			return fmt.Errorf("the %s %q must be one line of visible text, and has the character %U", field, text, r)
		}
	}
	return nil
}
