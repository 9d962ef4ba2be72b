package datadir

import (
	"encoding/json"
	"fmt"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/checkedjson"
)

// NoteMismatch writes [Mismatch].
func (d *Data) NoteMismatch(header *cmttypes.Header) error {
	text, err := cmtjson.Marshal(header)
	if err != nil {
		return err
	}
	return checkedjson.WriteFile(d.Path(Mismatch), json.RawMessage(text))
}

// NotedMismatch reads it.
func (d *Data) NotedMismatch() (*cmttypes.Header, error) {
	text, err := checkedjson.ReadFile[json.RawMessage](d.Path(Mismatch))
	if err != nil {
		return nil, err
	}
	var header cmttypes.Header
	if err := cmtjson.Unmarshal(text, &header); err != nil {
		return nil, fmt.Errorf("%s: %w: %w", Mismatch, checkedjson.ErrDamaged, err)
	}
	return &header, nil
}
