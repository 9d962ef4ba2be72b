package stranger

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// pesterTheArchive asks for all the light blocks that the node has, again and again. When the node
// asks in turn, half of the strangers say that they have nothing, and the rest never answer.
func pesterTheArchive(r *peerRaid) {
	const request, response, id, top, count = 1, 2, 1, 2, 3
	r.listen(archiveChannel, func(bytes []byte) {
		fields(bytes).each(func(field protowire.Number, value []byte) {
			if field == request && r.campaign.band.Rank%2 == 1 {
				r.send(archiveChannel, fields{}.bytes(response, fields{}.number(id, fields(value).numberAt(id))))
			}
		})
	})
	r.every(time.Second, func() {
		r.send(archiveChannel, fields{}.bytes(request, fields{}.number(id, 1).number(top, r.height()-3).number(count, 1<<20)))
	})
}
