package relay

import (
	"testing"
	"testing/synctest"
	"time"

	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/require"
)

func TestALongBacklogIsReadOnlyNowAndThen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, reads := newBacklogCache(2), 0
		get := func() backlog {
			b, err := cache.get(lane{}, func() (backlog, error) {
				reads++
				time.Sleep(time.Second)
				return backlog{inbound: []uint64{1, 2}, received: []uint64{1, 2}, unreceived: []uint64{3}}, nil
			})
			require.NoError(t, err)
			return b
		}
		done := func(kind errandKind, sequence uint64) errand {
			return errand{kind: kind, event: PacketEvent{Packet: channeltypes.Packet{Sequence: sequence}}}
		}

		get()
		cache.settle([]errand{done(receive, 2), done(acknowledge, 1)})
		require.Equal(t, backlog{inbound: []uint64{1}, received: []uint64{2}, unreceived: []uint64{3}}, get())
		require.Equal(t, 1, reads)

		for i, reason := range []func(){
			func() { cache.settle([]errand{done(timeOut, 3)}) }, // what is left is short
			func() { cache.settle(nil) },
			func() { time.Sleep(workPerRead * time.Second) },
		} {
			reason()
			get()
			get()
			require.Equal(t, 2+i, reads)
		}
	})
}
