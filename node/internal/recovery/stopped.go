package recovery

import (
	"fmt"

	"example.org/changeover/node/internal/subprocess"
)

const (
	// stopsNote tells the next process at which height consensus has stopped, and how often.
	stopsNote = "consensus stops"
	// mostStops at one height show a cause that no restart mends.
	mostStops = 4
)

// ConsensusStopped restarts the node, since CometBFT recovers from a panic in consensus and then only stands still. It ends
// the process if that has not helped, or if the disk will not take a write: a quota may have been met, which free space does not show.
func (r *Recovery) ConsensusStopped(height int64) {
	for _, dir := range r.data.Written() {
		if err := tryWriting(dir); isFull(err) {
			r.quit(diskFull(dir, err.Error()))
			return
		}
	}
	var at, stops int64
	if _, err := fmt.Sscan(string(subprocess.HandedOver(stopsNote)), &at, &stops); err != nil || at != height {
		stops = 0
	}
	if stops++; stops >= mostStops {
		r.quit(fmt.Errorf("consensus has stopped %d times at height %d: fix the failure that the log gives, and start the node again", stops, height))
		return
	}
	subprocess.HandOver(stopsNote, fmt.Append(nil, height, stops))
	r.Restart("consensus has stopped")
}
