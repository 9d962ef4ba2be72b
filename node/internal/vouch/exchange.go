package vouch

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mux"
)

// A signature crosses a link at most once each way, and none does once the receiver has a quorum.

const (
	// perReport signatures, with their grants, fit a message.
	perReport = 128
	// inboxBytes is room for a quorum of the largest sets, from a peer that has executed a block sooner.
	inboxBytes = 256 << 10
	// strangersAfter is how long a peer that is not configured waits for less than a quorum. The first that a validator has is its own.
	strangersAfter = 100 * time.Millisecond
)

var protocol = mux.Protocol[*Report]{ID: mux.Outcomes, Lane: mux.Urgent, MaxBytes: 60 << 10, New: func() *Report { return new(Report) }}

// A link has what has passed on one connection, for two heights in a row.
type link [2]peer

func (l *link) at(height int64) *peer { return &l[height&1] }

// reached is the last block that the peer has executed.
func (l *link) reached() int64 { return max(l[0].last.Height, l[1].last.Height) }

// peer is what has passed on one connection about one height.
type peer struct {
	// last is its latest report, without the signatures. They wait in the inbox until the node has executed that block too.
	last   Report
	inbox  []Signature
	filled int

	// sent is what it has been sent for the outcome told.
	told     []byte
	toldDone bool
	sent     bits
}

// Handler takes peers' reports.
func (w *Witness) Handler() mux.Handler { return protocol.Handler(w.receive) }

func (w *Witness) receive(from p2p.Peer, report *Report) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := w.link(from).at(report.Height)
	if report.Height != p.last.Height || !bytes.Equal(report.Outcome, p.last.Outcome) {
		p.inbox, p.filled = nil, 0
	}
	// An entry takes memory, however short its encoding.
	if size := report.Size() + 64*len(report.Signatures); len(report.Signatures) > 0 && p.filled+size <= inboxBytes {
		p.inbox, p.filled = append(p.inbox, report.Signatures...), p.filled+size
	}
	p.last, p.last.Signatures = *report, nil
	wait.Ring(w.news)
	return nil
}

func (w *Witness) link(connection p2p.Peer) *link {
	if w.peers[connection] == nil {
		w.peers[connection] = new(link)
	}
	return w.peers[connection]
}

// gather verifies with no lock held, since votes come behind reports.
func (w *Witness) gather(count *tally) {
	if count.done() {
		return
	}
	w.sign(count)
	offers, liars := w.takeInboxes(count), map[p2p.Peer]bool{}
	slices.SortFunc(offers, func(a, b offer) int { return cmp.Compare(a.Index, b.Index) })
	count.learn(offers)
	for _, o := range offers {
		if liars[o.from] {
			continue
		}
		if err := count.add(o.Signature); err != nil {
			w.network.StopPeerForError(o.from, err)
			liars[o.from] = true
		}
	}
}

// An offer is a signature as a peer sent it.
type offer struct {
	Signature
	from p2p.Peer
}

func (w *Witness) takeInboxes(count *tally) (offers []offer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for connection, l := range w.peers {
		if p := l.at(count.height); p.agrees(count) {
			for _, signature := range p.inbox {
				if !count.has.get(int(signature.Index)) {
					offers = append(offers, offer{signature, connection})
				}
			}
			p.inbox, p.filled = nil, 0
		}
	}
	return offers
}

func (p *peer) agrees(count *tally) bool {
	return p.last.Height == count.height && bytes.Equal(p.last.Outcome, count.outcome)
}

// tell sends each peer what is new to it.
func (w *Witness) tell(counts []*tally) {
	connections := comet.Peers(w.network)
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.peers, func(connection p2p.Peer, _ *link) bool { return !connection.IsRunning() })
	for _, connection := range connections {
		if !mux.Speaks(connection) {
			continue
		}
		l := w.link(connection)
		for _, count := range counts {
			open := count.done() || w.configured(connection.ID()) || time.Since(count.opened) >= strangersAfter
			for report := l.next(count, open); report != nil && protocol.TrySend(connection, report); report = l.next(count, open) {
				l.noteSent(report)
			}
		}
	}
}

// next returns nil if there is nothing to say. Signatures go to a peer that is executing the block, or has done so with the same outcome.
func (l *link) next(count *tally, open bool) *Report {
	p := l.at(count.height)
	told := bytes.Equal(p.told, count.outcome)
	if !told {
		p.sent, p.toldDone = nil, false
	}
	report := &Report{Height: count.height, Outcome: count.outcome, Done: count.done()}
	agrees := p.agrees(count)
	wants := agrees && !p.last.Done || l.reached() == count.height-1
	if open && wants {
		report.Has = slices.Clone(count.has)
		for i, signature := range count.signatures {
			if count.has.get(i) && !p.sent.get(i) && (!agrees || !bits(p.last.Has).get(i)) && len(report.Signatures) < perReport {
				report.Signatures = append(report.Signatures, signature)
			}
		}
	}
	if told && len(report.Signatures) == 0 && (p.toldDone == report.Done || !wants) {
		return nil
	}
	return report
}

func (l *link) noteSent(report *Report) {
	p := l.at(report.Height)
	p.told, p.toldDone = report.Outcome, report.Done
	for _, signature := range report.Signatures {
		p.sent.set(int(signature.Index))
	}
}
