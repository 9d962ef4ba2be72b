package daemon

import (
	"context"
	"errors"
	"maps"

	"github.com/pelletier/go-toml/v2"

	"example.org/changeover/lab/rehearsal/fork"
	"example.org/changeover/operator/served"
)

// serve starts the application on whatever state the home has. It keeps every height, and asks for no fee of its own accord.
func (h scratchHome) serve(ctx context.Context, chainID string, defaults map[string]any) (*served.App, error) {
	config := map[string]any{}
	maps.Copy(config, defaults)
	maps.Copy(config, map[string]any{"pruning": "nothing", "minimum-gas-prices": "", "iavl-disable-fastnode": true, "state-sync": map[string]any{}})
	maps.Copy(config, fork.Settings(h.dir))
	config["changeover"].(map[string]any)["fast"] = map[string]any{"execution": false} // since nodes are checked against it
	text, err := toml.Marshal(config)
	if err := errors.Join(err, h.write("config/app.toml", text)); err != nil {
		return nil, err
	}
	return served.Start(ctx, h.path, h.dir, chainID)
}
