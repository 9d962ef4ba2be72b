package lostset

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/jsonpb"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// object is JSON of which only a part is understood here. The rest passes through as it is, since a chain has modules,
// sources and consensus parameters of its own. Its keys are written in order, so the same input gives the same file.
type object map[string]json.RawMessage

func (o object) get(key string, value any) error {
	if o[key] == nil {
		return fmt.Errorf("it has no %q", key)
	}
	if err := json.Unmarshal(o[key], value); err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	return nil
}

func (o object) set(key string, value any) { o[key] = encode(value) }

// encode is given only strings, numbers and JSON that has been read, so it cannot fail.
func encode(value any) []byte {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value)
	return text.Bytes()
}

// A Genesis is a genesis file: a daemon's export, or what is made of it.
type Genesis struct {
	ChainID string
	// Height is that of the last block whose state it has.
	Height int64

	validators                    []cmttypes.GenesisValidator
	params                        cmttypes.ConsensusParams
	whole, consensus, state, ours object
}

// Read takes what a daemon's export command writes.
func Read(text []byte) (*Genesis, error) {
	g := &Genesis{}
	if bytes.HasPrefix(text, []byte("\x1f\x8b")) {
		return nil, errors.New("it is compressed: unpack it with gunzip")
	}
	if err := json.Unmarshal(text, &g.whole); err != nil {
		return nil, fmt.Errorf("it is not one JSON object (%w): export with --output-document, so that no log is mixed in", err)
	}
	if err := errors.Join(g.whole.get("chain_id", &g.ChainID), g.whole.get("consensus", &g.consensus), g.whole.get("app_state", &g.state)); err != nil {
		return nil, fmt.Errorf("it is not a daemon's export: %w", err)
	}
	first, err := strconv.ParseInt(strings.Trim(string(g.whole["initial_height"]), `"`), 10, 64)
	if g.Height = first - 1; err != nil || g.Height < 1 {
		return nil, errors.New("it starts at the first height, so nothing shows which block's state it has: export without --for-zero-height")
	}
	if err := g.state.get(types.ModuleName, &g.ours); err != nil || g.ours == nil {
		return nil, errors.New("it has no state of x/changeover: export every module, with the daemon that the chain runs")
	}
	if err := errors.Join(cmtjson.Unmarshal(g.consensus["validators"], &g.validators), cmtjson.Unmarshal(g.consensus["params"], &g.params)); err != nil {
		return nil, fmt.Errorf("its consensus section cannot be read: %w", err)
	}
	return g, nil
}

// signers is the set that it gives for the next block.
func (g *Genesis) signers() (*cmttypes.ValidatorSet, error) {
	var validators []*cmttypes.Validator
	for _, v := range g.validators {
		if v.PubKey == nil {
			return nil, errors.New("a validator has no key")
		}
		validators = append(validators, cmttypes.NewValidator(v.PubKey, v.Power))
	}
	set := &cmttypes.ValidatorSet{}
	return set, set.UpdateWithChangeSet(validators)
}

// activeSet is the set that CometBFT was last given, which was to sign the block after the next.
func (g *Genesis) activeSet() (handoff.Set, error) {
	var active types.ActiveSet
	if err := (&jsonpb.Unmarshaler{AllowUnknownFields: true}).Unmarshal(bytes.NewReader(g.ours["active_set"]), &active); err != nil {
		return nil, fmt.Errorf("the export's active set cannot be read: %w", err)
	}
	return types.SetOf(active.Validators), nil
}
