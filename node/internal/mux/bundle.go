package mux

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"
	gogotypes "github.com/cosmos/gogoproto/types"
)

// A message costs both ends about as much as to check a signature, and a write several times that. So small ones travel in bundles:
// each message's length, as a varint, and then the message. See journal/a-crowd-of-validators.md.

const (
	outboxKey = "mux.outbox"
	// maxBundled bounds the work that one message can cause.
	maxBundled = 512
	// roomPoll is how soon a bundle that found the lane full is tried again.
	roomPoll = 10 * time.Millisecond
)

var errBadBundle = errors.New("a bundle is cut short, too long, or has another within it")

// Gathering is how long a node gathers what each of so many validators sends, before it passes that on. It is next to nothing in a small set.
// Nobody waits for a bystander, so that takes longer.
func Gathering(validators int, bystander bool) time.Duration {
	if bystander {
		return min(time.Duration(validators)*time.Millisecond, 60*time.Millisecond)
	}
	return min(time.Duration(validators)*100*time.Microsecond, 20*time.Millisecond)
}

// outbox has the bundle that a peer will be sent next.
type outbox struct {
	peer    p2p.Peer
	handled atomic.Pointer[[]byte] // the protocols that its greeting named

	mu     sync.Mutex
	bundle []byte
	count  int
	due    time.Time // zero while the timer is idle
	timer  *time.Timer
}

// outboxOf returns nil unless the peer has said that it handles a protocol.
func outboxOf(peer p2p.Peer, id ID) *outbox {
	if o, ok := peer.Get(outboxKey).(*outbox); ok {
		if handled := o.handled.Load(); handled != nil && bytes.IndexByte(*handled, byte(id)) >= 0 {
			return o
		}
	}
	return nil
}

// HandledBy reports whether a peer has said that it handles the protocol. Earlier releases say nothing.
func (p Protocol[M]) HandledBy(peer p2p.Peer) bool { return outboxOf(peer, p.ID) != nil }

// Post sends a message of the urgent lane within some time, in one bundle with all that is posted meanwhile. It does not wait,
// and reports whether there was room. A message that it takes is sent unless the connection ends, but one sent otherwise may overtake it.
func Post(to p2p.Peer, e p2p.Envelope, within time.Duration) bool {
	o, message := outboxOf(to, bundles), e.Message.(*gogotypes.BytesValue).Value
	size := 1 + binary.MaxVarintLen32 + len(message)
	if o == nil || size > Urgent.maxBytes() {
		return to.TrySend(e)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if full := o.count == maxBundled || len(o.bundle)+size > Urgent.maxBytes(); full && !o.send() {
		return false
	}
	if o.count++; o.count == 1 {
		o.bundle = append(o.bundle, byte(bundles))
	}
	o.bundle = append(binary.AppendUvarint(o.bundle, uint64(len(message))), message...)
	o.sendWithin(within)
	return true
}

// Dispatch sends what has been posted to a peer now.
func Dispatch(to p2p.Peer) {
	if o := outboxOf(to, bundles); o != nil {
		o.dispatch()
	}
}

func (o *outbox) sendWithin(patience time.Duration) {
	if due := time.Now().Add(patience); o.due.IsZero() || due.Before(o.due) {
		o.due = due
		o.timer.Reset(patience)
	}
}

func (o *outbox) dispatch() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.count == 0 {
		return
	}
	o.timer.Stop()
	if o.due = (time.Time{}); !o.send() && o.peer.IsRunning() {
		o.sendWithin(roomPoll)
	}
}

// send uses the buffer again, since a peer encodes a message before it queues it.
func (o *outbox) send() bool {
	sent := o.peer.TrySend(p2p.Envelope{ChannelID: byte(Urgent), Message: &gogotypes.BytesValue{Value: o.bundle}})
	if sent {
		o.bundle, o.count = o.bundle[:0], 0
	}
	return sent
}

// AddPeer tells it which protocols the node handles.
func (m *Mux) AddPeer(peer p2p.Peer) {
	greeting := []byte{byte(greetings), byte(bundles)}
	for id := range m.handlers {
		greeting = append(greeting, byte(id))
	}
	if Speaks(peer) {
		go peer.Get(outboxKey).(*outbox).run(greeting)
	}
}

func (o *outbox) run(greeting []byte) {
	o.peer.Send(p2p.Envelope{ChannelID: byte(Urgent), Message: &gogotypes.BytesValue{Value: greeting}})
	for {
		select {
		case <-o.timer.C:
			o.dispatch()
		case <-o.peer.Quit():
			return
		}
	}
}

func greeted(by p2p.Peer, handled []byte) {
	const ids = 256
	if o, ok := by.Get(outboxKey).(*outbox); ok && len(handled) <= ids {
		o.handled.Store(&handled)
	}
}

// unbundle keeps the order of each protocol's messages.
func (m *Mux) unbundle(from p2p.Peer, bundle []byte) error {
	messages := map[ID][][]byte{}
	for count := 0; len(bundle) > 0; count++ {
		size, read := binary.Uvarint(bundle)
		if count == maxBundled || read <= 0 || size == 0 || size > uint64(len(bundle)-read) || ID(bundle[read]) == bundles {
			return errBadBundle
		}
		id, end := ID(bundle[read]), read+int(size)
		messages[id], bundle = append(messages[id], bundle[read+1:end]), bundle[end:]
	}
	for id, encoded := range messages {
		if err := m.handle(from, Urgent, id, encoded...); err != nil {
			return err
		}
	}
	return nil
}
