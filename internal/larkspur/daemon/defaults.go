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
	// The index is a second copy of every leaf, which a joining node would have to build before it starts. So it is off.
	// It gains next to nothing for a payment: 1.62 ms of CPU against 1.70, where repeats differed by 8%. Genesis took 27 s with it
	// and 20 without. See journal/fitting-on-one-machine.md. Our node has it off in any case (V36), so this is for a stock one.
	config.IAVLDisableFastNode = true
	// Snapshots stay off, as in the SDK, for the CPU and disk that they take: a fifth of a new node's CPU at 5 GB. They gain no speed,
	// but a node on stock IAVL can join from nothing else, so set snapshot-interval on some nodes if there are such. See the same entry.
	return config
}
