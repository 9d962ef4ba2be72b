package wired

import (
	"reflect"

	cmttypes "github.com/cometbft/cometbft/types"
)

// MempoolNotifier returns what must be called after commits, if the application's mempool works in the background as cosmos/evm's does. Otherwise it returns nil.
//
// That one would subscribe to the node's events. But it leaves room for one, so two quick blocks would end the subscription,
// and it would never look at the state again. So it gets a bus on which nothing is said.
func (p Parts) MempoolNotifier() func() {
	subscriber, subscribes := p.Mempool.(interface{ SetEventBus(*cmttypes.EventBus) })
	if !subscribes {
		return nil
	}
	type listener interface{ NotifyNewBlock() }
	told, ok := p.Mempool.(listener)
	if chain := reflect.ValueOf(p.Mempool).MethodByName("GetBlockchain"); !ok && chain.IsValid() { // before v0.7
		told, ok = reflect.TypeAssert[listener](chain.Call(nil)[0])
	}
	silent := cmttypes.NewEventBus()
	if !ok || silent.Start() != nil {
		return nil
	}
	subscriber.SetEventBus(silent) // or v0.6 tells itself too, from the middle of each block
	_ = silent.Stop()              // fails only if it is not running
	return told.NotifyNewBlock
}
