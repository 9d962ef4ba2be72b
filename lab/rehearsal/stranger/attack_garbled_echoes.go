package stranger

import (
	"math/rand/v2"
	"slices"
)

// garbleEchoes sends back what the node says on any channel, with a byte or two changed. So it reaches past
// the decoding of every message, also of those that are newer than these attacks.
func garbleEchoes(r *peerRaid) {
	extremes := []byte{0, 1, 0x7f}
	echo := func(channel byte, message []byte) {
		garbled := slices.Clone(message)
		for i := rand.IntN(3); i > 0 && len(garbled) > 0; i-- {
			garbled[rand.IntN(len(garbled))] = extremes[rand.IntN(len(extremes))]
		}
		r.send(channel, garbled)
	}
	for _, channel := range r.channels {
		r.listen(channel, func(message []byte) { echo(channel, message) })
	}
	step := r.currentView().step // said before we listened
	echo(stateChannel, wrap(&step))
}
