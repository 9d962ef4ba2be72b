package mempool

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/client"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/mempool/door"
	"example.org/changeover/node/internal/tip"
)

// choosy holds whatever it has no refusal for.
type choosy struct {
	refusals map[string]error
	held     sync.Map
}

func (b *choosy) Admit(_ context.Context, offer Offer) error {
	err := b.refusals[string(offer.Tx)]
	if err == nil {
		b.held.Store(offer.Tx.Key(), offer.Tx)
	}
	return err
}

func (*choosy) Backlog() (waiting door.Queue, room int) { return door.Queue{}, 1 }

func (b *choosy) Holds(key cmttypes.TxKey) bool {
	_, held := b.held.Load(key)
	return held
}

var unfunded = Refusal{&abci.ResponseCheckTx{Code: 5, Log: "insufficient funds"}}

func newFront(t *testing.T, dir string) *Front {
	f, err := New(Config{
		Backend: &choosy{refusals: map[string]error{"unfunded": unfunded, "no room": ErrFull}},
		Dir:     dir, Log: log.NewNopLogger(), Tip: tip.New(1), Blocks: WatchBlocks(nil), Wait: time.Minute, CommitWait: time.Minute,
		Ledger: NewLedger(func([]byte) (sdk.Tx, error) { return nil, errors.ErrUnsupported }, nil, nil),
	})
	require.NoError(t, err)
	f.behind = func() error { return nil }
	return f
}

// runInBubble runs a front end until the test ends.
func runInBubble(t *testing.T, f *Front) {
	var running sync.WaitGroup
	running.Go(func() { f.Run(t.Context()) })
	t.Cleanup(running.Wait)
}

func TestTheSDKsClientMakesNoCodeOfARefusal(t *testing.T) {
	for _, cause := range []error{
		ErrFull, ErrTooLarge, ErrSeen, errors.New("Mempool is full: 5 txs"), errors.New("Tx too large. Max size is 1"), errors.New("tx already exists in cache"),
	} {
		err := fmt.Errorf("by the RPC: %w", explained{errNotKept, cause})
		require.Nil(t, client.CheckCometError(err, nil), err)
		require.ErrorIs(t, err, cause)
	}
}

// SDK 0.54 puts a fee granter's raw address in one. No gRPC status can carry that.
func TestARefusalIsAlwaysText(t *testing.T) {
	require.Equal(t, errNotKept.Error()+": granter \uFFFD", explained{errNotKept, errors.New("granter \xff")}.Error())
}
