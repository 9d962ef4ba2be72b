package mempool

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// offerBySocket offers each transaction once the last has been let in or refused, or has stepped aside.
func (f *Front) offerBySocket(ctx context.Context, txs []string) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, tx := range txs {
		aside, stepAside := context.WithCancel(ctx)
		calls.Go(func() {
			defer stepAside()
			r := Request{Tx: cmttypes.Tx(tx), Since: time.Now(), Patient: true}
			b := &broadcast{Front: f, Request: r, passage: &passage{txs: cmttypes.Txs{r.Tx}}, stepAside: stepAside}
			b.begin(ctx, nil)
		})
		<-aside.Done()
	}
}

func TestASocketHasOnePlaceInTheLineForRoomAndKeepsItsOrder(t *testing.T) {
	for _, anyOrder := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, s := frontOfSized(t, 0, 0)
			f.AnyOrder = anyOrder
			var sent []string
			for i := range 10 {
				sent = append(sent, fmt.Sprint(i))
			}
			sent = append(sent, aVote())
			var socket sync.WaitGroup
			socket.Go(func() { f.offerBySocket(t.Context(), sent) })
			time.Sleep(time.Second)
			places := f.roomLine.Len()
			s.room.Store(20)
			socket.Wait()
			require.Equal(t, 1, places)
			require.Equal(t, sent, s.taken)
		})
	}
}
