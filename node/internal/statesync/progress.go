package statesync

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/statesync/swarmseam"
)

const progressInterval = 2 * time.Second

// narrateJoining logs how the download is getting on, until ctx ends.
func (s *Syncer) narrateJoining(ctx context.Context) {
	var rate float64
	last, at := s.fetched.Read(), time.Now()
	for wait.Sleep(ctx, progressInterval) {
		now := s.fetched.Read()
		if latest := float64(now.Received-last.Received) / time.Since(at).Seconds(); rate == 0 {
			rate = latest
		} else {
			rate += (latest - rate) / 3
		}
		if line := describeProgress(now, rate); line != "" {
			s.Log.Info(line)
		}
		last, at = now, time.Now()
	}
}

func describeProgress(r swarmseam.Reading, bytesPerSecond float64) string {
	speed := humanize.Bytes(uint64(bytesPerSecond)) + "/s"
	switch {
	case r.Held < r.Total:
		left := "time left unknown"
		if bytesPerSecond >= 1000 {
			left = (time.Duration(float64(r.Total-r.Held)/bytesPerSecond) * time.Second).String() + " left"
		}
		return fmt.Sprintf("Fetching state: %s of %s (%d%%), %s, %d peers, %s",
			humanize.Bytes(uint64(r.Held)), humanize.Bytes(uint64(r.Total)), int(100*float64(r.Held)/float64(r.Total)), speed, r.Peers, left)
	case r.BlocksLeft > 0:
		return fmt.Sprintf("Replaying changesets: %d blocks left, %s", r.BlocksLeft, speed)
	default:
		return ""
	}
}
