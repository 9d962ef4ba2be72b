package txindex

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func (x *Log) allTxs(ctx context.Context, q *query.Query) ([]*abci.TxResult, error) {
	return HeldTxs(ctx, x, q)
}

func (x *Log) allBlocks(ctx context.Context, q *query.Query) ([]int64, error) {
	return held(ctx, x, PlanOf(q, cmttypes.BlockHeightKey), x.Blocks)
}

func ofTxs(text string) Plan { return PlanOf(query.MustCompile(text), cmttypes.TxHeightKey) }

func requirePages[T any](t *testing.T, p Plan, search func(context.Context, Plan, Paging) (Found[T], error), order func(T) int64) {
	t.Helper()
	whole, err := search(t.Context(), p, Paging{Size: math.MaxInt})
	require.NoError(t, err)
	require.Greater(t, whole.Total, 20)
	for i := range whole.Total - 1 {
		require.Less(t, order(whole.Page[i]), order(whole.Page[i+1]))
	}
	for _, newestFirst := range []bool{false, true} {
		want := ordered(whole.Page, newestFirst)
		for skip := 0; skip < whole.Total; skip += 7 {
			got, err := search(t.Context(), p, Paging{skip, 7, newestFirst})
			require.NoError(t, err)
			require.Equal(t, want[skip:min(skip+7, whole.Total)], got.Page, p.Query)
			require.Equal(t, whole.Total, got.Total)
		}
	}
}

func TestPagesInEitherOrderMakeUpTheWholeAnswer(t *testing.T) {
	byPlace := func(tx *abci.TxResult) int64 { return tx.Height<<16 + int64(tx.Index) }
	h := newHistory(40)
	x := h.grow(t, h.open(t, dbm.NewMemDB(), 0), 75)
	for _, text := range []string{"tx.height>3", "send_packet.channel='a'", "transfer.sender EXISTS AND tx.height>5 AND tx.height<70"} {
		requirePages(t, ofTxs(text), x.Txs, byPlace)
	}

	c := newChain(50)
	c.indexAsCometBFT(t, 1, 30, 0)
	x = c.run(t, c.open(t))
	requirePages(t, PlanOf(fromAlice, cmttypes.TxHeightKey), x.Txs, byPlace)
	requirePages(t, PlanOf(fromAlice, cmttypes.BlockHeightKey), x.Blocks, func(height int64) int64 { return height })
}

// watchedDB calls onRead, if that is set, before each read.
type watchedDB struct {
	dbm.DB
	onRead func()
}

func (db *watchedDB) Get(key []byte) ([]byte, error) {
	if db.onRead != nil {
		db.onRead()
	}
	return db.DB.Get(key)
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestASearchHoldsOnlyItsPageAndEndsWithItsClient(t *testing.T) {
	const blocks, txBytes = 300, 100 << 10
	h, db := newHistory(0), &watchedDB{DB: dbm.NewMemDB()}
	h.execute = func(height int64) (cmttypes.Txs, *abci.ResponseFinalizeBlock) {
		return cmttypes.Txs{fmt.Append(nil, height, strings.Repeat(".", txBytes))},
			&abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{{Events: []abci.Event{event("message", "action", "send")}}}}
	}
	x := h.grow(t, h.open(t, db, 0), blocks)
	for _, text := range []string{"message.action='send'", "tx.height>0"} {
		before, most, reads := liveBytes(), int64(0), 0
		db.onRead = func() {
			if reads++; reads%50 == 0 {
				most = max(most, liveBytes())
			}
		}
		found, err := x.Txs(t.Context(), ofTxs(text), Paging{Size: 1, NewestFirst: true})
		require.NoError(t, err)
		require.Equal(t, blocks, found.Total)
		require.Less(t, most-before, int64(blocks*txBytes/10), text)

		ctx, leave := context.WithCancel(t.Context())
		reads, db.onRead = 0, func() {
			if reads++; reads == 20 {
				leave()
			}
		}
		_, err = x.Txs(ctx, ofTxs(text), Paging{Size: 1})
		leave()
		require.ErrorIs(t, err, context.Canceled)
		require.Less(t, reads, 30, text)
	}
}

func TestASearchOfCometBFTsIndexFailsBeforeItHoldsTooMuch(t *testing.T) {
	c := newChain(50)
	c.indexAsCometBFT(t, 1, 50, 0)
	x := c.run(t, c.open(t))
	x.kv.mostMatches = 40
	_, err := x.allTxs(t.Context(), fromAlice)
	require.ErrorContains(t, err, "narrow the search")
	_, err = x.allBlocks(t.Context(), fromAlice)
	require.ErrorContains(t, err, "narrow the search")
	found, err := x.Txs(t.Context(), ofTxs("message.sender='alice' AND tx.height>40"), Paging{})
	require.NoError(t, err)
	require.Equal(t, 10, found.Total)
}

func TestASearchIsJudgedByTheHeightsThatItReads(t *testing.T) {
	h := newHistory(30)
	h.base, h.discarded = 21, 20
	x := h.grow(t, h.open(t, dbm.NewMemDB(), 0), 31)
	for _, text := range []string{"tx.height=25 AND tx.height<=26", "tx.height>=25 AND tx.height>=1", "tx.height=25 AND tx.height EXISTS", "tx.height>19.5"} {
		require.Equal(t, PartialError{First: 21, HeightKey: cmttypes.TxHeightKey}, x.Lacks(ofTxs(text)), text)
	}
	for _, text := range []string{"tx.height=25", "tx.height>=1 AND tx.height>=25", "tx.height=3 AND tx.height>20", "tx.height>20.5"} {
		require.NoError(t, x.Lacks(ofTxs(text)), text)
	}
}

func TestOnlyAQueryThatCannotMatchTwiceNamesOne(t *testing.T) {
	for text, one := range map[string]bool{
		"ethereum_tx.ethereumTxHash='0x01'":                                    true,
		"tx.signature='" + strings.Repeat("A", 88) + "'":                       true,
		"tx.signature='A'":                                                     false,
		"update_client.client_id='a' AND update_client.consensus_height='1-5'": false,
		"send_packet.packet_src_channel='a' AND send_packet.packet_sequence=1": true,
		"send_packet.packet_dst_channel='a' AND send_packet.packet_sequence=1": false,
	} {
		require.Equal(t, one, ofTxs(text).NamesOne(), text)
	}
}
