package pool

import (
	"errors"
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
)

func TestAWaitingDeliveryIsEvictedOnceItsPacketExpires(t *testing.T) {
	ctx := t.Context()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, err := p.Link.OpenTransfer(ctx)
	require.NoError(t, err)
	sender := p.A.NewAccount()
	sent, err := sender.Submit(ctx, ibcclienttest.Transfer(channel.A, sender.Address(), sender.Address(), 0))
	require.NoError(t, err)
	packet := sentPacket(t, sent)

	key := ibcclienttest.Key(0)
	signer := sdk.AccAddress(key.PubKey().Address()).String()
	at, updates, err := p.Link.ToB().Anchor(ctx, sent.Height+1)
	require.NoError(t, err)
	_, err = p.Link.ToB().To.Sender.Submit(ctx, updates...)
	require.NoError(t, err)
	proven, err := p.A.Prove(ctx, at, "ibc", host.PacketCommitmentKey(channel.A.Port, channel.A.ID, packet.Sequence))
	require.NoError(t, err)
	delivery := channeltypes.NewMsgRecvPacket(packet, proven.Proof, proven.Height, signer)
	tx, err := ibcclient.Tx{ChainID: p.B.ID(), Gas: 1_000_000, Msgs: []sdk.Msg{delivery}}.Sign(key)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		header, err := p.B.Latest(ctx)
		return err == nil && uint64(header.Time.UnixNano()) > packet.TimeoutTimestamp
	}, ibcclienttest.Patience, 50*time.Millisecond)

	pool := New(p.B.App.BaseApp, p.B.App.AppCodec(), testLimits)
	deadline := time.Unix(0, int64(packet.TimeoutTimestamp))
	var stock *abci.ResponseCheckTx
	var held []int
	var inTime, late error
	p.B.AtEndBlock(func(sdk.Context) { // which keeps the node's own calls out
		commit := func(blockTime time.Time) {
			err = errors.Join(err, pool.Committed(p.B.App.LastBlockHeight(), blockTime, nil, nil))
			pool.tend()
			held = append(held, len(pool.Txs()))
		}
		commit(deadline.Add(-2 * time.Second))
		inTime = pool.admitAtOnce(tx, fromClient)
		commit(deadline.Add(-time.Second))
		commit(deadline)
		late = pool.admitAtOnce(tx, fromClient)
		stock, _ = p.B.App.CheckTx(&abci.RequestCheckTx{Tx: tx, Type: abci.CheckTxType_Recheck})
	})
	require.NoError(t, errors.Join(err, inTime))
	require.Equal(t, []int{0, 1, 0}, held)
	require.ErrorIs(t, late, channeltypes.ErrTimeoutElapsed)
	require.Empty(t, stock.Log, "ibc-go has mended this, and view.deliversLate can go")
}

func sentPacket(t *testing.T, receipt *ibcclient.Receipt) channeltypes.Packet {
	i := slices.IndexFunc(receipt.Events, func(e abci.Event) bool { return e.Type == channeltypes.EventTypeSendPacket })
	require.NotEqual(t, -1, i)
	event, err := ibcclient.ParsePacketEvent(receipt.Events[i])
	require.NoError(t, err)
	return event.Packet
}

func TestADeliveryIsCheckedInFullAgainOnlyFromItsPacketsLastHeight(t *testing.T) {
	var rechecks []bool
	c := newSerialChain(t, true, func(_ *larkspur.App, ctx sdk.Context, _ sdk.Tx, _ func(sdk.Context) (sdk.Context, error)) (sdk.Context, error) {
		rechecks = append(rechecks, ctx.IsReCheckTx())
		return ctx, nil
	})
	timeout := clienttypes.NewHeight(clienttypes.ParseChainID(larkspurtest.ChainID), uint64(c.app.LastBlockHeight())+2)
	packet := channeltypes.NewPacket([]byte("data"), 1, "transfer", "channel-1", "transfer", "channel-0", timeout, 0)
	c.submit(larkspurtest.Tx(t, people, 1, 0, channeltypes.NewMsgRecvPacket(packet, []byte("proof"), timeout, people.Address(1).String())))
	c.commit()
	c.commit()
	require.Equal(t, []bool{false, true, false}, rechecks)
}
