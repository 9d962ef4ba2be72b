package stranger

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// sendHugeBatches asks for as much as one request can: the longest batch that a rehearsal's nodes allow, or one far longer.
func sendHugeBatches(r *portRaid) {
	r.flood(5*time.Second, func() (path, body string) {
		if rand.IntN(4) == 0 {
			return "/", batch(10_000, call("health", ""))
		}
		return "/", batch(100, call("block", `"height":"%d"`, r.scout.latest.Load().height))
	})
}

func batch(size int, call string) string {
	return "[" + strings.Join(slices.Repeat([]string{call}, size), ",") + "]"
}
