package stranger

// leaveSwarmRequestsUnfinished takes more connections than the swarm's port once had, for requests that never end.
func leaveSwarmRequestsUnfinished(r *portRaid) {
	r.hold(r.share(520, 1), func() string { return rawPost("/swarm/v1/chunks/1", 32<<10) }, "0")
}
