package load

import (
	"encoding/json"
	"fmt"
	"os"
	"time"
)

// Progress is a running count, for people who watch a rehearsal. The audit never reads it.
type Progress struct {
	Offered     int64         `json:"offered"`
	Saved       int64         `json:"saved"`
	Refused     int64         `json:"refused"`
	SlowestWait time.Duration `json:"slowest_wait"` // of the saved
}

// ReadProgress sums the progress files of several shards. One that has not started counts as zero.
func ReadProgress(files ...string) Progress {
	var total Progress
	for _, file := range files {
		var shard Progress
		data, err := os.ReadFile(file)
		if err != nil || json.Unmarshal(data, &shard) != nil {
			continue
		}
		total.Offered += shard.Offered
		total.Saved += shard.Saved
		total.Refused += shard.Refused
		total.SlowestWait = max(total.SlowestWait, shard.SlowestWait)
	}
	return total
}

func (p Progress) write(file string) error {
	data, err := json.Marshal(p)
	if err != nil {
		return fmt.Errorf("encode progress: %w", err)
	}
	if err := os.WriteFile(file+".new", data, 0o600); err != nil {
		return fmt.Errorf("write progress: %w", err)
	}
	return os.Rename(file+".new", file)
}
