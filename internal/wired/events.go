package wired

import cmttypes "github.com/cometbft/cometbft/types"

// ShareEvents gives the bus to a mempool that learns of blocks by it, as cosmos/evm's does, and reports whether the application has one.
// Without that, it would never look at the state again.
func (p Parts) ShareEvents(bus *cmttypes.EventBus) bool {
	listener, listens := p.Mempool.(interface{ SetEventBus(*cmttypes.EventBus) })
	if listens {
		listener.SetEventBus(bus)
	}
	return listens
}
