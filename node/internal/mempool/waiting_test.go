package mempool

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/tip"
)

func runUnvouched(f *Front, tx cmttypes.Tx) {
	f.Tip.Executing(2)
	f.Blocks.mu.Lock()
	f.Blocks.heights.Put(tx.Key(), 2)
	f.Blocks.mu.Unlock()
	f.Tip.Commit(tip.Block{Height: 2, Committed: time.Now()})
}

func TestAPostponedBroadcastIsWokenOnceAndOnlyByNewsOfIt(t *testing.T) {
	tx := cmttypes.Tx("a")
	run := func(f *Front) { runUnvouched(f, tx) }
	for news, befall := range map[string]func(f *Front, hangUp func()){
		"vouched":               func(f *Front, _ func()) { run(f); time.Sleep(4 * idleRound); f.Tip.Vouch(2) },
		"unvouched":             func(f *Front, _ func()) { run(f); time.Sleep(f.Wait - 11*time.Second) },
		"unvouched and hung up": func(f *Front, hangUp func()) { run(f); hangUp() },
		"dropped":               func(f *Front, _ func()) { f.Backend.(*choosy).held.Clear() },
		"hung up":               func(_ *Front, hangUp func()) { hangUp() },
		"stopped":               func(f *Front, _ func()) { f.part() },
		"late":                  func(f *Front, _ func()) { time.Sleep(f.Wait - 11*time.Second) },
	} {
		synctest.Test(t, func(t *testing.T) {
			f, woken := newFront(t, t.TempDir()), make(chan bool, 2)
			runInBubble(t, f)
			synctest.Wait()
			request, hangUp := context.WithCancel(t.Context())
			defer hangUp()
			ctx, _, cancel := f.receive(request)
			defer cancel()
			require.True(t, f.beginCalls(ctx, []Request{{Tx: tx}})[0].postpone(ctx, func(ran bool) { woken <- ran }))
			time.Sleep(10*time.Second + time.Millisecond)
			require.Empty(t, woken, news)

			befall(f, hangUp)
			time.Sleep(2 * idleRound)
			require.Len(t, woken, 1, news)
			require.Equal(t, news == "vouched", <-woken, news)
		})
	}
}

func TestABroadcastThatHasItsAnswerIsNotPostponed(t *testing.T) {
	f := newFront(t, t.TempDir())
	f.Blocks.heights.Put(cmttypes.Tx("ran").Key(), 1)
	for _, r := range []Request{{Tx: []byte("ran")}, {Tx: []byte("unfunded")}, {Tx: []byte("a"), Mode: Hasty}} {
		require.False(t, f.beginCalls(t.Context(), []Request{r})[0].postpone(t.Context(), nil), "%s", r.Tx)
	}
}

func TestAWaitThatIsCutShortBeforeItsBlockIsVouchedForEndsInCodeZero(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, tx := newFront(t, t.TempDir()), cmttypes.Tx("a")
		runInBubble(t, f)
		synctest.Wait()
		ctx, _, end := f.receive(t.Context())
		defer end()
		b := &f.beginCalls(ctx, []Request{{Tx: tx}})[0]
		time.AfterFunc(time.Second, func() { runUnvouched(f, tx) })
		time.AfterFunc(5*time.Second, f.part)
		answer, err := b.answer(ctx)
		require.NoError(t, err)
		require.True(t, answer.Check.IsOK())
	})
}
