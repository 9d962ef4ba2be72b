package comet

import (
	"errors"
	"reflect"
	"sync"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/statesync"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/internal/private"
)

// TxNotifier tells a consensus that makes no empty blocks when there is something to put in one.
type TxNotifier interface{ TxsAvailable() <-chan struct{} }

// SetTxNotifier has a consensus, which has yet to start, listen to another mempool than the one that it was built with.
func SetTxNotifier(machine *Consensus, notifier TxNotifier) error {
	field := private.Value(reflect.ValueOf(machine), "txNotifier")
	if field.Kind() != reflect.Interface || !reflect.TypeOf(notifier).Implements(field.Type()) {
		return errors.New("this CometBFT's consensus has no field txNotifier: use the release that go.mod names, or a fork that keeps it")
	}
	reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Set(reflect.ValueOf(notifier))
	return nil
}

// MempoolIndex returns a test of whether CometBFT's mempool holds a transaction, which takes none of its locks.
func MempoolIndex(list *mempool.CListMempool) (holds func(cmttypes.TxKey) bool, _ error) {
	index, err := private.Field[sync.Map](list, "txsMap")
	if err != nil {
		return nil, err
	}
	return func(key cmttypes.TxKey) bool {
		_, held := index.Load(key)
		return held
	}, nil
}

// MetricsNoting is CometBFT's usual provider. It also shows its mempool's metrics to noted, for one that takes that mempool's place.
func MetricsNoting(settings *config.InstrumentationConfig, noted func(*mempool.Metrics)) node.MetricsProvider {
	return func(chainID string) (*consensus.Metrics, *p2p.Metrics, *mempool.Metrics, *state.Metrics, *proxy.Metrics, *blocksync.Metrics, *statesync.Metrics) {
		ofConsensus, ofPeers, ofMempool, ofState, ofApp, ofBlockSync, ofStateSync := node.DefaultMetricsProvider(settings)(chainID)
		noted(ofMempool)
		return ofConsensus, ofPeers, ofMempool, ofState, ofApp, ofBlockSync, ofStateSync
	}
}
