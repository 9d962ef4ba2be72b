package schedule

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/topology"
)

var fullSize = flag.Bool("full-size", false, "simulate 16 GB, and not 1")

const (
	step      = 10 * time.Millisecond
	hearEvery = 250 * time.Millisecond
)

// machine shares its capacity equally among its transfers, each way.
type machine struct {
	name               string
	validator          bool
	up, down           float64 // bytes a second
	peers              []*machine
	holds              Set
	schedule           *Schedule // nil if it has every piece
	startsAt, leavesAt time.Duration
	claims             Set // what it says that it holds, if that is not the truth
	refuses            bool
	uploads, downloads int
	uploaded           float64
}

type transfer struct {
	Request
	from, to *machine
	bytes    float64
	left     float64
	beginsAt time.Duration
}

type world struct {
	old, joiners []*machine
	pieces       int
	pieceBytes   float64
	roundTrip    time.Duration
}

// newWorld connects machines as a rehearsal does: joiners in a ring with chords, each with three validators.
func newWorld(old, joiners int, seed uint64) *world {
	w, random := &world{pieces: 500, pieceBytes: 2e6}, rand.New(rand.NewPCG(seed, 0))
	if *fullSize {
		w.pieces = 8000
	}
	for i := range old {
		w.old = append(w.old, &machine{name: "old" + strconv.Itoa(i), validator: true, up: 40e6, holds: fullSet(w.pieces)})
	}
	for i := range joiners {
		speed := 50e6 + 50e6*random.Float64()
		w.joiners = append(w.joiners, &machine{
			name: "new" + strconv.Itoa(i), up: speed, down: speed, holds: NewSet(w.pieces),
			schedule: New(fullSet(w.pieces), random, time.Time{}),
		})
	}
	for i, m := range w.joiners {
		for _, stride := range []int{1, max(2, joiners/36), max(3, joiners/11), max(4, joiners*3/8)} {
			if other := w.joiners[(i+stride)%joiners]; other != m && !slices.Contains(m.peers, other) {
				m.peers, other.peers = append(m.peers, other), append(other.peers, m)
			}
		}
		for j := range min(3, old) {
			m.peers = append(m.peers, w.old[(i+j*max(1, old/3))%old])
		}
	}
	return w
}

func (m *machine) gone(at time.Duration) bool { return m.leavesAt > 0 && at >= m.leavesAt }

// run returns how much longer than at 50 MB/s the last joiner took, and the validators' share of the bytes.
func (w *world) run(t *testing.T) (slowdown, share float64) {
	var transfers []*transfer
	ideal := time.Duration(float64(w.pieces) * w.pieceBytes / 50e6 * float64(time.Second))
	at := time.Duration(0)
	for ; slices.ContainsFunc(w.joiners, func(m *machine) bool { return m.schedule != nil && m.schedule.Missing() > 0 }); at += step {
		require.Less(t, at, 10*ideal, "it never ended")
		now := time.Time{}.Add(at)
		for i, m := range w.joiners {
			if m.schedule == nil || at < m.startsAt {
				continue
			}
			if (at+time.Duration(i)*step)%hearEvery == 0 {
				m.listen(at)
			}
			for request, ok := m.schedule.Next(now); ok; request, ok = m.schedule.Next(now) {
				from := m.peers[slices.IndexFunc(m.peers, func(p *machine) bool { return p.name == request.Peer })]
				bytes := float64(len(request.Pieces)) * w.pieceBytes
				transfers = append(transfers, &transfer{request, from, m, bytes, bytes, at + w.roundTrip})
				from.uploads++
				m.downloads++
			}
		}
		transfers = slices.DeleteFunc(transfers, func(tr *transfer) bool { return tr.advance(at) })
	}
	var byOld, byAll float64
	for _, m := range slices.Concat(w.old, w.joiners) {
		if byAll += m.uploaded; m.validator {
			byOld += m.uploaded
		}
	}
	t.Logf("%s; the validators uploaded %.1f%%, or %.1f copies", at, 100*byOld/byAll, byOld/w.pieceBytes/float64(w.pieces))
	return float64(at) / float64(ideal), byOld / byAll
}

func (m *machine) listen(at time.Duration) {
	var sources []Source
	for _, p := range m.peers {
		switch {
		case p.gone(at) || at < p.startsAt:
		case p.claims != nil:
			sources = append(sources, Source{Name: p.name, Holds: p.claims, Validator: p.validator})
		default:
			sources = append(sources, Source{Name: p.name, Holds: slices.Clone(p.holds), Validator: p.validator})
		}
	}
	m.schedule.Hear(sources)
}

func (tr *transfer) advance(at time.Duration) (over bool) {
	if at < tr.beginsAt {
		return false
	}
	now := time.Time{}.Add(at + step)
	moved := min(tr.left, min(tr.from.up/float64(tr.from.uploads), tr.to.down/float64(tr.to.downloads))*step.Seconds())
	tr.left -= moved
	tr.from.uploaded += moved
	switch {
	case tr.from.gone(at) || tr.from.refuses:
		tr.to.schedule.Failed(tr.Request, now)
	case tr.left > 0:
		return false
	default:
		for _, piece := range tr.Pieces {
			tr.to.holds.Add(piece)
		}
		tr.to.schedule.Received(tr.Request, int64(tr.bytes), now)
	}
	tr.from.uploads--
	tr.to.downloads--
	return true
}

