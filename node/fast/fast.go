// Package fast replaces those of CometBFT's parts that cannot carry thousands of transactions a second.
// A daemon takes it in by setting [node.Options.Replace] to [Parts], and each operator can turn each
// replacement off in app.toml. With all of them off, the node is a standard one. See docs/throughput.md.
package fast

import (
	"context"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/spf13/cast"

	"example.org/changeover/node"
	"example.org/changeover/node/internal/rpc"
)

// Parts returns the replacements that app.toml asks for.
func Parts(setup node.Setup) (node.Parts, error) {
	config, err := ReadConfig(setup.Settings)
	if err != nil {
		return node.Parts{}, err
	}
	parts := node.Parts{App: server.NewCometABCIWrapper(setup.App)}
	if config.TxIndex && setup.Comet.TxIndex.Indexer == "kv" {
		replaceIndex(setup, &parts, cast.ToInt64(setup.Settings.Get(server.FlagMinRetainBlocks)))
	}
	if config.Mempool {
		if err := replaceMempool(setup, &parts, config); err != nil {
			return parts, fmt.Errorf("app.toml, [changeover.fast]: mempool: %w", err)
		}
	}
	if config.Consensus {
		parts.Consensus = newConsensus
	}
	if config.RPC {
		shareBlocks(setup, &parts)
	}
	if config.Execution {
		outermost := parts.App
		parts.Stopped = func() { abandonProposal(outermost) }
	}
	return parts, nil
}

func addRoutes(parts *node.Parts, more func(node.Host, *rpc.Routes)) {
	earlier := parts.Routes
	parts.Routes = func(host node.Host, routes *rpc.Routes) {
		if earlier != nil {
			earlier(host, routes)
		}
		more(host, routes)
	}
}

// abandonProposal waits for one that is being executed, which must not outlive the databases. The
// SDK's only way to that is to be given another block, which it then refuses for having no height.
func abandonProposal(app abci.Application) {
	_, _ = app.FinalizeBlock(context.Background(), &abci.RequestFinalizeBlock{})
}
