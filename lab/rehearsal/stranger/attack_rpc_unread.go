package stranger

import "strings"

// leaveAnswersUnread asks for large answers and reads none, so that the node must hold them.
func leaveAnswersUnread(r *portRaid) {
	r.hold(1, func() string {
		body := batch(10, call("block_results", `"height":"%d"`, r.scout.latest.Load().height))
		return strings.Repeat(rawPost("/", len(body))+body, 4)
	}, "\r\n")
}
