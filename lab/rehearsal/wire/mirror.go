package wire

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"example.org/changeover/internal/wait"
)

const (
	// mirrorInterval is how long a fault may take to reach a mirror.
	mirrorInterval = 10 * time.Millisecond
	// briefDelay is slept through whatever happens. Thousands of goroutines that watch one context contend for its lock.
	briefDelay = 150 * time.Millisecond
)

// published is a partition or a delay. Caps are left out: a mirror could not share their allowance.
type published struct {
	Names     map[string]bool `json:"names"`
	Partition bool            `json:"partition"`
	Delay     time.Duration   `json:"delay"`
}

// Publish keeps a file up to date with the partitions and delays, for other processes to [Network.Mirror].
// It must come before any fault.
func (n *Network) Publish(file string, failed func(error)) {
	n.publish = func(faults []*fault) {
		var list []published
		for _, f := range faults {
			list = append(list, published{f.names, f.partition, f.delay})
		}
		text, err := json.Marshal(list)
		if err := errors.Join(err, os.WriteFile(file+".new", text, 0o600), os.Rename(file+".new", file)); err != nil {
			failed(fmt.Errorf("publish the network's faults: %w", err))
		}
	}
}

// Mirror keeps in force the faults that another process publishes, until ctx ends.
func (n *Network) Mirror(ctx context.Context, file string) error {
	var last []byte
	for ok := true; ok; ok = wait.Sleep(ctx, mirrorInterval) {
		text, err := os.ReadFile(file)
		if errors.Is(err, fs.ErrNotExist) || err == nil && bytes.Equal(text, last) {
			continue
		}
		var list []published
		if err := errors.Join(err, json.Unmarshal(text, &list)); err != nil {
			return fmt.Errorf("read the network's faults: %w", err)
		}
		n.change(func([]*fault) (faults []*fault) {
			for _, f := range list {
				faults = append(faults, &fault{names: f.Names, partition: f.Partition, delay: f.Delay})
			}
			return faults
		})
		last = text
	}
	return nil
}

// Carry takes as long as a proxy would over a message that is sent now, and fails only if ctx ends first.
// It is for a process with too many messages to pay for a proxy's sockets.
func (n *Network) Carry(ctx context.Context, sender, receiver string) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if delay := n.conditions.Load().delay(sender); delay <= briefDelay {
		time.Sleep(delay)
	} else {
		wait.Sleep(ctx, delay)
	}
	n.awaitPath(ctx, sender, receiver)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return nil
}
