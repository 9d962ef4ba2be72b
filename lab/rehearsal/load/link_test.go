package load

import (
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/audit/record"
)

func TestIBCV2TakesHalfOfALinksTransfersAndChangesNothingElse(t *testing.T) {
	cfg := example()
	without := ordersWithin(cfg, 100*time.Second)
	cfg.Links[0].Client = "07-tendermint-1"
	orders := ordersWithin(cfg, 100*time.Second)

	itsTransfer := func(o order) bool { return o.kind == record.Transfer && o.link == 0 }
	require.InEpsilon(t, share(orders, itsTransfer)/2, share(orders, func(o order) bool { return o.v2 }), 0.05)
	for i, o := range orders {
		require.True(t, !o.v2 || itsTransfer(o))
		o.v2 = false
		require.True(t, o == without[i])
	}
}

func TestADeadlineOfIBCV2IsInSecondsAndWithinADay(t *testing.T) {
	deadline := func(timeout time.Duration) uint64 {
		return Transfer(ibcclient.ChannelEnd{ID: "07-tendermint-1"}, sdk.Coin{}, "", "", time.Unix(1000, 0), timeout).(*transfertypes.MsgTransfer).TimeoutTimestamp
	}
	require.EqualValues(t, 1002, deadline(2*time.Second))
	require.EqualValues(t, 1003, deadline(2*time.Second+time.Millisecond))
	require.Less(t, deadline(14*24*time.Hour), uint64(1000+24*60*60))
}
