package stranger

// leaveMessagesUnfinished begins a message on each channel, and ends none. The node must keep what has come so far.
func leaveMessagesUnfinished(r *peerRaid) {
	for _, size := range []int{8, 64 << 10} { // the first fits every channel
		for _, channel := range r.channels {
			r.post(parcel{attack: r.attack.name, channel: channel, message: make([]byte, size), unfinished: true})
		}
	}
}
