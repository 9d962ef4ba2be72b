package guard

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// A bulletin is all that a node has to tell its neighbours. Each replaces the
// last, so nothing queues, and while nobody is in doubt nothing is sent.
type bulletin struct {
	// Following is false until the sender runs consensus, and so has replayed
	// the votes in its log.
	Following bool       `json:"following,omitempty"`
	Height    int64      `json:"height,omitempty"` // the sender's undecided height
	Roll      roll       `json:"roll,omitempty"`
	Sightings []sighting `json:"sightings,omitempty"`
}

// A sighting is the last signature that the sender knows of by a key that is asking.
type sighting struct {
	Key   key   `json:"key"`
	Proof proof `json:"proof"`
}

const (
	maxBulletinBytes = 1 << 20
	maxCalls         = 2048
	maxSightings     = 512
	maxKeyBytes      = 64
	maxProofBytes    = 512
)

func (b bulletin) encode() []byte {
	encoded, _ := json.Marshal(b) // only numbers and bytes
	return encoded
}

func decodeBulletin(encoded []byte) (bulletin, error) {
	var b bulletin
	if len(encoded) > maxBulletinBytes {
		return bulletin{}, errors.New("bulletin too large")
	}
	if err := json.Unmarshal(encoded, &b); err != nil {
		return bulletin{}, fmt.Errorf("malformed bulletin: %w", err)
	}
	if len(b.Roll) > maxCalls || len(b.Sightings) > maxSightings {
		return bulletin{}, errors.New("bulletin lists too much")
	}
	for _, c := range b.Roll {
		if len(c.Key) > maxKeyBytes || c.Says > missing {
			return bulletin{}, errors.New("malformed call")
		}
	}
	for _, s := range b.Sightings {
		if len(s.Key) > maxKeyBytes || len(s.Proof.SignBytes)+len(s.Proof.Signature) > maxProofBytes {
			return bulletin{}, errors.New("malformed sighting")
		}
	}
	return b, nil
}

func inOrder(byName map[string]bulletin) []bulletin {
	bulletins := make([]bulletin, 0, len(byName))
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		bulletins = append(bulletins, byName[name])
	}
	return bulletins
}
