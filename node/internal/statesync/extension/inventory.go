package extension

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// maxPayloadBytes is the SDK's own limit for an item of a snapshot.
const maxPayloadBytes = 64e6

// Inventory lists the payloads of every extension at one height.
type Inventory struct {
	Height     int64     `json:"height"`
	Extensions []Listing `json:"extensions"`
}

// Listing is one extension's part of an inventory.
type Listing struct {
	Name     string    `json:"name"`
	Format   uint32    `json:"format"`
	Payloads []Payload `json:"payloads"`
}

// Payload describes one of the pieces in which an extension writes itself out.
type Payload struct {
	Hash  Hash  `json:"hash"`
	Bytes int64 `json:"bytes"`
}

// Hash is a payload's SHA-256.
type Hash [sha256.Size]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return fmt.Errorf("a hash of %d digits", len(text))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

func describe(content []byte) Payload { return Payload{sha256.Sum256(content), int64(len(content))} }

// Is reports whether content is the payload.
func (p Payload) Is(content []byte) bool { return p == describe(content) }

// ParseInventory reads a peer's. It must be of exactly these extensions, and each payload must fit in a snapshot.
func ParseInventory(text []byte, names []string, atLeast int64) (Inventory, error) {
	var i Inventory
	switch err := json.Unmarshal(text, &i); {
	case err != nil:
		return Inventory{}, err
	case i.Height < atLeast:
		return Inventory{}, fmt.Errorf("it is of height %d", i.Height)
	case !slices.EqualFunc(i.Extensions, names, func(l Listing, name string) bool { return l.Name == name }):
		return Inventory{}, fmt.Errorf("it is not of the extensions %q", names)
	case slices.ContainsFunc(i.Payloads(), func(p Payload) bool { return p.Bytes < 0 || p.Bytes > maxPayloadBytes }):
		return Inventory{}, errors.New("it has a payload that is too large")
	}
	return i, nil
}

// Payloads returns those of all extensions.
func (i Inventory) Payloads() (all []Payload) {
	for _, listing := range i.Extensions {
		all = append(all, listing.Payloads...)
	}
	return all
}

// Matches reports whether two inventories list the same, whatever their heights.
func (i Inventory) Matches(other Inventory) bool {
	return slices.EqualFunc(i.Extensions, other.Extensions, func(a, b Listing) bool {
		return a.Name == b.Name && a.Format == b.Format && slices.Equal(a.Payloads, b.Payloads)
	})
}
