package signer

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	changeover "example.org/changeover/x/changeover/types"
)

// A bulletin is what a node tells one peer. Each replaces the last, so nothing
// queues, and while blocks come and nobody is in doubt nothing is sent.
type bulletin struct {
	// Calls and Sightings are signed by validators. They are all that is ever passed on.
	Calls     []call     `json:"calls,omitempty"`
	Sightings []sighting `json:"sightings,omitempty"`

	// Asks is the sender's key, while it wants to see that key's last signature, and Height is then its undecided height.
	Asks   key   `json:"asks,omitempty"`
	Height int64 `json:"height,omitempty"`
	// Answers is the key that the reader asked about. What the sender knows of it is among the sightings.
	Answers key `json:"answers,omitempty"`

	// Gathers says that the sender loses no routine call by reading only the latest bulletin, and so needs each only once.
	Gathers bool `json:"gathers,omitempty"`

	// The rest is heeded only from a neighbour, which is a peer that the operator has listed.

	// Following is false until the sender runs consensus, and so has replayed the votes in its log.
	Following bool `json:"following,omitempty"`
	// Missing says that the sender is in doubt, and that a neighbour of its own has not answered it.
	Missing bool `json:"missing,omitempty"`
	// Unguarded is the sender's undecided height, or the next, if a peer that it chose is there and runs no guard.
	Unguarded int64 `json:"unguarded,omitempty"`
	// Distant is the same word, passed on from neighbour to neighbour while the block is late.
	Distant distance `json:"distant,omitzero"`
}

// A sighting is the last signature that the sender knows of by a key that is asking.
type sighting struct {
	Key   key   `json:"key"`
	Proof proof `json:"proof"`
}

const (
	maxBulletinBytes = 512 << 10
	// maxListed is how many calls fit in a bulletin, and how many sightings. More go out as they are renewed.
	maxListed         = 256
	maxKeyBytes       = 64
	maxSignatureBytes = 128
	maxProofBytes     = 512
)

func (b bulletin) encode() []byte {
	encoded, _ := json.Marshal(b) // only numbers and bytes
	return encoded
}

func decodeBulletin(encoded []byte) (bulletin, error) {
	// Counted first, because a few bytes of JSON can make a large element.
	const fieldsPerPair = 32
	if len(encoded) > maxBulletinBytes || bytes.Count(encoded, []byte{','}) > maxListed*fieldsPerPair {
		return bulletin{}, errors.New("bulletin too large")
	}
	var b bulletin
	if err := json.Unmarshal(encoded, &b); err != nil {
		return bulletin{}, fmt.Errorf("malformed bulletin: %w", err)
	}
	if len(b.Calls) > maxListed || len(b.Sightings) > maxListed || max(len(b.Asks), len(b.Answers)) > maxKeyBytes ||
		slices.ContainsFunc(b.Calls, call.oversized) || slices.ContainsFunc(b.Sightings, sighting.oversized) {
		return bulletin{}, errors.New("bulletin lists too much")
	}
	for i, c := range b.Calls {
		pub, err := c.Key.decode()
		if err != nil {
			return bulletin{}, fmt.Errorf("malformed call: %w", err)
		}
		b.Calls[i].from = addressOf(pub)
		if w := c.Warrant; w != nil && w.Round == changeover.GrantRound {
			w.Round = 0 // the same signature fits both
		}
	}
	return b, nil
}

func (c call) oversized() bool {
	noted, err := hex.DecodeString(c.Noted) // other text could take six times the room when it is passed on
	return len(c.Key) > maxKeyBytes || err != nil || len(noted) > sha256.Size || max(len(c.Signature), len(c.NotedSignature)) > maxSignatureBytes ||
		c.Warrant != nil && (len(c.Warrant.Key) > maxKeyBytes || len(c.Warrant.Signature) > maxSignatureBytes)
}

func (s sighting) oversized() bool {
	return len(s.Key) > maxKeyBytes || len(s.Proof.SignBytes)+len(s.Proof.Signature) > maxProofBytes
}
