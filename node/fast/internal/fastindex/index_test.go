package fastindex

import (
	"fmt"
	"slices"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmtindex "github.com/cometbft/cometbft/state/txindex"
	"github.com/cometbft/cometbft/state/txindex/kv"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/txindex"
)

// history is a chain whose blocks are made up from their heights.
type history struct{ base, executed int64 }

func (h *history) Executed() int64 { return h.executed }
func (h *history) Base() int64     { return h.base }

func txOf(height int64, i int) cmttypes.Tx { return fmt.Appendf(nil, "tx %d of %d", i, height) }

func event(kind string, pairs ...any) abci.Event {
	e := abci.Event{Type: kind}
	for pair := range slices.Chunk(pairs, 2) {
		e.Attributes = append(e.Attributes, abci.EventAttribute{Key: fmt.Sprint(pair[0]), Value: fmt.Sprint(pair[1]), Index: true})
	}
	return e
}

func (h *history) Load(height int64) (txs cmttypes.Txs, results *abci.ResponseFinalizeBlock) {
	if height < h.base {
		return nil, nil
	}
	results = &abci.ResponseFinalizeBlock{Events: []abci.Event{event("mint", "epoch", height/10)}}
	for i := range int(height % 4) {
		txs = append(txs, txOf(height, i))
		results.TxResults = append(results.TxResults, &abci.ExecTxResult{GasUsed: height, Events: []abci.Event{
			event("transfer", "sender", fmt.Sprint("user", i), "recipient", fmt.Sprint("user", height%3)),
			event("send_packet", "channel", "a", "sequence", height), event("send_packet", "channel", "b", "sequence", height+1),
		}})
	}
	return txs, results
}

func (h *history) grow(t *testing.T, x *Index, to int64) {
	for h.executed < to {
		h.executed++
		txs, results := h.Load(h.executed)
		x.Add(h.executed, txs.ToSliceOfBytes(), results)
	}
	for more := true; more; {
		var err error
		more, err = x.step()
		require.NoError(t, err)
	}
}

func open(t *testing.T, db dbm.DB, h *history, keep int64) *Index {
	x, err := Open(db, h, keep)
	require.NoError(t, err)
	return x
}

func TestSearchesFindWhatCometBFTsIndexFinds(t *testing.T) {
	h, stock := &history{base: 1, executed: 30}, kv.NewTxIndex(dbm.NewMemDB())
	x := open(t, dbm.NewMemDB(), h, 40)
	_, _, err := x.Tx(t.Context(), txOf(3, 0).Hash())
	require.ErrorIs(t, err, txindex.ErrFilling)
	h.grow(t, x, 60) // half are read from the disk, and half were seen as they were committed
	for height := range int64(61) {
		txs, results := h.Load(height)
		batch := cmtindex.NewBatch(int64(len(txs)))
		for i, tx := range txs {
			batch.Ops[i] = &abci.TxResult{Height: height, Index: uint32(i), Tx: tx, Result: *results.TxResults[i]}
		}
		require.NoError(t, stock.AddBatch(batch))
	}

	for text, count := range map[string]int{
		"transfer.sender='user2'":                                    15,
		"transfer.sender='user1' AND transfer.recipient='user0'":     10,
		"send_packet.channel='a' AND send_packet.sequence='35'":      3,
		"send_packet.channel='b' AND send_packet.sequence=33":        0,
		"send_packet.sequence>58":                                    5,
		"transfer.sender='user0' AND tx.height>=28 AND tx.height<34": 4,
		"transfer.sender CONTAINS '2'":                               15,
		"tx.height=7":                                                3,
		"transfer.recipient='a'":                                     0,
	} {
		want, err := stock.Search(t.Context(), query.MustCompile(text))
		require.NoError(t, err)
		got, err := x.Txs(t.Context(), query.MustCompile(text))
		require.NoError(t, err)
		require.ElementsMatch(t, want, got, text)
		require.Len(t, got, count, text)
	}
	heights, err := x.Blocks(t.Context(), query.MustCompile("mint.epoch=3 AND block.height<=32"))
	require.NoError(t, err)
	require.Equal(t, []int64{30, 31, 32}, heights)
}

