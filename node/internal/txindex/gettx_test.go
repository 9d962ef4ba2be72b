package txindex

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/tip"
)

// lagging is an index that gets block 5, and a transaction in it, at some time.
type lagging struct {
	Index
	until time.Time
}

func (lagging) Next() <-chan struct{} { return nil }

func (l lagging) Last() int64 {
	if time.Now().Before(l.until) {
		return 4
	}
	return 5
}

func (l lagging) Tx(context.Context, []byte) (found *abci.TxResult, _ Span, _ error) {
	if l.Last() == 5 {
		found = &abci.TxResult{Height: 5}
	}
	return found, Span{1, l.Last()}, nil
}

func TestGetTxFindsWhatTheNodeHasJustSaidIsCommitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &Finder{Index: lagging{until: time.Now().Add(500 * time.Millisecond)}, Tip: tip.New(5)}
		require.NoError(t, f.MissingTx(t.Context(), &txtypes.GetTxRequest{Hash: "AB"}))
	})
}

func TestTheRouteTxFindsWhatTheNodeHasJustSaidIsCommitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &Finder{Index: lagging{until: time.Now().Add(500 * time.Millisecond)}, Tip: tip.New(5)}
		found, err := txIndex{f: f}.Get([]byte{0xAB})
		require.NoError(t, err)
		require.EqualValues(t, 5, found.Height)
	})
}
