package types

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/types/bech32"
)

// ListingEpoch is when the round of a listing's proof was zero. A signer refuses two proposals in one round, so
// counting the seconds lets a validator correct its listing. Consensus never comes near such rounds.
var ListingEpoch = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

// text reads in one way only, since no field can hold a line's end.
func (l *Listing) text() []byte {
	text := fmt.Appendf(nil, "changeover listing\nkey %X%X\nname %s\npayee %s\npeer %s\ncontact %s\n",
		l.PubKey.Ed25519, l.PubKey.Secp256K1, l.Name, l.Payee, l.Peer, l.Contact)
	if l.ProviderChainId != "" || l.Operator != "" {
		text = fmt.Appendf(text, "provider %s\noperator %s\n", l.ProviderChainId, l.Operator)
	}
	return text
}

// Proposal is what the key signs, for the listing's chain. It is of a hash that no block has.
func (l *Listing) Proposal() *cmtproto.Proposal {
	hash := sha256.Sum256(l.text())
	return &cmtproto.Proposal{
		Type: cmtproto.ProposalType, Height: l.Proof.Height, Round: l.Proof.Round, PolRound: -1, Timestamp: l.Proof.Time,
		BlockID: cmtproto.BlockID{Hash: hash[:], PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash[:]}},
	}
}

// Tag is what an operator adds to its validator's details on the provider, to opt in with this listing.
// It covers all but the proof, so signing the same listing again does not change it.
func (l *Listing) Tag() string {
	hash := sha256.Sum256(fmt.Appendf(l.text(), "chain %s\n", l.ChainId))
	return "co1:" + base64.RawURLEncoding.EncodeToString(hash[:20])
}

var tagForm = regexp.MustCompile(`co1:[\w-]{27}`)

// TagsIn finds the tags in a validator's details. It has one for each chain that it has opted in to.
func TagsIn(details string) []string { return tagForm.FindAllString(details, -1) }

// Verify checks that the key has signed all of it.
func (l *Listing) Verify() error {
	key, err := l.PubKey.Parse()
	if err != nil || len(l.PubKey.Ed25519) > 0 && len(l.PubKey.Secp256K1) > 0 {
		return errors.New("its pub_key is not one ed25519 or secp256k1 key")
	}
	// Writing the bytes to sign panics on a time that protobuf cannot hold.
	if l.Proof.Time.Before(ListingEpoch) || l.Proof.Time.UTC().Year() > 9999 ||
		!key.VerifySignature(cmttypes.ProposalSignBytes(l.ChainId, l.Proposal()), l.Proof.Signature) {
		return errors.New("its key did not sign it: it is forged, or was edited")
	}
	return nil
}

// A peer goes onto command lines and into config.toml. It is not looked up: a listing stays true while its host is down.
var peerID, peerAddress = regexp.MustCompile(`^[0-9a-f]{40}$`), regexp.MustCompile(`^([\w.-]+|\[[0-9a-fA-F:.]+\]):(\d+)$`)

// Validate checks what the validator wrote.
func (l *Listing) Validate() error {
	if l.Name == "" || len(l.Name) > MaxNameBytes {
		return fmt.Errorf("the name %q has %d bytes, and must have 1 to %d", l.Name, len(l.Name), MaxNameBytes)
	}
	if err := errors.Join(checkLine("name", l.Name), checkLine("contact", l.Contact), checkLine("provider's chain id", l.ProviderChainId)); err != nil {
		return err
	}
	if _, _, err := bech32.DecodeAndConvert(l.Payee); err != nil && l.Payee != "" {
		return fmt.Errorf("the payee %q is not an address", l.Payee)
	}
	if err := checkPeer(l.Peer); err != nil && l.Peer != "" {
		return err
	}
	if (l.ProviderChainId == "") != (l.Operator == "") {
		return errors.New("it must name both a provider's chain id and an operator there, or neither")
	}
	if _, _, err := bech32.DecodeAndConvert(l.Operator); err != nil && l.Operator != "" {
		return fmt.Errorf("the operator %q is not an address", l.Operator)
	}
	return nil
}

func checkPeer(peer string) error {
	id, address, _ := strings.Cut(peer, "@")
	switch parts := peerAddress.FindStringSubmatch(address); {
	case parts == nil:
		return fmt.Errorf("the peer %q must be written id@host:port", peer)
	case !peerID.MatchString(id):
		return fmt.Errorf("the id of the peer %q must be 40 hexadecimal digits, in lower case", peer)
	default:
		if _, err := strconv.ParseUint(parts[2], 10, 16); err != nil {
			return fmt.Errorf("the port of the peer %q is above 65535", peer)
		}
		return nil
	}
}

// unruly characters act on the text around them: controls, the ends of lines, and overrides of direction. The last stands for bytes that are not UTF-8.
// They are spelt out because blocks depend on the answer, and the tables of package unicode change with the version of Go.
var unruly = regexp.MustCompile(`[\x00-\x1F\x7F-\x9F\x{2028}-\x{202E}\x{2066}-\x{206F}\x{FFF9}-\x{FFFB}\x{FFFD}]`)

func checkLine(field, text string) error {
	if found := unruly.FindString(text); found != "" {
		return fmt.Errorf("the %s %q must be one line of visible text, and has the character %U", field, text, []rune(found)[0])
	}
	if text != strings.TrimSpace(text) {
		return fmt.Errorf("the %s %q begins or ends with a space", field, text)
	}
	return nil
}
