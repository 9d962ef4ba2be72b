package stranger

// leaveHandshakesUnfinished connects to the p2p port, and says only how long its first message would be. Each stranger holds one
// such place. Enough of them would fill CometBFT's own listener, which only a firewall or a sentry can prevent.
func leaveHandshakesUnfinished(r *portRaid) {
	r.hold(1, func() string { return "\x22" }, "\x00")
}
