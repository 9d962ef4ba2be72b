package swarm

import (
	"encoding/json"
	"errors"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/node/internal/envelope"
	"example.org/changeover/node/internal/statesync/extension"
)

// An inventory is taken on a listed peer's word, and the swarm's port proves no id. So it is signed with the key that the peer is listed by.

var errUnsealed = errors.New("an inventory is not signed by the listed peer at that address: config.toml must have that peer's id")

// seal lies beside the inventory's own fields.
type seal struct {
	NodeKey   []byte `json:"node_key"`
	Signature []byte `json:"signature"`
}

func sealedBytes(chain string, inventory extension.Inventory) ([]byte, error) {
	text, err := json.Marshal(inventory)
	return envelope.Inventory.Textf(chain, "%s", text), err
}

func sealInventory(chain string, inventory extension.Inventory, key crypto.PrivKey) ([]byte, error) {
	message, err := sealedBytes(chain, inventory)
	if err != nil {
		return nil, err
	}
	signature, err := key.Sign(message)
	if err != nil {
		return nil, err
	}
	return json.Marshal(struct {
		extension.Inventory
		seal
	}{inventory, seal{key.PubKey().Bytes(), signature}})
}

// checkSeal is given an answer's text, and the inventory that was read from it. A peer that is listed by its address alone needs none.
func (c *Client) checkSeal(address string, text []byte, inventory extension.Inventory) error {
	if c.config.ListedAt == nil {
		return nil
	}
	var s seal
	message, err := sealedBytes(c.config.Chain, inventory)
	if err != nil || json.Unmarshal(text, &s) != nil || len(s.NodeKey) != ed25519.PubKeySize {
		return errUnsealed
	}
	sealed := envelope.Envelope{From: ed25519.PubKey(s.NodeKey), Text: message, Signature: s.Signature}
	if sealed.Verify() != nil || !c.config.ListedAt(p2p.PubKeyToID(sealed.From), address) {
		return errUnsealed
	}
	return nil
}
