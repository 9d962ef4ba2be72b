package report

import (
	"bytes"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
)

// A life is what the wallets wrote of one payment. The tests count these, and so
// need no figure that the report itself has printed: the two share only the record's reader.
type life struct {
	due, yes, lastSent, saved time.Time
	refused                   bool
}

func livesIn(t *testing.T, out string) (lives []*life) {
	var entries []record.Entry
	byHash := map[record.Hash]*life{}
	for e, err := range record.Entries(record.Dir(out)) {
		require.NoError(t, err)
		if entries = append(entries, e); e.Tx == nil || e.Tx.Fixed || e.Tx.Kind == record.Probe {
			continue
		}
		if e.Tx.Replaces == (record.Hash{}) {
			lives = append(lives, &life{due: e.Tx.Due})
			byHash[record.HashOf(e.Tx.Bytes)] = lives[len(lives)-1]
		} else {
			byHash[record.HashOf(e.Tx.Bytes)] = byHash[e.Tx.Replaces]
		}
	}
	for _, e := range entries {
		switch {
		case e.Saved != nil && byHash[e.Saved.Tx] != nil:
			byHash[e.Saved.Tx].saved = e.At
		case e.Attempt != nil && byHash[e.Attempt.Tx] != nil:
			l, reply := byHash[e.Attempt.Tx], e.Attempt.Reply
			l.lastSent, l.refused = e.Attempt.Sent, l.refused || reply == record.Refused || reply == record.RefusedFinal
			if reply == record.Accepted && l.yes.IsZero() {
				l.yes = e.At
			}
		}
	}
	return lives
}

// requireRecount returns the recounted figures, once the report's have matched them.
func requireRecount(t *testing.T, reported Payments, lives []*life) (want Payments) {
	for _, l := range lives {
		if want.Offered++; l.saved.IsZero() {
			want.Lost++
		} else {
			want.Saved++
		}
		if l.refused {
			want.Refused++
		}
		if !l.yes.IsZero() && l.lastSent.After(l.yes) {
			want.Resent++
		}
	}
	require.Positive(t, want.Saved)
	require.Equal(t, want, Payments{Offered: reported.Offered, Saved: reported.Saved, Lost: reported.Lost, Refused: reported.Refused, Resent: reported.Resent})
	return want
}

// setChange is a block of the chain whose header names another set for the next.
type setChange struct {
	height int64
	seen   time.Time
}

func firstSetChange(t *testing.T, out, chainID string) (first setChange) {
	for e, err := range record.Entries(record.Dir(out)) {
		require.NoError(t, err)
		if e.Header == nil || e.Chain != chainID {
			continue
		}
		var signed cmtproto.SignedHeader
		require.NoError(t, signed.Unmarshal(e.Header.Signed))
		if h := signed.Header; !bytes.Equal(h.ValidatorsHash, h.NextValidatorsHash) {
			if first.height == 0 || h.Height < first.height || h.Height == first.height && e.At.Before(first.seen) {
				first = setChange{h.Height, e.At}
			}
		}
	}
	return first
}
