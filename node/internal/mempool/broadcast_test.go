package mempool

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/x/authz"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/node/internal/fair"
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
		f.Backend = backend
		var batch []Request
		for _, tx := range []string{"a", "no room", "unfunded", "b", "c"} {
			batch = append(batch, Request{Tx: cmttypes.Tx(tx)})
		}
		f.beginCalls(t.Context(), batch)
		refused := began.Add(3 * time.Second)
		require.Equal(t, []time.Time{began, began, began, refused, refused}, backend.ranks)
	})
}

func TestWhatABlockMakesInvalidWhileItsClientWaitsGetsNoCode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, tx := afterBlock(t, nil), cmttypes.Tx(larkspurtest.Payment(t, people, 1, 2, 0))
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
		f, tx := afterBlock(t, nil), expiring(t, 0)
		require.NoError(t, f.Backend.Admit(t.Context(), Offer{Tx: tx}))
		answer, _ := f.begin(t.Context(), Request{Tx: tx, Since: time.Now()})
		_, err := answer()
		require.ErrorIs(t, err, errDropped)
	})
}

func TestANodeThatReadsNoMoreDeniesNothingThatItHasKept(t *testing.T) {
	f := afterBlock(t, nil)
	f.calls = fair.NewPool(0)
	require.NoError(t, f.Backend.Admit(t.Context(), Offer{Tx: []byte("held")}))
	f.Blocks.heights.Put(cmttypes.Tx("ran").Key(), 1)
	f.StopTaking()
	for _, tx := range []string{"held", "ran", "new"} {
		answer, _ := f.begin(t.Context(), Request{Tx: []byte(tx)})
		_, stopping := answer()
		_, crowded := f.ServeGRPC(t.Context(), &txtypes.BroadcastTxRequest{TxBytes: []byte(tx), Mode: txtypes.BroadcastMode_BROADCAST_MODE_SYNC})
		for _, err := range []error{stopping, crowded} {
			require.ErrorContains(t, err, "catching up")
			require.Equal(t, tx == "new", strings.Contains(err.Error(), "has not kept"), "%s: %v", tx, err)
		}
	}
}

func txOf(t *testing.T, msgs ...sdk.Msg) cmttypes.Tx {
	var body txtypes.TxBody
	for _, msg := range msgs {
		packed, err := codectypes.NewAnyWithValue(msg)
		require.NoError(t, err)
		body.Messages = append(body.Messages, packed)
	}
	text, err := body.Marshal()
	require.NoError(t, err)
	tx, err := (&txtypes.TxRaw{BodyBytes: text}).Marshal()
	require.NoError(t, err)
	return tx
}

func TestOnlyWhatAnyRelayerCanBuildAgainGetsCodeZeroBeforeItsBlock(t *testing.T) {
	update := new(clienttypes.MsgUpdateClient)
	relay := txOf(t, update, new(channeltypes.MsgRecvPacket), new(channeltypes.MsgAcknowledgement), new(channeltypes.MsgTimeout), new(channeltypes.MsgTimeoutOnClose),
		new(channelv2.MsgRecvPacket), new(channelv2.MsgAcknowledgement), new(channelv2.MsgTimeout))
	others := map[string]cmttypes.Tx{
		"a payment":                   larkspurtest.Payment(t, people, 1, 2, 0),
		"no message":                  txOf(t),
		"a transfer after an update":  txOf(t, update, new(transfertypes.MsgTransfer)),
		"a packet of version 2":       txOf(t, new(channelv2.MsgSendPacket), update),
		"a memo that names an update": txOf(t, &transfertypes.MsgTransfer{Memo: sdk.MsgTypeURL(update)}),
		"a wrapped update":            txOf(t, new(authz.NewMsgExec(people.Address(1), []sdk.Msg{update}))),
		"a handshake":                 txOf(t, update, new(channeltypes.MsgChannelOpenInit)),
		"a new client":                txOf(t, new(clienttypes.MsgCreateClient)),
		"a body that overrules":       slices.Concat(relay, txOf(t, new(transfertypes.MsgTransfer))),
	}
	synctest.Test(t, func(t *testing.T) {
		f := afterBlock(t, nil)
		runInBubble(t, f)
		send := func(tx cmttypes.Tx, mode Mode) error {
			answer, _ := f.begin(t.Context(), Request{Tx: tx, Mode: mode, Since: time.Now()})
			_, err := answer()
			return err
		}
		for _, mode := range []Mode{Sync, Async} {
			require.NoError(t, send(relay, mode))
			for name, tx := range others {
				require.ErrorIs(t, send(tx, mode), errNoBlock, name)
			}
		}
		require.ErrorIs(t, send(relay, Commit), errNoCommit)
		f.AnswersAtCheck = true
		require.NoError(t, send(others["a payment"], Sync))
	})
}

func TestWhatTheBackendDropsIsOfferedAgainWhileItsClientWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, tx := afterBlock(t, nil), cmttypes.Tx(larkspurtest.Payment(t, people, 1, 2, 0))
		answer, err := f.begin(t.Context(), Request{Tx: tx, Since: time.Now()})
		require.NoError(t, err)
		f.Backend.(*choosy).held.Delete(tx.Key())
		runInBubble(t, f)
		_, err = answer()
		require.ErrorIs(t, err, errNoBlock)
		require.True(t, f.Backend.Holds(tx.Key()))
	})
}
