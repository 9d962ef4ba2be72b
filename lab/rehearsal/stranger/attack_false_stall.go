package stranger

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// claimThatAllAreWaiting answers a node that asks which validators are still waiting for the next block: all of them,
// just now. A node that believed it would take itself to be at the tip. Nodes no longer have this channel.
func claimThatAllAreWaiting(r *peerRaid) {
	const asked, height, set, ages = 1, 2, 3, 4
	r.listen(stallChannel, func(bytes []byte) {
		if word := fields(bytes); word.numberAt(height) == 0 {
			r.send(stallChannel, fields{}.number(asked, word.numberAt(asked)).number(height, r.height()-1).bytes(set, noise(32)).bytes(ages, make([]byte, 200)))
		} else { // an answer of its own, which names the true set
			word.each(func(field protowire.Number, value []byte) {
				if field == ages {
					clear(value)
				}
			})
			r.send(stallChannel, word)
		}
	})
	r.every(500*time.Millisecond, func() { r.send(stallChannel, fields{}.number(asked, time.Now().UnixNano())) })
}
