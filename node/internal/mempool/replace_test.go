package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/mempool/custody"
)

func stagesAfterARestart(t *testing.T, f *Front) stages {
	require.NoError(t, f.custody.sync())
	restarted, err := New(f.Config)
	require.NoError(t, err)
	return stagesIn(restarted)
}

func TestAReplacementTakesOverAPromiseOnDiskToo(t *testing.T) {
	f := newFront(t, 100)
	taken(f, configured, owed, "a", "b")
	taken(f, stranger, owed, "c", "unfunded")
	require.NoError(t, f.custody.sync())

	for old, replacement := range map[string]string{"a": "A", "c": "C", "unfunded": "U", "unknown": "K"} {
		f.Replace([]byte(old), []byte(replacement))
	}
	f.Replace([]byte("A"), []byte("AA"))
	f.Replace([]byte("b"), []byte("cheap"))
	left := stages{"AA": custody.Owed, "b": custody.Owed, "C": custody.Held}
	require.Equal(t, left, stagesIn(f))
	require.Equal(t, left, stagesAfterARestart(t, f))
}

func TestWhatIsAcceptedAgainAfterItsReplacementIsKept(t *testing.T) {
	f := newFront(t, 100)
	taken(f, configured, owed, "a", "b")
	require.NoError(t, f.custody.sync())
	f.Replace([]byte("a"), []byte("A"))
	require.NoError(t, f.custody.sync())
	f.Replace([]byte("b"), []byte("B"))
	taken(f, configured, owed, "a", "b")
	require.Equal(t, stages{"a": custody.Owed, "A": custody.Owed, "b": custody.Owed, "B": custody.Owed}, stagesAfterARestart(t, f))
}

func TestAPromiseStaysIfItsReplacementFindsNoRoom(t *testing.T) {
	f := newFront(t, 1)
	require.Len(t, taken(f, configured, parting, "a", "b"), 2)
	f.Replace([]byte("a"), []byte("A"))
	require.Equal(t, stages{"a": custody.Owed, "b": custody.Owed}, stagesAfterARestart(t, f))
}
