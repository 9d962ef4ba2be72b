package stranger

import (
	"fmt"
	"strings"
)

// leaveDownloadsUnread asks for changesets and headers and reads none, on more connections than a node once served at a time.
func leaveDownloadsUnread(r *portRaid) {
	r.hold(r.share(72, 1), func() string {
		height := r.scout.latest.Load().height
		both := rawPost(fmt.Sprint("/swarm/v1/changesets/", max(1, height-16)), 0) + rawPost(fmt.Sprint("/swarm/v1/headers/", height), 0)
		return strings.Repeat(both, 16)
	}, "\r\n")
}
