// Package backgroundpool drives an application's mempool that works in the background.
package backgroundpool

import (
	"reflect"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/types/mempool"
)

// Notifier returns what must be called after commits, if the application's mempool works in the background as cosmos/evm's does. Otherwise it returns nil.
//
// That one would subscribe to the node's events. But it leaves room for one, so two quick blocks would end the subscription,
// and it would never look at the state again. So it gets a bus on which nothing is said.
func Notifier(pool mempool.Mempool) func() {
	subscriber, subscribes := pool.(interface{ SetEventBus(*cmttypes.EventBus) })
	if !subscribes {
		return nil
	}
	type listener interface{ NotifyNewBlock() }
	told, ok := pool.(listener)
	if chain := reflect.ValueOf(pool).MethodByName("GetBlockchain"); !ok && chain.IsValid() { // before v0.7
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
