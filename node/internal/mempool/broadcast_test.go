package mempool

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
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
		go f.Run(ctx)
		answer, err := f.begin(ctx, Request{Tx: tx, Since: time.Now()})
		require.NoError(t, err)
		f.Backend.(*choosy).held.Delete(tx.Key())
		f.noteOffer(entryOf(f, string(tx)), unfunded)
		_, err = answer()
		require.ErrorIs(t, err, errDropped)
	})
}
