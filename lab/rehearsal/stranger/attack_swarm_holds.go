package stranger

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// askToKeepEverything poses as a crowd of joining nodes, each of which needs an old checkpoint and every block since the first.
func askToKeepEverything(r *portRaid) {
	const checkpointInterval = 100
	r.flood(250*time.Millisecond, func() (path, body string) {
		checkpoint := max(1, rand.Int64N(r.scout.latest.Load().height+1)/checkpointInterval*checkpointInterval)
		return fmt.Sprint("/swarm/v1/status/", checkpoint), fmt.Sprintf(`{"node":"%x","blocks_from":1}`, noise(20))
	})
}
