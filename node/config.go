package node

import (
	"fmt"
	"time"

	"github.com/spf13/viper"
)

// ConfigTemplate is the node's section of app.toml, to follow the SDK's template.
const ConfigTemplate = `
###############################################################################
###                               Changeover                                ###
###############################################################################

[changeover]

# The node reads all its data to look for damage: when it starts, and then this often.
scrub-interval = "6h"
`

// Config is the [changeover] section of app.toml.
type Config struct {
	ScrubInterval time.Duration `mapstructure:"scrub-interval"`
}

func readConfig(settings *viper.Viper) (Config, error) {
	config := Config{ScrubInterval: 6 * time.Hour}
	if err := settings.UnmarshalKey("changeover", &config); err != nil {
		return config, fmt.Errorf("app.toml, [changeover]: %w", err)
	}
	if config.ScrubInterval <= 0 {
		return config, fmt.Errorf("app.toml, [changeover]: scrub-interval is %s, and must be positive", config.ScrubInterval)
	}
	return config, nil
}
