package scenario

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Trigger says when a fault comes due: at an event, or some time or some
// blocks from it. At most one of Delay and Blocks is set.
type Trigger struct {
	Event   Event
	Percent float64 // Syncing only: of the bytes that the new set needs
	Delay   time.Duration
	Blocks  int64 // negative only with Handoff
}

// Event is a moment in a changeover.
type Event string

// The events.
const (
	Start   Event = "start"
	Planned Event = "planned"
	Syncing Event = "syncing"
	Ready   Event = "ready"
	Handoff Event = "handoff"
)

// MaxBlocksAhead is how long before L a fault may be set: L is published no
// earlier than that.
const MaxBlocksAhead = 3

// ParseTrigger reads a fault's "at".
func ParseTrigger(s string) (Trigger, error) {
	moment, offset := s, ""
	if i := strings.IndexAny(s, "+-"); i >= 0 {
		moment, offset = s[:i], s[i:]
	}
	name, percent, hasPercent := strings.Cut(moment, ":")
	event, err := choose(name, Start, Planned, Syncing, Ready, Handoff)
	if err != nil {
		return Trigger{}, err
	}
	t := Trigger{Event: event}
	if hasPercent != (event == Syncing) {
		return Trigger{}, fmt.Errorf(`%q: syncing takes a share, as in "syncing:50%%", and nothing else does`, s)
	}
	if hasPercent {
		if t.Percent, err = parsePercent(percent); err != nil {
			return Trigger{}, err
		}
	}
	if offset != "" {
		if err := t.setOffset(offset); err != nil {
			return Trigger{}, fmt.Errorf("%q: %w", s, err)
		}
	}
	return t, nil
}

func (t *Trigger) setOffset(offset string) (err error) {
	count, inBlocks := strings.CutSuffix(strings.TrimSuffix(offset, "s"), "block")
	if inBlocks {
		if t.Blocks, err = strconv.ParseInt(count, 10, 32); err != nil {
			return fmt.Errorf(`want a number of blocks, such as "+2blocks"`)
		}
	}
	if offset[0] == '-' && (t.Event != Handoff || !inBlocks || t.Blocks < -MaxBlocksAhead) {
		return fmt.Errorf("only handoff can be counted back from, by at most %d blocks", MaxBlocksAhead)
	}
	if !inBlocks {
		t.Delay, err = parseDuration(offset[1:])
	}
	return err
}

// String gives the trigger as a scenario would spell it.
func (t Trigger) String() string {
	s := string(t.Event)
	if t.Event == Syncing {
		s += ":" + formatPercent(t.Percent)
	}
	switch {
	case t.Blocks != 0:
		s += fmt.Sprintf("%+dblocks", t.Blocks)
	case t.Delay != 0:
		s += "+" + t.Delay.String()
	}
	return s
}

func formatPercent(percent float64) string {
	return strconv.FormatFloat(percent, 'f', -1, 64) + "%"
}