func TestANegativeNumberIsBelowEveryBound(t *testing.T) {
	h, stock := &history{}, kv.NewTxIndex(dbm.NewMemDB())
	x := open(t, dbm.NewMemDB(), h, 0)
	for i, value := range []string{"-3", "-0.5", "-0", "0", "3", "7", "-", "-x"} {
		result := &abci.TxResult{Height: int64(i + 1), Tx: cmttypes.Tx(value), Result: abci.ExecTxResult{Events: []abci.Event{event("trade", "gain", value, "side", i%2)}}}
		x.Add(result.Height, [][]byte{result.Tx}, &abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{&result.Result}})
		require.NoError(t, stock.Index(result))
	}
	h.grow(t, x, 0)
	for text, count := range map[string]int{
		"trade.gain<0": 2, "trade.gain<=0": 4, "trade.gain<5": 5, "trade.gain>=0": 4, "trade.gain>1 AND trade.gain<5": 1, "trade.gain<0 AND trade.side=1": 1,
	} {
		want, err := stock.Search(t.Context(), query.MustCompile(text))
		require.NoError(t, err)
		got, err := x.Txs(t.Context(), query.MustCompile(text))
		require.NoError(t, err)
		require.Len(t, want, count, text)
		require.ElementsMatch(t, want, got, text)
	}
}

func TestEveryTransactionHasAHash(t *testing.T) {
	h := &history{base: 1}
	x := open(t, dbm.NewMemDB(), h, 0)
	h.grow(t, x, 10)
	found, err := x.Txs(t.Context(), query.MustCompile("tx.hash EXISTS AND tx.height=7"))
	require.NoError(t, err)
	require.Len(t, found, 3)
}

func TestTheIndexGoesWithTheBlocksAndSaysWhatItSearched(t *testing.T) {
	h, db := &history{base: 1}, dbm.NewMemDB()
	x := open(t, db, h, 40)
	h.grow(t, x, 200)
	h.base = 161
	found, _, err := x.Tx(t.Context(), txOf(3, 2).Hash())
	require.NoError(t, err)
	require.EqualValues(t, 2, found.Index, "it is still in memory")
	before := db.Stats()["database.size"]

	h.executed = 203 // a crash left three blocks out
	x = open(t, db, h, 40)
	h.grow(t, x, 203)
	found, searched, err := x.Tx(t.Context(), txOf(3, 2).Hash())
	require.NoError(t, err)
	require.Nil(t, found)
	require.Equal(t, Span{First: 161, Last: 203}, searched)
	for _, height := range []int64{161, 203} {
		found, _, err = x.Tx(t.Context(), txOf(height, 0).Hash())
		require.NoError(t, err)
		require.Equal(t, height, found.Height)
	}
	require.Less(t, len(db.Stats()["database.size"]), len(before), "thousands of keys have become hundreds")
}

func TestARepeatedTransactionKeepsThePlaceWhereItTookEffect(t *testing.T) {
	h, tx := &history{}, cmttypes.Tx("twice")
	x := open(t, dbm.NewMemDB(), h, 0)
	for height, code := range []uint32{32, 5, 32} {
		x.Add(int64(height+1), [][]byte{tx}, &abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{{Codespace: "sdk", Code: code}}})
	}
	h.grow(t, x, 0)
	found, _, err := x.Tx(t.Context(), tx.Hash())
	require.NoError(t, err)
	require.EqualValues(t, 2, found.Height)
}

// A database in memory is locked for as long as an iterator has rows left to read.
func TestTheIndexCanBeWrittenDuringAScan(t *testing.T) {
	const blocks = 1000 // several pages
	h := &history{base: 1}
	x := open(t, dbm.NewMemDB(), h, 0)
	h.grow(t, x, blocks)
	var want, got []int64
	for height := range int64(blocks) {
		if height%4 > 0 {
			want = append(want, height)
		}
	}
	require.NoError(t, x.scan(t.Context(), fingerprintOf("a"), Span{First: 1, Last: blocks}, func(height int64, _ []byte) bool {
		got = append(got, height)
		h.grow(t, x, h.executed+1)
		return true
	}))
	require.Equal(t, want, got)
}
