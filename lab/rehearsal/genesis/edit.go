package genesis

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	sdk "github.com/cosmos/cosmos-sdk/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
)

// settings are values for app_state, by their dotted paths.
type settings map[string]any

// Defaults asks a chain's binary for its default app_state.
func Defaults(ctx context.Context, binary string) ([]byte, error) {
	home, err := os.MkdirTemp("", "genesis")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(home)
	cmd := exec.CommandContext(ctx, binary, "init", "defaults", "--home", home)
	cmd.Env = append(os.Environ(), "HOME="+home, "TMPDIR="+home) // they litter both
	if output, err := cmd.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%s init: %w\n%s", binary, err, output)
	}
	genesis, err := genutiltypes.AppGenesisFromFile(filepath.Join(home, "config", "genesis.json"))
	if err != nil {
		return nil, err
	}
	return genesis.AppState, nil
}

// inDenom puts an app_state into a denomination.
func inDenom(appState []byte, denom string) []byte {
	return bytes.ReplaceAll(appState, []byte(strconv.Quote(sdk.DefaultBondDenom)), []byte(strconv.Quote(denom)))
}

// edit applies the settings in turn.
func edit(appState []byte, changes ...settings) ([]byte, error) {
	var tree map[string]any
	decoder := json.NewDecoder(bytes.NewReader(appState))
	if decoder.UseNumber(); decoder.Decode(&tree) != nil {
		return nil, errors.New("the application's default genesis is not JSON")
	}
	for _, change := range changes {
		for path, value := range change {
			if !replace(tree, path, value) {
				return nil, fmt.Errorf("the application has no %s", path)
			}
		}
	}
	return json.Marshal(tree)
}

func replace(tree map[string]any, path string, value any) (found bool) {
	key, rest, deeper := strings.Cut(path, ".")
	if deeper {
		branch, _ := tree[key].(map[string]any)
		return replace(branch, rest, value)
	}
	old, found := tree[key]
	if !found {
		return false
	}
	if more, adds := value.(also); adds {
		more.first, _ = old.([]any)
		value = more
	}
	tree[key] = value
	return true
}

// also is a setting that adds to a list, and keeps what the default has.
type also struct {
	more  json.Marshaler // a list
	first []any
}

func (a also) MarshalJSON() ([]byte, error) {
	text, err := a.more.MarshalJSON()
	var more []json.RawMessage
	if err := errors.Join(err, json.Unmarshal(text, &more)); err != nil {
		return nil, err
	}
	all := slices.Clone(a.first)
	for _, item := range more {
		all = append(all, item)
	}
	return json.Marshal(all)
}
