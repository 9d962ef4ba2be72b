package stranger

import "math/rand/v2"

// leaveCallsUnfinished takes more connections than the node allows, for calls whose head or body never ends.
func leaveCallsUnfinished(r *portRaid) {
	r.hold(r.share(1000, 40), func() string {
		if rand.IntN(2) == 0 {
			return "POST / HTTP/1.1\r\nHost: node\r\nCookie: "
		}
		return rawPost("/", 1_000_000)
	}, " ")
}
