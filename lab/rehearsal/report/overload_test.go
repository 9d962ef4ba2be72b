package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

func TestRefusalsAreSummedUpByTheirWaits(t *testing.T) {
	var counts record.Overload
	counts.AddRefusals(980, 4500*time.Microsecond)
	counts.AddRefusals(19, 200*time.Millisecond)
	counts.AddRefusals(1, 3*time.Second)
	all, waits := refusals(&counts)
	require.Equal(t, 1000, all)
	require.Equal(t, &Wait{P50: 0.005, P99: 0.201, Max: 3.001}, waits, "each is rounded up")
}

func TestAllIsNormalOncePaymentsAreNeitherRefusedNorSlow(t *testing.T) {
	start := time.Now()
	at := func(second int) time.Time { return start.Add(time.Duration(second) * time.Second) }
	overload := history.Span{From: at(10), To: at(20)}
	payments := func(until int, edit func(second int, p *history.Payment)) (all []*history.Payment) {
		for second := range until {
			all = append(all, &history.Payment{Due: at(second), Saved: at(second + 1)})
			edit(second, all[second])
		}
		return all
	}
	troubled := func(second int, p *history.Payment) {
		if p.Refused = second == 22; second == 25 {
			p.Saved = at(second + 2)
		}
	}
	require.Equal(t, new(0.0), normalAfter(overload, payments(40, func(int, *history.Payment) {}), at(40)))
	require.Equal(t, new(5.0), normalAfter(overload, payments(40, troubled), at(40)))
	require.Nil(t, normalAfter(overload, payments(30, troubled), at(30)), "the load ended too soon to tell")
}
