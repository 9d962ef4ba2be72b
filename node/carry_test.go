package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"cosmossdk.io/log"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/mempool"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/failures"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/node/internal/txindex"
)

// restarted is a process that has just started at some height, with these blocks.
func restarted(path string, size int, height int64, blocks map[int64]cmttypes.Txs) *crowded {
	c := newCrowded(size)
	c.host.LastBlock = func() tip.Block { return tip.Block{Height: height} }
	c.carrier = carrier{path: path, log: log.NewNopLogger(), block: func(height int64) *cmttypes.Block {
		if txs, held := blocks[height]; held {
			return &cmttypes.Block{Data: cmttypes.Data{Txs: txs}}
		}
		return nil
	}}
	c.carrier.claimsOf = claimsByLetters
	return c
}

// packed returns the file of a process that accepted these at height 5.
func packed(t *testing.T, stopped bool, txs ...string) (path string) {
	path = filepath.Join(t.TempDir(), "carried")
	c := restarted(path, 100, 5, nil)
	c.unpack(t.Context())
	require.Equal(t, txs, c.request(txs...))
	c.Lock() // as a commit does that has met damage
	c.pack(stopped)
	c.Unlock()
	require.Empty(t, c.request("too late"))
	return path
}

func (c *crowded) holding() (txs []string) {
	for _, tx := range c.ReapMaxTxs(-1) {
		txs = append(txs, string(tx))
	}
	return txs
}

func TestTheMempoolIsCarriedOverTwoRestartsButForWhatBlocksHaveHad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := packed(t, false, "first", "failed", "second")
		behind := restarted(path, 100, 5, nil)
		behind.host.AdmitTx = func() error { return ErrCatchingUp }
		ctx, end := context.WithTimeout(t.Context(), time.Minute)
		defer end()
		behind.unpack(ctx)
		require.Empty(t, behind.holding())
		behind.pack(true)

		c := restarted(path, 100, 7, map[int64]cmttypes.Txs{5: nil, 6: {[]byte("failed")}, 7: nil})
		require.ErrorIs(t, c.CheckTx([]byte("third"), nil, mempool.TxInfo{}), ErrCatchingUp)
		require.False(t, c.Drained(true))
		c.unpack(t.Context())
		c.request("third")
		require.Equal(t, []string{"first", "second", "third"}, c.holding())
		require.NoFileExists(t, path)
	})
}

// The first empties the account, and so another node may have refused the second, before a top-up.
func TestWhatAStoppedNodeHeldIsDroppedOnceTheChainHasTakenAnythingElse(t *testing.T) {
	for last, offered := range map[string][]string{"third": {"second"}, "a top-up": nil} {
		blocks := map[int64]cmttypes.Txs{5: {[]byte("before the stop")}, 6: {[]byte("first")}, 7: {[]byte(last)}}
		c := restarted(packed(t, true, "first", "second", "third"), 100, 7, blocks)
		c.unpack(t.Context())
		require.Equal(t, offered, c.holding())
	}
}

// Another node, which lacks the first, gives the second a code for its sequence, with no block to show for it.
func TestAStoppedNodeBringsBackNothingThatCountsOnAnother(t *testing.T) {
	held := []string{"a:1", "a:2", "b:1", "ca:1", "c:2", "d:1"}
	for stopped, offered := range map[bool][]string{false: held, true: {"a:1", "b:1", "d:1"}} {
		c := restarted(packed(t, stopped, held...), 100, 7, map[int64]cmttypes.Txs{5: nil, 6: nil, 7: nil})
		c.unpack(t.Context())
		require.Equal(t, offered, c.holding())
	}
}

func TestWhatWasCarriedOverWaitsForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := restarted(packed(t, false, "first", "second"), 1, 5, map[int64]cmttypes.Txs{5: nil})
		c.clients.Go(func() { c.unpack(t.Context()) })
		time.Sleep(time.Second)
		require.NoError(t, c.RemoveTxByKey(cmttypes.Tx("first").Key()))
		c.clients.Wait()
		require.Equal(t, []string{"second"}, c.holding())
	})
}

func TestANodeThatSkippedBlocksAsksItsServersWhatTheyHad(t *testing.T) {
	failed := cmttypes.Tx("failed")
	names := func(call []byte, tx string) bool {
		hash, _ := cmtjson.Marshal(cmttypes.Tx(tx).Hash())
		return bytes.Contains(call, hash)
	}
	var asked atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		call, _ := io.ReadAll(r.Body)
		var request rpctypes.RPCRequest
		_ = json.Unmarshal(call, &request)
		answer := rpctypes.RPCInternalError(request.ID, errors.New("not found"))
		switch {
		case names(call, "perhaps a repeat"):
			answer = rpctypes.RPCInternalError(request.ID, errPerhapsARepeat(nil, 6, 3))
		case names(call, "sent again since"):
			answer = rpctypes.RPCInternalError(request.ID, errPerhapsARepeat(nil, 4, 3))
		case names(call, "surely waiting") && !asked.Swap(true):
			answer = rpctypes.RPCInternalError(request.ID, ErrCatchingUp)
		case names(call, "surely waiting"):
			answer = rpctypes.RPCInternalError(request.ID, errors.New("not found up to height 7"))
		case names(call, "failed"):
			answer = rpctypes.NewRPCSuccessResponse(request.ID, &coretypes.ResultTx{Hash: failed.Hash(), Height: 6, Tx: failed})
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	defer server.Close()
	for stopped, offered := range map[bool][]string{false: {"waiting", "sent again since", "surely waiting"}, true: nil} {
		asked.Store(false)
		c := restarted(packed(t, stopped, "waiting", "failed", "perhaps a repeat", "sent again since", "surely waiting"), 100, 7, map[int64]cmttypes.Txs{5: nil, 7: nil})
		c.carrier.ask = failures.Servers{Addresses: []string{server.URL}, MayHaveRun: func([]byte) bool { return true }}.Ask
		c.unpack(t.Context())
		require.Equal(t, offered, c.holding())
	}
}

// That block came before the stop, so whatever else it had is no news. But it may have failed these.
func TestAStoppedNodeThatLacksOnlyItsLastBlockOffersWhatIsKnownToHaveWaited(t *testing.T) {
	for stopped, offered := range map[bool][]string{false: {"waiting", "unknown"}, true: {"waiting"}} {
		c := restarted(packed(t, stopped, "waiting", "failed", "unknown"), 100, 7, map[int64]cmttypes.Txs{6: nil, 7: nil})
		c.carrier.ask = func(_ context.Context, _ cmttypes.Txs, skipped txindex.Span) map[cmttypes.TxKey]failures.Fate {
			require.Equal(t, txindex.Span{First: 5, Last: 5}, skipped)
			return map[cmttypes.TxKey]failures.Fate{
				cmttypes.Tx("waiting").Key(): failures.LeftWaiting, cmttypes.Tx("failed").Key(): failures.Included, cmttypes.Tx("unknown").Key(): failures.Unknown,
			}
		}
		c.unpack(t.Context())
		require.Equal(t, offered, c.holding())
	}
}
