package screen

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/fair"
)

func TestStrangersUnfinishedMessagesHaveATotal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largest = 76 << 20
		room, dropped := fair.NewPool(unfinishedBytes), map[int]bool{}
		stranger := func(i int) (*holding, func()) {
			open, leave := context.WithCancel(t.Context())
			return newHolding(open, room, fair.ClientAt(fmt.Sprintf("10.0.0.%d:1", i)), func() { dropped[i] = true }), leave
		}
		var leavers []func()
		for i := range 40 {
			h, leave := stranger(i)
			h.resize(largest)
			leavers = append(leavers, leave)
		}
		require.Len(t, dropped, 40-unfinishedBytes/largest)

		time.Sleep(time.Minute)
		honest, _ := stranger(100)
		honest.resize(largest)
		require.False(t, dropped[100], "those who have stopped in the middle go first")
		honest.resize(0)
		for _, leave := range leavers {
			leave()
		}
		synctest.Wait()
		require.NotNil(t, room.Take(fair.Client{}, unfinishedBytes, nil), "all the room is free again")
	})
}
