package stranger

import (
	"time"

	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"google.golang.org/protobuf/encoding/protowire"
)

// offerPartsThatNeverCome offers every node each block part that it hears of, and sends none. Nodes
// once waited for each offerer in turn, and 24 identities left a chain two blocks a minute.
func offerPartsThatNeverCome(r *peerRaid) {
	offer := func(height, round, index int64, hash []byte) []byte {
		return fields{}.number(1, height).number(2, round).number(3, index).bytes(4, hash)
	}
	spread := func(height, round, index int64, hash []byte) {
		if message := offer(height, round, index, hash); r.isNews(message) {
			r.sendToAll(roundsChannel, message)
		}
	}
	r.listen(roundsChannel, func(bytes []byte) {
		const wanted = 5
		notice := fields(bytes)
		notice.each(func(_ protowire.Number, hash []byte) {
			if notice.numberAt(wanted) == 0 {
				spread(notice.numberAt(1), notice.numberAt(2), notice.numberAt(3), hash)
			}
		})
	})
	r.listen(dataChannel, func(bytes []byte) {
		var message consensusproto.Message
		if message.Unmarshal(bytes) == nil && message.GetBlockPart() != nil {
			part := message.GetBlockPart()
			spread(part.Height, int64(part.Round), int64(part.Part.Index), part.Part.Proof.LeafHash)
		}
	})
	r.keepInStep()
	r.every(time.Second, func() { r.send(roundsChannel, offer(r.height(), 0, 0, noise(32))) })
}

// keepInStep claims to be wherever the node is, so that the node gossips its proposals and votes to us.
func (r *peerRaid) keepInStep() {
	r.listen(stateChannel, func(bytes []byte) {
		var message consensusproto.Message
		if message.Unmarshal(bytes) == nil && message.GetNewRoundStep() != nil {
			r.post(parcel{channel: stateChannel, message: bytes})
		}
	})
}
