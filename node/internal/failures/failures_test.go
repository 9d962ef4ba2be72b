package failures

import (
	"context"
	"fmt"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/txindex"
)

func numbered(number int) cmttypes.TxKey { return cmttypes.Tx(fmt.Append(nil, number)).Key() }

func TestBlocksWhoseFailuresAreUnknownOrForgottenMayHaveFailedAnything(t *testing.T) {
	var r Record
	var other cmttypes.TxKey
	r.Begin(10)
	require.True(t, r.MayBeAfter(Sighting{9, true}, other, nil))
	require.False(t, r.MayBeAfter(Sighting{10, true}, other, nil))
	for height := int64(11); height <= 13; height++ {
		r.Begin(height)
		for i := range kept {
			r.Add(numbered(int(height)*kept+i), height)
		}
	}
	require.True(t, r.MayBeAfter(Sighting{10, true}, other, nil))
	require.False(t, r.MayBeAfter(Sighting{11, true}, other, nil))
	require.True(t, r.MayBeAfter(Sighting{11, true}, numbered(12*kept), nil))
	require.False(t, r.MayBeAfter(Sighting{12, true}, numbered(12*kept), nil))
	require.False(t, r.MayBeAfter(Sighting{10, false}, other, nil))
	require.True(t, r.MayBeAfter(Sighting{10, false}, numbered(12*kept), nil))
}

func TestTheIndexSpeaksOnlyForTheBlocksThatItHasSearched(t *testing.T) {
	var r Record
	r.Open(10)
	for name, index := range map[string]struct {
		found       *abci.TxResult
		first, last int64
		err         error
		ours, stock bool // whether such a peer is refused
	}{
		"all that the peer lacks":   {first: 6, last: 10},
		"not the first":             {first: 7, last: 10, ours: true},
		"not the last":              {first: 1, last: 9, ours: true},
		"filling":                   {first: 1, last: 10, err: txindex.ErrFilling, ours: true},
		"failed since":              {found: &abci.TxResult{Height: 6}, ours: true, stock: true},
		"failed, and perhaps again": {found: &abci.TxResult{Height: 5}, first: 1, last: 10, ours: true},
	} {
		search := func(context.Context, []byte) (*abci.TxResult, txindex.Span, error) {
			return index.found, txindex.Span{First: index.first, Last: index.last}, index.err
		}
		require.Equal(t, index.ours, r.MayBeAfter(Sighting{5, true}, numbered(1), search), name)
		require.Equal(t, index.stock, r.MayBeAfter(Sighting{5, false}, numbered(1), search), name)
	}
}

func TestAServersDenialCountsOnlyIfItHasSearchedTheSkippedBlocks(t *testing.T) {
	tx, skipped := cmttypes.Tx("payment"), txindex.Span{First: 5, Last: 9}
	bare := fmt.Sprintf("RPC error -32603 - Internal error: tx (%X) not found", tx.Hash())
	for answer, fate := range map[string]Fate{
		bare:                                 LeftWaiting,
		bare + " up to height 9":             LeftWaiting,
		bare + " up to height 8":             Unknown,
		bare + " in blocks 5 to 20; earlier": LeftWaiting,
		bare + " in blocks 6 to 20; earlier": Unknown,
		"transaction indexing is disabled":   Unknown,
		"is unknown here: catching up":       Unknown,
	} {
		require.Equal(t, fate, fateIn(answer, tx, skipped, skipped), answer)
	}
	require.Equal(t, Unknown, fateIn(bare, tx, txindex.Span{First: 6, Last: 20}, skipped))
}
