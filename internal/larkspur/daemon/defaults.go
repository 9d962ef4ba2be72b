package daemon

import (
	serverconfig "github.com/cosmos/cosmos-sdk/server/config"

	"example.org/changeover/internal/larkspur"
)

// AppConfig is what a new home's app.toml says. The figures behind it are in journal/fitting-on-one-machine.md.
func AppConfig() *serverconfig.Config {
	config := serverconfig.DefaultConfig()
	config.MinGasPrices = "0" + larkspur.Denom
	// The SDK would keep four days of states, which at full rate is far more than the state itself.
	config.Pruning, config.PruningKeepRecent, config.PruningInterval = "custom", "200", "10"
	// The rest is for a node on stock IAVL. The size is for each store, and every snapshot fills it with cold nodes.
	config.IAVLCacheSize = 250_000
	// The index is a second copy of every leaf, which a joining node would have to build before it starts.
	config.IAVLDisableFastNode = true
	return config
}
