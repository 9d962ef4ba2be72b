// Package fast replaces those of CometBFT's parts that cannot carry thousands of transactions a second.
// A daemon takes it in by setting [node.Options.Replace] to [Parts], and each operator can turn each
// replacement off in app.toml. With all of them off, the node is a standard one. See docs/reference/fast-node.md.
package fast

import (
	"context"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/spf13/cast"

	_ "example.org/changeover/node/chunkedstore" // so that a fast daemon needs only node.Options.ChunkedStore
	"example.org/changeover/node/fast/internal/consensus"
	"example.org/changeover/node/internal/mempool/backends"
	"example.org/changeover/node/internal/mempool/pool"
	"example.org/changeover/node/internal/seam"
	"example.org/changeover/node/internal/storequery"
)

// Parts returns the replacements that app.toml asks for.
func Parts(setup seam.Setup) (seam.Parts, error) {
	config, err := readConfig(setup.Settings)
	if err != nil {
		return seam.Parts{}, err
	}
	parts := seam.Parts{App: storequery.ABCI(setup.App)}
	if config.TxIndex && setup.Comet.TxIndex.Indexer == "kv" {
		boundIndex(setup, &parts, cast.ToInt64(setup.Settings.Get(server.FlagMinRetainBlocks)))
	}
	demand := func() float64 { return 0 }
	var holdings consensus.Holdings
	if config.Mempool {
		parts.ShareWait = config.ShareWait
		parts.Parallel = &backends.Parallel{
			BlockBytes: config.BlockBytes,
			Share: func(app abci.Application, base *baseapp.BaseApp, p *pool.Pool) backends.SharedApp {
				demand, holdings = p.Demand, p.Holdings()
				return share(app, base, p)
			},
		}
	}
	if config.Consensus {
		replaceConsensus(setup, &parts, func() float64 { return demand() }, func() consensus.Holdings { return holdings })
	}
	if config.Execution {
		parts.Stopped = func() { abandonProposal(parts.App) }
	}
	return parts, nil
}

// abandonProposal waits for one that is being executed, which must not outlive the databases. The
// SDK's only way to that is to be given another block, which it then refuses for having no height.
func abandonProposal(app abci.Application) {
	_, _ = app.FinalizeBlock(context.Background(), &abci.RequestFinalizeBlock{})
}
