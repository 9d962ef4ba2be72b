package mempool

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/rpc"
)

// fullUntil turns everything away at once, until some time.
type fullUntil struct {
	Backend
	until  time.Time
	offers int
}

func (f *fullUntil) Admit(ctx context.Context, offer Offer) error {
	if f.offers++; time.Now().Before(f.until) {
		return ErrFull
	}
	return f.Backend.Admit(ctx, offer)
}

func TestOnlyAnAddressThatHasHadItsRationOfRefusalsIsKeptWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, flood, other := afterBlock(t, nil), fair.ClientAt("192.0.2.1:1"), fair.ClientAt("192.0.2.2:1")
		backend := &fullUntil{Backend: f.Backend, until: time.Now().Add(time.Hour)}
		f.Backend = backend
		send := func(from fair.Client, batch int, patient bool, want error) time.Duration {
			r := Request{Tx: cmttypes.Tx("a"), From: from, Since: time.Now(), Patient: patient, Rest: slices.Repeat(cmttypes.Txs{nil}, batch-1)}
			_, refusal := f.begin(t.Context(), r)
			require.Equal(t, want, refusal)
			return time.Since(r.Since)
		}
		for range 50 {
			require.Zero(t, send(flood, 100, true, ErrFull))
		}
		var took time.Duration
		for range 100 {
			took += send(flood, 100, true, ErrFull)
		}
		require.InDelta(t, 10*time.Second, took, float64(reofferEvery))

		send(flood, 100_000, true, ErrFull)
		require.Zero(t, send(other, 100, true, ErrFull))
		require.Zero(t, send(flood, 100, false, ErrFull), "what may not wait")
		backend.offers = 0
		require.InDelta(t, f.Wait-LongestWait, send(flood, 100, true, ErrFull), float64(reofferEvery))
		require.Less(t, backend.offers, int(f.Wait/reofferEvery))
		backend.until = time.Now().Add(time.Second)
		require.Equal(t, time.Second, send(flood, 100, true, nil), "it is still in line")
	})
}

// Or else the front of the queue would be refused as soon as it had to wait, and all behind it would wait for its return.
func TestTheRestOfABatchThatWasKeptWaitingMayWaitToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, opens := afterBlock(t, nil), time.Now().Add(2*LongestWait)
		admitted := &ranking{Backend: f.Backend}
		f.Backend, f.Waiters = &fullUntil{Backend: admitted, until: opens}, rpc.NewWaiters(100)
		f.refusals.take(fair.Client{}, 100_000)
		f.beginCalls(t.Context(), []Request{{Tx: cmttypes.Tx("a")}, {Tx: cmttypes.Tx("b")}})
		require.Equal(t, []time.Time{opens, opens}, admitted.ranks)
	})
}

// oneAccount takes transactions in the order of their only byte.
type oneAccount struct {
	Backend
	next atomic.Int64
}

func (a *oneAccount) Admit(_ context.Context, offer Offer) error {
	for offer.Place.Rank = cmp.Or(offer.Place.Rank, a.firstSent(offer.Tx)); !a.next.CompareAndSwap(int64(offer.Tx[0]), int64(offer.Tx[0])+1); {
		if time.Sleep(time.Millisecond); time.Since(offer.Since) >= LongestWait {
			return ErrAhead
		}
	}
	return nil
}

// firstSent is ten a second, on synctest's clock.
func (*oneAccount) firstSent(tx cmttypes.Tx) time.Time {
	return time.Date(2000, 1, 1, 0, 1, 0, int(tx[0])*1e8, time.UTC)
}

func TestABusyAccountThatHasFallenBehindCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := afterBlock(t, nil)
		account := &oneAccount{Backend: f.Backend}
		f.Backend = account
		var wallet sync.WaitGroup
		for i := range byte(200) {
			wallet.Go(func() {
				tx := cmttypes.Tx{i}
				if time.Sleep(time.Until(account.firstSent(tx))); i == 0 {
					time.Sleep(LongestWait + time.Second)
				}
				for ; ; time.Sleep(time.Second / 2) {
					if _, refusal := f.begin(t.Context(), Request{Tx: tx, Since: time.Now(), Patient: true}); refusal == nil {
						return
					}
				}
			})
		}
		wallet.Wait()
		require.Zero(t, time.Since(account.firstSent(cmttypes.Tx{199})), "the wait of the last")
	})
}

// neverInTurn is a backend whose line for checks does not move.
type neverInTurn struct{ Backend }

func (neverInTurn) Admit(ctx context.Context, _ Offer) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestABroadcastThatWaitsForItsCheckIsAnsweredWithinAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, began := afterBlock(t, nil), time.Now()
		f.Backend = neverInTurn{f.Backend}
		client, hangUp := context.WithTimeout(t.Context(), time.Hour)
		defer hangUp()
		answer, _ := f.begin(client, Request{Tx: larkspurtest.Payment(t, people, 1, 0, 0), Since: began, Patient: true})
		_, err := answer()
		require.LessOrEqual(t, time.Since(began), time.Minute)
		require.ErrorIs(t, err, ErrFull)
	})
}
