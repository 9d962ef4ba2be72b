package fast

import (
	cmtconfig "github.com/cometbft/cometbft/config"

	"example.org/changeover/node/internal/seam"
	"example.org/changeover/node/internal/txindex"
)

// mostFound bounds the time that one search can take.
const mostFound = 50_000

// boundIndex has the index pruned with the blocks. Their results are always stored, so that no block waits to be indexed.
func boundIndex(setup seam.Setup, parts *seam.Parts, retainedBlocks int64) {
	setup.Comet.Storage = cmtconfig.DefaultStorageConfig()
	parts.Index = func(config txindex.Config) (txindex.Index, error) {
		config.Keep, config.Transient, config.MostFound, config.KV = retainedBlocks, true, mostFound, nil
		return txindex.Open(config)
	}
}
