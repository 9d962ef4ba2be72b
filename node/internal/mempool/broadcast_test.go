package mempool

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/rpc"
)

// ranking notes by what time each offer takes its turn. A check lasts a second.
type ranking struct {
	Backend
	ranks []time.Time
}

func (r *ranking) Admit(ctx context.Context, offer Offer) error {
	r.ranks = append(r.ranks, offer.Since)
	time.Sleep(time.Second)
	return r.Backend.Admit(ctx, offer)
}

// Or else a wallet would wait for all of every older batch of junk, and not for one transaction of each.
func TestABatchGoesToTheBackOnceTheApplicationHasRefusedPartOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, began := afterBlock(t, nil), time.Now()
		backend := &ranking{Backend: f.Backend}
		f.Backend, f.Proof, f.Waiters = backend, ByReceipt, rpc.NewWaiters(100)
		var batch []Request
		for _, tx := range []string{"a", "no room", "unfunded", "b", "c"} {
			batch = append(batch, Request{Tx: cmttypes.Tx(tx)})
		}
		place := f.beginCalls(t.Context(), batch)[0].Place
		refused := began.Add(3 * time.Second)
		require.Equal(t, []time.Time{began, began, began, refused, refused}, backend.ranks)
		require.Equal(t, refused, place.Rank)
	})
}

func TestWhatABlockMakesInvalidWhileItsClientWaitsGetsNoCode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, tx := afterBlock(t, nil), cmttypes.Tx(larkspurtest.Payment(t, people, 1, 2, 0))
		f.Proof, f.Wait = ByReceipt, time.Minute
		ctx, stop := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer stop()
		answer, err := f.begin(ctx, Request{Tx: tx, Since: time.Now()})
		require.NoError(t, err)
		f.Backend.(*choosy).held.Delete(tx.Key())
		f.Backend.(*choosy).refusals[string(tx)] = unfunded
		go f.Run(ctx)
		_, err = answer()
		require.ErrorIs(t, err, errDropped)
	})
}

func TestWhatTheBackendHoldsGetsNoCodeZeroOnceItHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, tx := newTwoSets(t, true), expiring(t, 0)
		require.NoError(t, s.old.Backend.Admit(t.Context(), Offer{Tx: tx}))
		answer, _ := s.old.begin(t.Context(), Request{Tx: tx, Since: time.Now()})
		_, err := answer()
		require.ErrorIs(t, err, errDropped)
	})
}

func TestANodeThatReadsNoMoreDeniesNothingThatItHasKept(t *testing.T) {
	f := afterBlock(t, nil)
	f.calls = fair.NewPool(0)
	taken(f, configured, owed, "in custody")
	require.NoError(t, f.Backend.Admit(t.Context(), Offer{Tx: []byte("held")}))
	f.Blocks.heights.Put(cmttypes.Tx("ran").Key(), 1)
	f.StopTaking()
	for _, tx := range []string{"in custody", "held", "ran", "new"} {
		answer, _ := f.begin(t.Context(), Request{Tx: []byte(tx)})
		_, stopping := answer()
		_, crowded := f.ServeGRPC(t.Context(), &txtypes.BroadcastTxRequest{TxBytes: []byte(tx), Mode: txtypes.BroadcastMode_BROADCAST_MODE_SYNC})
		for _, err := range []error{stopping, crowded} {
			require.ErrorContains(t, err, "catching up")
			require.Equal(t, tx == "new", strings.Contains(err.Error(), "has not kept"), "%s: %v", tx, err)
		}
	}
}
