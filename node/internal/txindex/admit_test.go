package txindex

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/tip"
)

// The node is behind when the search comes, so nothing waits for its blocks. The answer is that of one that has just reached the tip.
func TestASearchThatWasNotWaitedForGivesOnlyWhatNoLaterBlockCanChange(t *testing.T) {
	const packet = "send_packet.packet_src_channel='channel-0' AND send_packet.packet_sequence=7"
	for _, c := range []struct {
		query        string
		found, whole bool
	}{
		{"tx.height>1 AND tx.height<=5", true, true},
		{"tx.height>1 AND tx.height<=6", true, false},
		{"tx.height=6", false, false},
		{"message.sender='a'", true, false},
		{"tx.hash='AB'", false, false},
		{"tx.hash='AB'", true, true},
		{packet, false, false},
		{packet, true, true},
	} {
		answer := new(int)
		got, err := SearchInProcess(t.Context(), &Finder{Tip: tip.New(5), Blocks: storedUpTo{height: 5}}, c.query, func() (*int, bool, error) {
			return answer, c.found, nil
		})
		if c.whole {
			require.NoError(t, err, "%+v", c)
			require.Same(t, answer, got)
		} else {
			require.ErrorIs(t, err, tip.ErrCatchingUp, "%+v", c)
			require.Nil(t, got)
		}
	}
}

func TestASearchThatWasNotWaitedForDoesNotSayWhereItsPagesEnd(t *testing.T) {
	_, err := SearchInProcess(t.Context(), &Finder{Tip: tip.New(5)}, "tx.height>1", func() (*int, bool, error) {
		return nil, false, errors.New("page should be within [1, 25] range, given 26")
	})
	require.ErrorIs(t, err, tip.ErrCatchingUp)
}

type storedUpTo struct {
	comet.Blocks
	height int64
}

func (s storedUpTo) Height() int64 { return s.height }
