package fair

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// An address may cost one part in allowanceIn of a core, which is a megabyte a second, and may save up so long of that.
	allowanceIn, allowanceSaved = 50, 30 * time.Second
	// All addresses together may cost one part in commonIn.
	commonIn = 10
	// longestDebt is also for how long a forgery forfeits the allowance.
	longestDebt = time.Minute
	// Each try to connect uses up dialSpends of it. With none left, a strained node takes one in each dialEvery.
	dialSpends, dialEvery = 5 * time.Second, 15 * time.Second
	// neededFor is how long a peer is not held back after it has brought something that consensus lacked.
	neededFor = time.Minute
	// quantum is how much work is paid for at a time.
	quantum = 500 * time.Microsecond
	// greeting is what a new connection may cost before that, as peers tell each other what they have.
	greeting = 10 * time.Millisecond
)

// Allowances are what the public's peers may cost by address, whatever the strain. An honest one seldom needs more.
// Beyond that they give way to all other work, and share the cores that are spare.
type Allowances struct {
	line *Turns

	mu       sync.Mutex
	accounts map[Client]*account
	common   account
	swept    time.Time
}

type account struct {
	spent           time.Time // until when
	dialled, forged time.Time
}

// NewAllowances are all whole.
func NewAllowances() *Allowances {
	return &Allowances{line: NewTurns(1, time.Minute), accounts: map[Client]*account{}}
}

func (s *Allowances) with(client Client, do func(a *account, now time.Time)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if now.Sub(s.swept) > allowanceSaved {
		maps.DeleteFunc(s.accounts, func(_ Client, a *account) bool { return a.spent.Before(now) })
		s.swept = now
	}
	if s.accounts[client] == nil {
		s.accounts[client] = &account{}
	}
	do(s.accounts[client], now)
}

func (a *account) hasSome(now time.Time) bool { return a.spent.Sub(now) < allowanceSaved }

func (a *account) spend(now time.Time, span time.Duration) {
	a.spent = now.Add(min(max(0, a.spent.Sub(now))+span, allowanceSaved+longestDebt))
}

// MayDial reports whether to shake hands with an address.
func (s *Allowances) MayDial(client Client) (may bool) {
	s.with(client, func(a *account, now time.Time) {
		if may = a.hasSome(now) || now.Sub(a.dialled) >= dialEvery || !Strained(); may {
			a.dialled = now
		}
		a.spend(now, dialSpends)
	})
	return may
}

// A Meter charges one peer's work to its address. A nil one is that of a peer which is never held back.
type Meter struct {
	all    *Allowances
	client Client
	open   context.Context

	owed        atomic.Int64 // a duration
	neededUntil atomic.Pointer[time.Time]
}

// MeterKey is where a peer keeps its meter.
const MeterKey = "fair.meter"

// MeterOf may return nil.
func MeterOf(peer interface{ Get(key string) any }) *Meter {
	meter, _ := peer.Get(MeterKey).(*Meter)
	return meter
}

// Meter is for a connection that lasts as long as open.
func (s *Allowances) Meter(open context.Context, client Client) *Meter {
	m := &Meter{all: s, client: client, open: open}
	m.owed.Store(-int64(greeting))
	return m
}

// Read charges for one frame, which is padded to a kilobyte.
func (m *Meter) Read() { m.Charge(1024 * byteCost) }

// Wrote charges for one write, whatever its size. A peer that is held back is sent more at a time.
func (m *Meter) Wrote() { m.Charge(callCost) }

// Charge returns when more may be done for the peer, or it has gone.
func (m *Meter) Charge(cost time.Duration) {
	if m == nil || m.owed.Add(int64(cost)) < int64(quantum) {
		return
	}
	owed, needed, free := time.Duration(m.owed.Swap(0)), m.neededUntil.Load(), false
	m.all.with(m.client, func(a *account, now time.Time) {
		if free = needed != nil && now.Before(*needed) && now.Sub(a.forged) >= longestDebt; !free && a.hasSome(now) {
			a.spend(now, owed*allowanceIn)
			if free = m.all.common.hasSome(now); free {
				m.all.common.spend(now, owed*commonIn)
			}
		}
	})
	if !free {
		_ = giveWay(m.open, m.all.line, m.client, owed) // the connection says so, if it has closed
	}
}

// Needed notes that the peer has brought a true vote that consensus lacked. With peer exchange, a validator may have no other way in.
func (m *Meter) Needed() {
	if m != nil {
		m.neededUntil.Store(new(time.Now().Add(neededFor)))
	}
}

// Forged notes that the peer has sent what no honest node does.
func (m *Meter) Forged() {
	if m != nil {
		m.all.with(m.client, func(a *account, now time.Time) {
			a.forged = now
			a.spend(now, allowanceSaved+longestDebt)
		})
	}
}
