package node

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/fair"
)

func TestACrowdOfStrangersHasOnePlaceInTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const check, crowd = time.Millisecond, 50
		l := newAdmissionQueue()
		for i := range crowd {
			go l.stranger(t.Context(), fair.ClientAt(fmt.Sprintf("10.0.0.%d:1", i)), func() bool { time.Sleep(check); return true })
		}
		synctest.Wait()
		for _, takeTurn := range []func(){func() { l.peer()() }, func() { l.run(1).turn()(true) }, func() { l.query()() }} {
			came := time.Now()
			takeTurn()
			require.LessOrEqual(t, time.Since(came), check)
		}
		time.Sleep(crowd * check)
	})
}

func TestStrangersWasteAQuarterOfTheLinesTimeAtMost(t *testing.T) {
	for admitted, lasts := range map[bool]time.Duration{true: 10 * time.Millisecond, false: 40 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			l, began := newAdmissionQueue(), time.Now()
			for range 10 {
				l.stranger(t.Context(), fair.Client{}, func() bool { time.Sleep(time.Millisecond); return admitted })
			}
			require.Equal(t, lasts, time.Since(began))
		})
	}
}

func TestAPeerIsHeardWhileItsTransactionsWaitUntilItHasSentTooMuch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = inboxBytes/4 - itemBytes
		var checked []byte
		locked := make(chan struct{})
		in := newInbox(func(h heard) { <-locked; checked = append(checked, h.tx[0]) })
		for i := range byte(4) {
			in.add(heard{tx: bytes.Repeat([]byte{i}, size)}) // it would be a deadlock if this waited
		}
		added := false
		go func() { in.add(heard{tx: []byte{4}}); added = true }()
		synctest.Wait()
		require.False(t, added)
		close(locked)
		synctest.Wait()
		require.Equal(t, []byte{0, 1, 2, 3, 4}, checked)
	})
}

func TestAQueryDoesNotWaitForACrowdOfWallets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const check = time.Millisecond
		l := newAdmissionQueue()
		var wallets sync.WaitGroup
		for range 1000 {
			wallets.Go(func() {
				defer l.run(1).turn()(true)
				time.Sleep(check)
			})
		}
		synctest.Wait()
		began := time.Now()
		l.query()()
		waited := time.Since(began)
		wallets.Wait()
		require.LessOrEqual(t, waited, check)
	})
}
