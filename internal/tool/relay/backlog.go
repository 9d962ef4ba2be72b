package relay

import (
	"cmp"
	"context"
	"maps"
	"slices"

	gogogrpc "github.com/cosmos/gogoproto/grpc"
)

// backlog is what a lane has yet to tell To. Each list of sequences ascends.
type backlog struct {
	lane
	inbound    []uint64 // sent by From, and not received by To
	received   []uint64 // sent by To and received by From, but not cleared
	unreceived []uint64 // sent by To, and not received by From
	unwritten  []uint64 // received by From, which closed before it acknowledged them, and so never will
	refunded   []uint64 // were inbound at the last look, and have been cleared though To never received them

	sentByFrom, sentByTo commitments
}

// readBacklog compares both chains' commitments and receipts. State is the only source of what is
// pending: events merely supply the contents, so a relayer that missed them loses nothing.
func readBacklog(ctx context.Context, from, to gogogrpc.ClientConn, l lane) (backlog, error) {
	b := backlog{lane: l}
	var ofFrom, ofTo error
	together(func() { ofFrom = b.readSentByFrom(ctx, from, to) }, func() { ofTo = b.readSentByTo(ctx, from, to) })
	return b, cmp.Or(ofFrom, ofTo)
}

func (b *backlog) readSentByFrom(ctx context.Context, from, to gogogrpc.ClientConn) (err error) {
	if b.fromClosed || b.toClosed {
		return nil
	}
	if b.sentByFrom, err = b.protocol.committed(ctx, from, b.from); err != nil {
		return err
	}
	b.inbound, err = b.protocol.unreceived(ctx, to, b.to, slices.Sorted(maps.Keys(b.sentByFrom)))
	return err
}

func (b *backlog) readSentByTo(ctx context.Context, from, to gogogrpc.ClientConn) (err error) {
	if b.sentByTo, err = b.protocol.committed(ctx, to, b.to); err != nil {
		return err
	}
	sent := slices.Sorted(maps.Keys(b.sentByTo))
	if b.unreceived, err = b.protocol.unreceived(ctx, from, b.from, sent); err != nil {
		return err
	}
	if !b.toClosed { // a closed channel takes no acknowledgements
		b.received = slices.DeleteFunc(sent, func(sequence uint64) bool {
			_, found := slices.BinarySearch(b.unreceived, sequence)
			return found
		})
	}
	if b.fromClosed {
		return b.setAsideUnwritten(ctx, from)
	}
	return nil
}

func (b *backlog) wasRefunded(sequence uint64) bool {
	_, found := slices.BinarySearch(b.refunded, sequence)
	return found
}

// setAsideUnwritten leaves in received only what can still be acknowledged.
func (b *backlog) setAsideUnwritten(ctx context.Context, from gogogrpc.ClientConn) error {
	written, err := b.protocol.acknowledged(ctx, from, b.from, b.received)
	if err != nil {
		return err
	}
	received := b.received
	b.received = nil
	for _, sequence := range received {
		if _, found := written[sequence]; found {
			b.received = append(b.received, sequence)
		} else if b.unwritten = append(b.unwritten, sequence); b.ordered { // none behind it can be taken either
			break
		}
	}
	return nil
}
