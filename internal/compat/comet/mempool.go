package comet

import (
	"errors"
	"reflect"
	"sync"

	"github.com/cometbft/cometbft/mempool"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/internal/private"
)

// TxNotifier tells a consensus that makes no empty blocks when there is something to put in one.
type TxNotifier interface{ TxsAvailable() <-chan struct{} }

// SetTxNotifier has a consensus, which has yet to start, listen to another mempool than the one that it was built with.
func SetTxNotifier(state *Consensus, notifier TxNotifier) error {
	field := private.Value(reflect.ValueOf(state), "txNotifier")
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
