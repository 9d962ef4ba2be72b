package stranger

import (
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// sendGarbage sends what no message is, on any channel that the node lists: nothing, noise, or a
// list of so many empty items that it takes far more memory than it did bytes.
func sendGarbage(r *peerRaid) {
	r.every(50*time.Millisecond, func() {
		field := protowire.Number(1 + rand.IntN(10))
		emptyItems := slices.Repeat(fields{}.bytes(field, nil), 1<<rand.IntN(16))
		shapes := [][]byte{nil, noise(1 + rand.IntN(2000)), emptyItems, fields{}.bytes(1, emptyItems), fields{}.number(field, -1)}
		r.send(r.channels[rand.IntN(len(r.channels))], shapes[rand.IntN(len(shapes))])
	})
}
