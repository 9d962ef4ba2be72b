package tip

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANodeAsksFromASecondAfterABlockWasDueUntilAThirdAnswers(t *testing.T) {
	s, made := NewStall(nil, nil, nil), time.Now()
	// A block bears the time of its parent's votes, so the next is due two intervals after that.
	late := func(by time.Duration) View {
		return View{BlockTime: made, BlockInterval: time.Second, Now: made.Add(2*time.Second + by)}
	}
	require.False(t, s.Asking(late(900*time.Millisecond)))
	require.True(t, s.Asking(late(time.Second)))
	require.True(t, s.Explains(late(time.Second)))
	require.False(t, s.Explains(late(time.Second+AskAhead+1)), "whoever has waited that long gets an error")

	s.waiting.sure = late(time.Second).Now
	require.False(t, s.Asking(late(2*time.Second)))
}
