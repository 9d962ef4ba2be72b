package report

import (
	"math"
	"slices"
	"time"

	"example.org/changeover/lab/audit/history"
)

// quantile returns, in seconds, the least duration that a share q of them do not exceed. It sorts them.
func quantile(durations []time.Duration, q float64) *float64 {
	if len(durations) == 0 {
		return nil
	}
	slices.Sort(durations)
	return seconds(durations[int(math.Ceil(q*float64(len(durations))))-1])
}

func seconds(d time.Duration) *float64 { return new(float64(d.Milliseconds()) / 1000) }

// between returns the seconds from one moment to another, or nil if either never came.
func between(from, to time.Time) *float64 {
	if from.IsZero() || to.IsZero() || !from.Before(history.Never) || !to.Before(history.Never) {
		return nil
	}
	return seconds(to.Sub(from))
}
