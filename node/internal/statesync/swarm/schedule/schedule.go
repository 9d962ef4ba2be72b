// Package schedule decides which piece of a checkpoint a joining node asks of which peer.
// It has no network, disk or clock.
//
// Validators are busy making blocks, and everyone else is a relay. A validator is asked only when the
// relays have nothing to give, and then for a piece that none of them has, drawn at random. So each piece
// leaves the validators a few times, and spreads among the joiners from there.
package schedule

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// window is how many requests may be open and on time. perPeer bounds those to one peer, on time or not.
	// A request spends much of its life in a round trip and in being verified, so fewer leave the links and the cores idle.
	window  = 16
	perPeer = 3
	// A request is for about requestBytes, to judge by the pieces so far, or a distant peer would spend its time waiting for the next.
	requestBytes = 4e6
	mostPieces   = 8
	// While the relays have plenty of pieces that are still to be asked for, a node that is not asking for them is at its own limit, or theirs.
	plenty = window * mostPieces
	// A request is overdue, and its peer slow, once it has taken slowFactor times
	// as long as the best peer takes, but no sooner than leastPatience.
	slowFactor    = 8
	leastPatience = time.Second
	// probeEvery is how often a validator is asked though there is no need. Otherwise a relay
	// that claimed every piece, and was slow to send them, would be the best peer that we knew.
	probeEvery = 5 * time.Second
	// A peer that fails rests, twice as long each time in a row.
	firstRest, longestRest = 100 * time.Millisecond, 5 * time.Second
	// A relay's pieces are no longer waited for after so many failures in a row.
	failuresBorne = 3
)

// Source is what a peer says of itself.
type Source struct {
	Name      string
	Holds     Set
	Validator bool
	// OnTrial is a stranger that has yet to send anything true. It is asked for one piece, and nothing waits for that.
	OnTrial bool
}

// Request is for a few pieces, from one peer.
type Request struct {
	Peer   string
	Pieces []int
}

// Schedule is the download of one checkpoint. It is not safe for concurrent use.
type Schedule struct {
	random  *rand.Rand
	missing Set
	peers   []*peer
	open    []flight
	probed  time.Time
	wanted  Set // scratch

	receivedPieces, receivedBytes int64
}

type peer struct {
	name      string
	validator bool
	onTrial   bool
	holds     Set           // nil while it is away
	pace      time.Duration // how long its answers have lately taken; zero before the first
	failures  int
	restUntil time.Time
}

type flight struct {
	peer   *peer
	pieces []int
	sent   time.Time
}

// New returns the schedule for fetching these pieces.
func New(missing Set, random *rand.Rand, now time.Time) *Schedule {
	return &Schedule{random: random, missing: slices.Clone(missing), wanted: slices.Clone(missing), probed: now}
}

// Missing counts the pieces that are still to come.
func (s *Schedule) Missing() int { return s.missing.Len() }

// Hear replaces what is known of the peers. Those that are left out are away.
func (s *Schedule) Hear(sources []Source) {
	for _, p := range s.peers {
		p.holds = nil
	}
	for _, source := range sources {
		i := slices.IndexFunc(s.peers, func(p *peer) bool { return p.name == source.Name })
		if i < 0 {
			i, s.peers = len(s.peers), append(s.peers, &peer{name: source.Name})
		}
		s.peers[i].holds, s.peers[i].validator, s.peers[i].onTrial = source.Holds, source.Validator, source.OnTrial
	}
	s.peers = slices.DeleteFunc(s.peers, func(p *peer) bool { return p.holds == nil && s.openTo(p) == 0 })
}

// Obtainable reports whether any peer claims a piece that is missing.
func (s *Schedule) Obtainable() bool {
	return slices.ContainsFunc(s.peers, func(p *peer) bool { return p.holds != nil && s.missing.shared(p.holds) > 0 })
}