func TestTheValidatorsUploadFewCopies(t *testing.T) {
	for _, c := range []struct {
		old, joiners int
		mostShare    float64
	}{{3, 1, 1}, {3, 8, 0.5}, {80, 180, 0.1}} {
		t.Run(fmt.Sprintf("%d old and %d new", c.old, c.joiners), func(t *testing.T) {
			t.Parallel()
			slowdown, share := newWorld(c.old, c.joiners, 1).run(t)
			require.LessOrEqual(t, share, c.mostShare)
			require.Less(t, slowdown, 1.5)
		})
	}
}

// The pieces of accounts are small, and so is what is left of any piece when a node turns to a newer checkpoint.
func TestSmallPiecesAreNotFetchedARoundTripAtATime(t *testing.T) {
	for _, c := range []struct{ old, joiners int }{{3, 8}, {16, 28}} {
		w := newWorld(c.old, c.joiners, 3)
		w.resize(4000, 230e3)
		w.roundTrip = 100 * time.Millisecond
		slowdown, _ := w.run(t)
		require.Less(t, slowdown, 2.0)
	}
}

// This is the rehearsal peak.toml: each joiner has one validator and six other joiners, and links that are no bound.
func TestASparseSwarmFarApartKeepsEnoughRequestsOpen(t *testing.T) {
	w, random := newWorld(16, 28, 1), rand.New(rand.NewPCG(1, 1))
	w.resize(1900, 1.15e6)
	w.roundTrip = 150 * time.Millisecond // with the time to verify
	for i, m := range w.joiners {
		m.peers, m.up, m.down = []*machine{w.old[i%len(w.old)]}, 600e6, 300e6
	}
	for ring, rings := slices.Clone(w.joiners), 0; rings < 3; rings++ {
		for i, m := range ring {
			if next := ring[(i+1)%len(ring)]; !slices.Contains(m.peers, next) {
				m.peers, next.peers = append(m.peers, next), append(next.peers, m)
			}
		}
		random.Shuffle(len(ring), func(i, j int) { ring[i], ring[j] = ring[j], ring[i] })
	}
	for i, m := range w.old {
		if m.up = 20e6; i >= 10 {
			m.leavesAt = 11 * time.Second
		}
	}
	slowdown, share := w.run(t)
	require.Less(t, slowdown, 0.45)
	require.Less(t, share, 0.1)
}

func TestAFewValidatorsFarAwayAreKeptBusy(t *testing.T) {
	const validators, upload = 6, 20e6
	w := newWorld(validators, 8, 1)
	w.resize(2000, 1e6)
	w.roundTrip = 110 * time.Millisecond
	for _, m := range w.old {
		m.up = upload
	}
	for _, m := range w.joiners {
		m.up, m.down = 300e6, 300e6
	}
	slowdown, share := w.run(t)
	const oneCopy = 50e6 / (validators * upload)
	require.Less(t, slowdown, 1.5*oneCopy)
	require.Less(t, share, 0.16)
}

func (w *world) resize(pieces int, bytes float64) {
	w.pieces, w.pieceBytes = pieces, bytes
	for _, m := range w.old {
		m.holds = fullSet(pieces)
	}
	for _, m := range w.joiners {
		m.holds, m.schedule = NewSet(pieces), New(fullSet(pieces), m.schedule.random, time.Time{})
	}
}

func TestBadPeersCostLittleTime(t *testing.T) {
	boaster := func(w *world, up float64) *machine {
		m := w.joiners[0]
		m.schedule, m.claims, m.up = nil, fullSet(w.pieces), up
		return m
	}
	for name, spoil := range map[string]func(*world){
		"one claims every piece and sends none":     func(w *world) { boaster(w, 0) },
		"one claims every piece and drips them out": func(w *world) { boaster(w, 5e6) },
		"one claims every piece and refuses":        func(w *world) { boaster(w, 0).refuses = true },
		"one takes and hardly gives":                func(w *world) { w.joiners[0].up = 1e5 },
		"one starts late":                           func(w *world) { w.joiners[0].startsAt = 5 * time.Second },
		"a validator stalls and another leaves":     func(w *world) { w.old[0].up, w.old[1].leavesAt, w.old[2].up = 0, 5*time.Second, 120e6 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(3, 8, 2)
			spoil(w)
			slowdown, _ := w.run(t)
			require.Less(t, slowdown, 2.0)
		})
	}
}

func fullSet(pieces int) Set {
	s := NewSet(pieces)
	for piece := range pieces {
		s.Add(piece)
	}
	return s
}

// This is larkspur-peak.toml: each joiner has one validator, the peers that the guides give it, and two cores that bound its download.
func TestJoinersThatAreKeptBusyByEachOtherSpareTheValidators(t *testing.T) {
	w := newWorld(80, 180, 1)
	if w.roundTrip = 110 * time.Millisecond; !*fullSize {
		w.resize(1500, 1.5e6)
	}
	validators := make([]topology.Validator, len(w.joiners))
	for i, m := range w.joiners {
		validators[i] = topology.Validator{Name: m.name, Power: int64(-i)}
	}
	for i, peers := range topology.Peers(validators) {
		m := w.joiners[i]
		m.peers, m.up = []*machine{w.old[i%len(w.old)]}, 3*m.down
		for _, peer := range peers {
			m.peers = append(m.peers, w.joiners[peer])
		}
	}
	for _, m := range w.old {
		m.up = 20e6
	}
	slowdown, share := w.run(t)
	require.Less(t, slowdown, 1.25)
	require.Less(t, share, 0.04)
}
