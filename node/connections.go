package node

import (
	cmtconfig "github.com/cometbft/cometbft/config"
	serverconfig "github.com/cosmos/cosmos-sdk/server/config"

	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/home"
)

// usualConnections has seats for 750 wallets a second at blocks of 5 s, which is most of what the default mempool holds.
const usualConnections = 4500

// fitConnections comes before any listener. The defaults that CometBFT and the SDK write in a home
// are for broadcasts that do not wait, and would give code 0 to under a thousand wallets a block.
func fitConnections(h *home.Home) {
	if most := &h.Comet.RPC.MaxOpenConnections; *most == cmtconfig.DefaultRPCConfig().MaxOpenConnections {
		*most = usualConnections
	}
	if most := &h.SDK.API.MaxOpenConnections; *most == serverconfig.DefaultConfig().API.MaxOpenConnections {
		*most = usualConnections
	}
	inAll := datadir.FilesForClients()
	if fair.LimitConnections(inAll); inAll < max(h.Comet.RPC.MaxOpenConnections, int(h.SDK.API.MaxOpenConnections)) {
		h.Log.Info("The limit on open files leaves clients fewer connections than the settings allow: raise it on a busy node", "connections", inAll)
	}
}