// Next returns a request to send now, if there is one. Each must be followed by Received or Failed.
func (s *Schedule) Next(now time.Time) (Request, bool) {
	patience := s.patience()
	copy(s.wanted, s.missing)
	onTime, toValidators := 0, 0
	for _, f := range s.open {
		if f.peer.onTrial {
			continue
		}
		if now.Sub(f.sent) > patience {
			f.peer.pace = max(f.peer.pace, now.Sub(f.sent))
			continue // another peer may be asked too
		}
		s.wanted.remove(f.pieces...)
		if f.peer.pace <= patience {
			onTime++
			if f.peer.validator {
				toValidators++
			}
		}
	}
	if onTime >= window {
		return Request{}, false
	}
	if now.Sub(s.probed) > probeEvery {
		if request, ok := s.ask(true, patience, now); ok {
			return request, true
		}
	}
	if request, ok := s.ask(false, patience, now); ok {
		return request, true
	}

	relays, wanted := 0, s.wanted.Len()
	for _, p := range s.peers {
		if !p.validator && !p.onTrial && p.holds.Len() > 0 && p.failures < failuresBorne && p.pace <= patience {
			s.wanted.removeAll(p.holds)
			relays++
		}
	}
	if wanted-s.wanted.Len() >= plenty {
		return Request{}, false
	}
	// A few validators' uploads bound the whole swarm. With one request from each joiner, they would be idle half the time.
	if toValidators >= max(perPeer, window-perPeer*relays) {
		return Request{}, false
	}
	return s.ask(true, patience, now)
}

// ask draws wanted pieces from the least busy of the validators, or of the relays, that has any.
func (s *Schedule) ask(validator bool, patience time.Duration, now time.Time) (Request, bool) {
	s.random.Shuffle(len(s.peers), func(i, j int) { s.peers[i], s.peers[j] = s.peers[j], s.peers[i] })
	for busy := range perPeer {
		for _, p := range s.peers {
			if p.validator != validator || p.holds == nil || now.Before(p.restUntil) || s.openTo(p) != busy || busy > 0 && (p.onTrial || p.pace > patience) {
				continue
			}
			if pieces := s.draw(p); len(pieces) > 0 {
				s.open = append(s.open, flight{p, pieces, now})
				if validator && !p.onTrial {
					s.probed = now
				}
				return Request{p.name, pieces}, true
			}
		}
	}
	return Request{}, false
}

// draw takes off the wanted pieces those to ask of a peer.
func (s *Schedule) draw(p *peer) (pieces []int) {
	most := int64(1)
	if !p.onTrial && s.receivedBytes > 0 {
		share := int64(s.Missing() / window) // so that the last pieces do not all wait for one peer
		most = max(1, min(mostPieces, share, requestBytes*s.receivedPieces/s.receivedBytes))
	}
	for count := s.wanted.shared(p.holds); count > 0 && int64(len(pieces)) < most; count-- {
		piece := s.wanted.nthShared(p.holds, s.random.IntN(count))
		s.wanted.remove(piece)
		pieces = append(pieces, piece)
	}
	return pieces
}

func (s *Schedule) openTo(p *peer) (count int) {
	for _, f := range s.open {
		if f.peer == p {
			count++
		}
	}
	return count
}

func (s *Schedule) patience() time.Duration {
	var best time.Duration
	for _, p := range s.peers {
		if p.holds != nil && p.pace > 0 && (best == 0 || p.pace < best) {
			best = p.pace
		}
	}
	return max(leastPatience, slowFactor*best)
}

// Received notes that the pieces have come, in so many bytes, and are true.
func (s *Schedule) Received(request Request, bytes int64, now time.Time) {
	f := s.land(request)
	s.missing.remove(f.pieces...)
	s.receivedPieces, s.receivedBytes = s.receivedPieces+int64(len(f.pieces)), s.receivedBytes+bytes
	f.peer.failures = 0
	if took := now.Sub(f.sent); f.peer.pace == 0 {
		f.peer.pace = took
	} else {
		f.peer.pace += (took - f.peer.pace) / 4
	}
}

// Failed notes that a request has come to nothing.
func (s *Schedule) Failed(request Request, now time.Time) {
	p := s.land(request).peer
	p.restUntil = now.Add(min(firstRest<<min(p.failures, 10), longestRest))
	p.failures++
}

func (s *Schedule) land(request Request) flight {
	i := slices.IndexFunc(s.open, func(f flight) bool { return f.peer.name == request.Peer && slices.Equal(f.pieces, request.Pieces) })
	f := s.open[i]
	s.open = slices.Delete(s.open, i, i+1)
	return f
}
