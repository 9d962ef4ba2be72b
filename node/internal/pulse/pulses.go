// Package pulse carries validators' signed word that they run, and how far they have come.
//
// It tells consensus which proposers are worth waiting for, and the tip that a late block is still to come. A validator pulses only while its turn
// to propose is near, or a block is late, so a healthy chain's large set makes no more than a small one. Nothing here waits for consensus, the
// application or the disk. See journal/never-wait-for-the-dead.md and journal/late-blocks.md.
package pulse

import (
	"bytes"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
	"golang.org/x/time/rate"

	"example.org/changeover/node/internal/envelope"
)

const (
	// beat is the time between steady pulses, and lateBeat between those that tell only of a late block.
	beat, lateBeat = 200 * time.Millisecond, 800 * time.Millisecond
	// LeastSilence is when a pulse is missed, or else after twice the longest that its validator's have lately been apart, up to mostSilence.
	LeastSilence, mostSilence = 3 * beat, 20 * beat
	// forgiveness is the part of that longest gap which each pulse takes away.
	forgiveness = 200
	// maxSkew is how far from our clock a pulse's time may be. One from the far future would hide all that follow it.
	maxSkew = 10 * time.Minute
	// maxLag is how many blocks behind a validator may be, and still be heard.
	maxLag = 2
)

// Pulses has the latest pulse of each validator. It keeps none of any other key, so nothing can be crowded out.
type Pulses struct {
	chainID string
	peers   func() []p2p.Peer
	listed  func(p2p.ID) bool
	// patience is the duration for which a pulse waits for others to travel with.
	patience   atomic.Int64
	signatures envelope.Verifier

	mu         sync.Mutex
	height     int64 // of the node's next block
	heights    map[int64]*height
	validators map[string]*validator // by name
	addressed  map[string]*validator // the same, by address
}

type validator struct {
	name    string
	address cmttypes.Address
	key     crypto.PubKey
	last    Pulse
	heard   time.Time
	gap     time.Duration
	limit   *rate.Limiter
	// unheeded is set while only its word of a late block is wanted.
	unheeded bool
}

// nameOf keeps addresses off the wire. It is no secret from whoever knows the set.
func nameOf(address cmttypes.Address) string { return string(crypto.AddressHash(address)) }

// New knows no validators until [Pulses.Run].
func New(chainID string, peers func() []p2p.Peer, listed func(p2p.ID) bool) *Pulses {
	return &Pulses{chainID: chainID, peers: peers, listed: listed, signatures: envelope.NewVerifier(), heights: map[int64]*height{}}
}

// Life is what a validator's pulses say of it. The zero value says nothing.
type Life struct {
	// Until is when its last pulse ceases to show that it runs.
	Until time.Time
	// Promised is set if another should have come by then, by a way that no stranger can close.
	Promised bool
	// Height is the first block that it had not executed by then. It is 0 unless its pulses are steady.
	Height int64
	// Heard is when that pulse came, if they are.
	Heard time.Time
}

// Life never waits for more than one bundle's check.
func (p *Pulses) Life(address cmttypes.Address) Life {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch v := p.addressed[string(address)]; {
	case v == nil || v.heard.IsZero():
		return Life{}
	case v.last.Steady:
		return Life{v.heard.Add(max(LeastSilence, 2*v.gap)), !v.last.ByStranger, v.last.Height, v.heard}
	default:
		return Life{Until: v.heard.Add(2 * lateBeat)}
	}
}

// seat is told the validators of the node's next block, of the one after, and any that are about to take over.
func (p *Pulses) seat(next int64, sets ...*cmttypes.ValidatorSet) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.height = next
	maps.DeleteFunc(p.heights, func(at int64, _ *height) bool { return at < next-1 })
	for i, set := range sets[:2] {
		if at := next + int64(i); p.heights[at] == nil {
			p.heights[at] = &height{set, map[string]claim{}}
		}
	}
	named, addressed := make(map[string]*validator, len(p.validators)), make(map[string]*validator, len(p.validators))
	for _, set := range sets {
		for _, member := range set.Validators {
			v := p.addressed[string(member.Address)]
			if v == nil {
				v = &validator{name: nameOf(member.Address), address: member.Address, key: member.PubKey, limit: rate.NewLimiter(rate.Every(beat/2), int(mostSilence/beat))}
			}
			named[v.name], addressed[string(member.Address)] = v, v
		}
	}
	p.validators, p.addressed = named, addressed
}

// heed says whose signs of life are wanted. What was known of one that has not been heeded says nothing of its gaps, and is forgotten.
func (p *Pulses) heed(wanted func(cmttypes.Address) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, v := range p.validators {
		was := v.unheeded
		if v.unheeded = !wanted(v.address); was && !v.unheeded {
			v.last, v.heard, v.gap = Pulse{}, time.Time{}, 0
		}
	}
}

func (m *Pulse) text(chainID string) []byte {
	return envelope.Pulse.Textf(chainID, "validator %X\ntime %d\nheight %d\nsteady %t\nundecided %t\n",
		m.Validator, m.Time, m.Height, m.Steady, m.Undecided)
}

func (m *Pulse) envelope(chainID string, from crypto.PubKey) envelope.Envelope {
	return envelope.Envelope{From: from, Text: m.text(chainID), Signature: m.Signature, Delegation: envelope.ByGrant(chainID, m.Grant)}
}

// learn verifies together those that will be news, which costs half as much.
func (p *Pulses) learn(pulses []*Pulse) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var claims []envelope.Envelope
	for _, m := range pulses {
		if v := p.heeded(m, time.Now()); v != nil && m.replaces(&v.last) {
			claims = append(claims, m.envelope(p.chainID, v.key))
		}
	}
	p.signatures.Learn(claims)
}

// heeded returns a pulse's validator, or nil if the pulse is of no use.
func (p *Pulses) heeded(m *Pulse, now time.Time) *validator {
	v := p.validators[string(m.Validator)]
	if v == nil || m.Height < p.height-maxLag || now.Sub(time.Unix(0, m.Time)).Abs() > maxSkew || v.unheeded && !m.Undecided {
		return nil
	}
	return v
}

// take returns what to pass on, or nil if a pulse is no news. It returns an error for a forgery, which no honest node passes on.
func (p *Pulses) take(m *Pulse) (news *Pulse, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	switch v := p.heeded(m, now); {
	case v == nil:
	case v.last.ByStranger && !m.ByStranger && bytes.Equal(m.Signature, v.last.Signature):
		v.last.ByStranger = false
		news = new(v.last)
	case m.replaces(&v.last) && v.limit.TokensAt(now) >= 1:
		if err := p.signatures.Verify(m.envelope(p.chainID, v.key)); err != nil {
			return nil, err
		}
		if v.limit.AllowN(now, 1); v.last.Steady {
			v.gap = min(max(now.Sub(v.heard), v.gap-v.gap/forgiveness), mostSilence/2)
		}
		v.last, v.heard, news = *m, now, m
		p.heights[m.Height].note(m, v.address, now)
	}
	return news, nil
}

// replaces goes by the grant before the time, so that a key whose grant has been replaced cannot speak over the new one.
func (m *Pulse) replaces(last *Pulse) bool {
	if m.Grant != nil && last.Grant != nil && m.Grant.Height != last.Grant.Height {
		return m.Grant.Height > last.Grant.Height
	}
	if m.Grant == nil && last.Grant != nil {
		return true
	}
	return m.Time > last.Time && (m.Grant == nil || last.Grant != nil || m.Grant.Height >= last.Height-1)
}
