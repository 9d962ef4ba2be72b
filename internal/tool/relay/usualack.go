package relay

import (
	"context"

	gogogrpc "github.com/cosmos/gogoproto/grpc"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
)

// success is how a transfer that has arrived is acknowledged, and so is much else.
var success = channeltypes.NewResultAcknowledgement([]byte{1}).Acknowledgement()

// guessAcks spares the search for each acknowledgement whose packet is known, and whose hash in From's state is that of [success].
// If the endpoint has lied about the hash, the proof shows it, and that acknowledgement is sought from then on like a forged one.
func (c *relayer) guessAcks(ctx context.Context, from gogogrpc.ClientConn, l lane, of sends, sequences []uint64) {
	sent := map[uint64]packet{}
	var lacking []uint64
	for _, sequence := range sequences[:min(len(sequences), mostSought)] {
		if !c.fromEvents.wants(l.ackOnFrom(sequence)) {
			continue
		}
		if send := c.toEvents.entry(l.sendOnTo(sequence)); send.found && of.fit(send.packet) {
			sent[sequence], lacking = send.packet, append(lacking, sequence)
		}
	}
	written, _ := l.protocol.acknowledged(ctx, from, l.from, lacking) // the searches report an endpoint's trouble
	ack, hash := l.protocol.acknowledgement(success)
	guessed := map[eventKey]packet{}
	for sequence, p := range sent {
		if written[sequence] == hash {
			p.ack = ack
			guessed[l.ackOnFrom(sequence)] = p
		}
	}
	c.fromEvents.learn(guessed)
}
