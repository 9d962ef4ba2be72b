package turns

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
	gogotypes "github.com/cosmos/gogoproto/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mux"
)

const (
	tellEvery = 200 * time.Millisecond
	// headKept is how long a peer's word of its oldest holds.
	headKept = 3 * tellEvery
	// tolerance is a difference in age that is not worth telling, or standing back for.
	tolerance = 2 * time.Second

	// A message has the age of the first in the sender's line, and then records. Each has a hash, an age, and either 0 for a
	// transaction, or one more than the first sequence of an account's backlog. Ages are in milliseconds.
	ageBytes, recordBytes = 4, cmttypes.TxKeySize + ageBytes + 8
	mostRecords           = 4096
)

var protocol = mux.Protocol[*gogotypes.BytesValue]{
	ID: mux.Ages, Lane: mux.Bulk, MaxBytes: (2*mostRecords + 1) * recordBytes, New: func() *gogotypes.BytesValue { return new(gogotypes.BytesValue) },
}

// Tell has peers hear how long transactions have been waiting for room, until ctx ends. It says nothing while none are.
// A wallet that is refused tries another node, where it would otherwise start afresh.
func (d *Door) Tell(ctx context.Context, peers func() []p2p.Peer) {
	for wait.Sleep(ctx, tellEvery) {
		message := d.news(time.Now())
		if message == nil {
			continue
		}
		envelope := protocol.Envelope(&gogotypes.BytesValue{Value: message})
		for _, peer := range peers() {
			if mux.Speaks(peer) {
				peer.TrySend(envelope)
			}
		}
	}
}

// Handler believes only the peers that the operator has named. Any other could put its own transactions first.
func (d *Door) Handler(listed func(p2p.ID) bool) mux.Handler {
	return protocol.Handler(func(from p2p.Peer, message *gogotypes.BytesValue) error {
		if len(message.Value)%recordBytes != ageBytes {
			return errors.New("a malformed list of ages")
		}
		if listed(from.ID()) {
			d.learn(message.Value, time.Now())
		}
		return nil
	})
}

// news returns nil if there is none.
func (d *Door) news(now time.Time) []byte {
	appendAge := func(message []byte, since time.Time) []byte {
		return binary.BigEndian.AppendUint32(message, uint32(min(max(now.Sub(since), 0), time.Hour).Milliseconds()))
	}
	head, waits := d.line.oldest()
	d.mu.Lock()
	defer d.mu.Unlock()
	if !waits && len(d.untold)+len(d.untoldBacklogs) == 0 {
		return nil
	} else if !waits {
		head = now
	}
	message, count := appendAge(nil, head), min(len(d.untold), mostRecords)
	appendRecord := func(key cmttypes.TxKey, known age, kind uint64) {
		message = binary.BigEndian.AppendUint64(appendAge(append(message, key[:]...), time.Unix(0, known.Since)), kind)
	}
	for _, key := range d.untold[:count] {
		if known, ok := d.known.Txs[key]; ok {
			appendRecord(key, known, 0)
		}
	}
	for _, key := range d.untoldBacklogs {
		if known, ok := d.known.Backlogs[key]; ok {
			appendRecord(key, known, 1+known.Sequence)
		}
	}
	d.untold, d.untoldBacklogs = d.untold[count:], nil
	return message
}

func (d *Door) learn(message []byte, now time.Time) {
	since := func(age []byte) time.Time {
		return now.Add(-time.Duration(binary.BigEndian.Uint32(age)) * time.Millisecond)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if head := since(message); head.Sub(d.peersHead) < tolerance/2 || now.Sub(d.heard) > headKept { // older, or the same line as it moves
		d.peersHead, d.heard = head, now
	}
	for records := message[ageBytes:]; len(records) > 0; records = records[recordBytes:] {
		key, began := cmttypes.TxKey(records[:cmttypes.TxKeySize]), since(records[cmttypes.TxKeySize:]).UnixNano()
		if kind := binary.BigEndian.Uint64(records[cmttypes.TxKeySize+ageBytes:]); kind == 0 {
			d.note(key, began, now.UnixNano())
		} else if len(d.known.Backlogs) < mostAges { // the latest word stands, and is not passed on
			d.known.Backlogs[key], d.changed = age{Since: began, Seen: now.UnixNano(), Sequence: kind - 1}, true
		}
	}
}

// olderElsewhere reports whether a peer has a client in line that has waited much longer than one here.
func (d *Door) olderElsewhere(rank time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Since(d.heard) <= headKept && rank.Sub(d.peersHead) > tolerance
}
