package types

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cosmos/gogoproto/jsonpb"
)

// UnmarshalJSONPB also takes a key as `comet show-validator` prints it, and as CometBFT's /status does.
func (k *PublicKey) UnmarshalJSONPB(options *jsonpb.Unmarshaler, text []byte) error {
	var fields map[string]json.RawMessage
	var kind struct {
		SDK   string `json:"@type"`
		Comet string `json:"type"`
	}
	if cmp.Or(json.Unmarshal(text, &fields), json.Unmarshal(text, &kind)) != nil {
		return errors.New("a key is malformed: " + keyAdvice)
	}
	// Each form has its own fields and no others, so that no reader can take another key from it than the chain does.
	var form map[string]any
	switch {
	case kind.SDK == "/cosmos.crypto.ed25519.PubKey":
		form = map[string]any{"@type": new(string), "key": &k.Ed25519}
	case kind.SDK == "/cosmos.crypto.secp256k1.PubKey":
		form = map[string]any{"@type": new(string), "key": &k.Secp256K1}
	case kind.Comet == "tendermint/PubKeyEd25519":
		form = map[string]any{"type": new(string), "value": &k.Ed25519}
	case kind.Comet == "tendermint/PubKeySecp256k1":
		form = map[string]any{"type": new(string), "value": &k.Secp256K1}
	case kind.SDK == "" && kind.Comet == "":
		form = map[string]any{"ed25519": &k.Ed25519, "secp256k1": &k.Secp256K1}
	default:
		return fmt.Errorf("a key has the type %q, and must be a public key of ed25519 or secp256k1", cmp.Or(kind.SDK, kind.Comet))
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if into, known := form[name]; known {
			if err := json.Unmarshal(fields[name], into); err != nil {
				return fmt.Errorf("the field %q of a key: %w", name, err)
			}
		} else if !options.AllowUnknownFields {
			return fmt.Errorf("unknown field %q in a key: %s", name, keyAdvice)
		}
	}
	return nil
}

const keyAdvice = "write it as `comet show-validator` prints it, or as {\"ed25519\": \"BASE64\"}"
