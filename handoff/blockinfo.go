package handoff

import "time"

// BlockInfo is a block's height and time.
type BlockInfo struct {
	Height int64
	Time   time.Time
}

// IsPast reports whether both so many blocks and so much time have passed since another.
func (b BlockInfo) IsPast(since BlockInfo, blocks int64, wait time.Duration) bool {
	return window{blocks, wait}.passed(since, b)
}

// window is a wait that is over only when both its blocks and its time have
// passed. Blocks alone would make a fast chain jumpy. Time alone would punish
// everyone at once after a stall, during which nobody could be heard.
type window struct {
	blocks int64
	time   time.Duration
}

func (w window) passed(since, now BlockInfo) bool {
	return now.Height-since.Height >= w.blocks && now.Time.Sub(since.Time) >= w.time
}
