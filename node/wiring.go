package node

import (
	"errors"

	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/mempool"

	"changeover/x/changeover/types"
)

// checkWiring refuses an application with which the node would run, and never be ready.
func checkWiring(app any) error {
	base, ok := app.(interface {
		MsgServiceRouter() *baseapp.MsgServiceRouter
		Mempool() mempool.Mempool
	})
	if !ok {
		return nil
	}
	if base.MsgServiceRouter().HandlerByTypeURL(sdk.MsgTypeURL(&types.MsgHeartbeat{})) == nil {
		return errors.New("the application lacks x/changeover: call wiring.Install where it is built")
	}
	// The SDK's mempools sort by a transaction's first signature, and a heartbeat has none.
	if _, none := base.Mempool().(mempool.NoOpMempool); !none {
		return errors.New("the application has a mempool of its own, which would refuse heartbeats: " +
			"set max-txs = -1 under [mempool] in app.toml, and do not call SetMempool")
	}
	return nil
}
