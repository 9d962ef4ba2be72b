package daemon

import (
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/spf13/viper"

	"example.org/changeover/internal/module/reindex"
)

// unindexed stops no node, since a validator signs without an index.
const unindexed = "This node may not find the transactions of its last blocks"

// indexMissed comes before the making of CometBFT.
func indexMissed(config *cmtconfig.Config, settings *viper.Viper) error {
	if !runsComet(settings) {
		return nil
	}
	return reindex.Missed(config)
}
