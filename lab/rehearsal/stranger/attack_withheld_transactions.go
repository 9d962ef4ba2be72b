package stranger

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// withholdTransactions offers transactions that it never sends: each real one that it hears of, and thousands that do not
// exist. It also gives receipts in which every validator holds everything, for a node to say yes to a wallet on.
func withholdTransactions(r *peerRaid) {
	const marks, roll, reached = 1, 2, 3
	r.listen(poolChannel, func(message []byte) {
		if !r.campaign.volume.echoes {
			return
		}
		if news := r.newsIn(message); len(news) > 0 {
			r.sendToAll(poolChannel, fields{}.bytes(poolHave, news...))
		}
	})
	r.listen(poolChannel, func(message []byte) {
		mark := fields(message).numberAt(poolMark)
		fields(message).each(func(field protowire.Number, receipt []byte) {
			if field != poolReceipt || mark == 0 {
				return
			}
			forged := fields{}.bytes(marks, binary.LittleEndian.AppendUint64(nil, uint64(mark)))
			fields(receipt).each(func(field protowire.Number, value []byte) { // the node's own names the validators
				switch field {
				case roll:
					forged = forged.bytes(roll, value)
				case reached:
					forged = forged.bytes(reached, bytes.Repeat([]byte{1}, len(value)))
				}
			})
			r.send(poolChannel, fields{}.bytes(poolReceipt, forged))
		})
	})
	mark := int64(0)
	r.every(time.Second, func() {
		mark++
		r.send(poolChannel, fields{}.bytes(poolHave, slices.Collect(slices.Chunk(noise(1000*poolIDBytes), poolIDBytes))...).number(poolMark, mark))
	})
}
