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

# Blocks that a peer still needs to catch up are kept past their time, for at most this long.
hold-blocks = "1h"

# Keep every light block of the last unbonding period, every handoff header and the
# events of packets, whatever else is pruned. Without them, late relayers cannot cross
# a handoff, and a node that joined by snapshot halts on evidence from before it joined.
archive = true

# If the chain's nodes had pruned blocks before they began to archive: the first height
# that they still have. Otherwise no node is ready until that height is an unbonding period old.
archive-since = 0
`

// Config is the [changeover] section of app.toml.
type Config struct {
	ScrubInterval time.Duration `mapstructure:"scrub-interval"`
	HoldBlocks    time.Duration `mapstructure:"hold-blocks"`
	Archive       bool          `mapstructure:"archive"`
	ArchiveSince  int64         `mapstructure:"archive-since"`
}

func readConfig(settings *viper.Viper) (Config, error) {
	config := Config{ScrubInterval: 6 * time.Hour, HoldBlocks: time.Hour, Archive: true}
	if err := settings.UnmarshalKey("changeover", &config); err != nil {
		return config, fmt.Errorf("app.toml, [changeover]: %w", err)
	}
	if config.ScrubInterval <= 0 {
		return config, fmt.Errorf("app.toml, [changeover]: scrub-interval is %s, and must be positive", config.ScrubInterval)
	}
	return config, nil
}
