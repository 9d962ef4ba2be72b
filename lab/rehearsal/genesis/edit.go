package genesis

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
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

// edit puts an app_state into a denomination, and applies the settings in turn.
func edit(appState []byte, denom string, changes ...settings) ([]byte, error) {
	appState = bytes.ReplaceAll(appState, []byte(strconv.Quote(sdk.DefaultBondDenom)), []byte(strconv.Quote(denom)))
	var tree map[string]any
	if err := json.Unmarshal(appState, &tree); err != nil {
		return nil, err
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
	if _, found = tree[key]; found {
		tree[key] = value
	}
	return found
}
