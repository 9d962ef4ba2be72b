package txindex

import (
	"bytes"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/stretchr/testify/require"
)

// scansOf counts the scans that pass over a key.
type scansOf struct {
	dbm.DB
	key   []byte
	count int
}

func (s *scansOf) Iterator(from, limit []byte) (dbm.Iterator, error) {
	if bytes.Compare(from, s.key) <= 0 && bytes.Compare(s.key, limit) < 0 {
		s.count++
	}
	return s.DB.Iterator(from, limit)
}

func TestPruningPassesOverABlocksPagesOnlyOnce(t *testing.T) {
	h, db := newHistory(0), &scansOf{DB: dbm.NewMemDB(), key: pageKey(place{3, 0})}
	x := h.open(t, db, 10)
	for h.executed < 60 {
		h.base = max(1, h.executed-10)
		h.grow(t, x, h.executed+1)
	}
	require.Equal(t, 1, db.count)
	for height := int64(1); height < x.First(); height++ {
		_, err := readPage(db, place{height, 0}, nil)
		require.ErrorIs(t, err, errNoPage, height)
	}
	require.Greater(t, x.First(), int64(40))
}
