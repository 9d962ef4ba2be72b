package node

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	"github.com/cosmos/cosmos-sdk/client"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/txindex"
)

// onlyTx is an index whose one transaction has every event.
type onlyTx struct {
	txindex.Index
	tx []byte
}

func (x onlyTx) Txs(context.Context, *query.Query) ([]*abci.TxResult, error) {
	return []*abci.TxResult{{Tx: x.tx}}, nil
}

func vetter(indexed []byte) *follower {
	h := &home.Home{Comet: cmtconfig.DefaultConfig(), ClientCtx: client.Context{TxConfig: larkspur.Encoding().TxConfig}}
	return &follower{Home: h, index: onlyTx{tx: indexed}}
}

func TestAnUnorderedTransactionIsTheRivalOnlyOfItsCopies(t *testing.T) {
	people := population.New(1, 10, 0)
	first := larkspurtest.Payment(t, people, 1, 2, 0)
	unordered := func(memo string) []byte {
		return larkspurtest.Edited(t, people, 1, first, func(body *txtypes.TxBody, _ *txtypes.AuthInfo) { body.Unordered, body.Memo = true, memo })
	}
	f := vetter(append([]byte{0x0a, 0}, unordered("copied")...))
	hasRival := func(tx []byte) bool {
		claims, signed := claimsOf(f.Home, tx)
		require.True(t, signed)
		rival, err := f.rivalOf(tx, claims)
		require.NoError(t, err)
		return rival != nil
	}
	require.False(t, hasRival(first), "it has not used sequence 0")
	require.False(t, hasRival(unordered("another")))
	require.True(t, hasRival(unordered("copied")))
}

func TestOnlyAFewRefusalsAreLookedIntoAtOnce(t *testing.T) {
	f, junk, verdict := vetter(nil), []byte("junk"), &abci.ResponseCheckTx{Code: 2}
	f.Comet.TxIndex.Indexer = "null"
	require.NoError(t, f.vetCode(fair.Client{}, junk, verdict))
	for range vettedAtOnce {
		end, err := vetting.Await(t.Context(), fair.Client{})
		require.NoError(t, err)
		t.Cleanup(end)
	}
	require.ErrorIs(t, f.vetCode(fair.Client{}, junk, verdict), ErrCatchingUp)
}

func TestOneAddressCannotKeepAnothersRefusalFromBeingLookedInto(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, stranger := vetter(nil), fair.ClientAt("192.0.2.1:1")
		f.Comet.TxIndex.Indexer = "null"
		var flood sync.WaitGroup
		defer flood.Wait()
		for range 100 * vettedAtOnce {
			flood.Go(func() {
				end, _ := vetting.Await(t.Context(), stranger)
				time.Sleep(vettingPatience / 10)
				end()
			})
		}
		synctest.Wait()
		require.NoError(t, f.vetCode(fair.ClientAt("192.0.2.2:1"), []byte("junk"), &abci.ResponseCheckTx{Code: 2}))
	})
}
