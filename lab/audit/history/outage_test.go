package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnExcusedOutageStopsTheClockAndDoesNotResetIt(t *testing.T) {
	run := Run{Outages: []Outage{
		{Span{at(10), at(30)}, false},
		{Span{at(100), at(200)}, true},
		{Span{at(150), at(210)}, true},
		{Span{at(300), Never}, true},
	}}
	for _, c := range []struct {
		wait    Span
		seconds float64
	}{
		{Span{at(0), at(40)}, 40},
		{Span{at(90), at(215)}, 15},
		{Span{at(120), at(130)}, 0},
		{Span{at(280), Never}, 20},
		{Span{at(50), Never}, 140},
	} {
		require.Equal(t, c.seconds, run.Counted(c.wait).Seconds(), c.wait)
	}
}
