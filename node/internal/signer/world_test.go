package signer

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

const (
	simChain    = "simulated"
	keptHeights = 5
)

// A world is real guards around a sketch of consensus: one round a height,
// each vote asked for once, and votes that travel one link a tick.
type world struct {
	random     *rand.Rand
	now        int
	guarded    bool
	validators []*types.Validator
	machines   []*machine // the last has no power and never fails
	decidedAt  map[int64]int
	signed     map[ballot]bool
	doubled    []ballot
	recorded   map[int64][]call
}

type ballot struct {
	voter int
	at    Position
}

type machine struct {
	*world
	index int
	key   ed25519.PrivKey
	peers map[*machine]int // and the tick from which each is connected
	liar  bool             // it has a peer that says whatever might silence it

	// refetchTicks is how long it takes to catch up from further back than its peers keep.
	refetchTicks int

	disk    simDisk
	guard   *Guard // nil while it is down
	started int
	asked   Position
	said    map[string]bulletin // to each peer
}

type simDisk struct {
	height int64
	votes  map[ballot]*cmtproto.Vote
	last   *cmtproto.Vote
}

func (d simDisk) copy() simDisk { d.votes = maps.Clone(d.votes); return d }

func emptyDisk() simDisk {
	return simDisk{height: 1, votes: map[ballot]*cmtproto.Vote{}, last: &cmtproto.Vote{}}
}

// newWorld joins the machines in a line, with the one that never fails at its end, or else each to all.
func newWorld(random *rand.Rand, guarded, line bool, powers []int64) *world {
	w := &world{random: random, guarded: guarded, decidedAt: map[int64]int{}, signed: map[ballot]bool{}, recorded: map[int64][]call{}}
	for i := range len(powers) + 1 {
		m := &machine{world: w, index: i, key: ed25519.GenPrivKeyFromSecret([]byte{byte(i)}), peers: map[*machine]int{}, disk: emptyDisk()}
		for _, other := range w.machines {
			if !line || other.index == i-1 {
				m.peers[other], other.peers[m] = 0, 0
			}
		}
		if i < len(powers) {
			w.validators = append(w.validators, types.NewValidator(m.key.PubKey(), powers[i]))
		}
		w.machines = append(w.machines, m)
	}
	for _, m := range w.machines {
		m.start()
	}
	return w
}

func (w *world) witness() *machine { return w.machines[len(w.validators)] }

func (w *world) run(ticks int) {
	for range ticks {
		w.now++
		for _, i := range w.random.Perm(len(w.machines)) {
			if m := w.machines[i]; m.guard != nil {
				m.tick()
			}
		}
	}
}

// advances reports whether the chain makes a few blocks within so many ticks.
func (w *world) advances(ticks int) bool {
	target := w.witness().disk.height + 3
	for ; ticks > 0 && w.witness().disk.height < target; ticks-- {
		w.run(1)
	}
	return ticks > 0
}

func (m *machine) start() {
	var neighbours []string
	for _, peer := range m.machines {
		if _, linked := m.peers[peer]; linked {
			neighbours = append(neighbours, fmt.Sprint(peer.index))
			m.connect(peer, m.now+m.random.IntN(30))
		}
	}
	m.guard, _ = New(Config{ChainID: simChain, Signer: simSigner{types.NewMockPVWithParams(m.key, false, false), m}, LastSigned: votePosition(m.disk.last), Neighbours: neighbours, CallKey: m.key})
	m.started, m.asked, m.said = m.now, Position{}, nil
	for _, vote := range m.disk.votes {
		m.guard.policy.witness.seenSignatures.noteVote(vote)
	}
}

func (m *machine) connect(peer *machine, from int) { m.peers[peer], peer.peers[m] = from, from }

// stop lets the witness have all that the machine signed, which is what makes the witness up to date.
func (m *machine) stop() {
	for b, vote := range m.disk.votes {
		if b.voter == m.index {
			m.witness().receive(b, vote)
		}
	}
	m.guard = nil
}

func (m *machine) tick() {
	heard := map[string]bulletin{}
	for peer, from := range m.peers {
		if peer.guard != nil && from <= m.now {
			heard[fmt.Sprint(peer.index)] = peer.said[fmt.Sprint(m.index)]
			m.gossipFrom(peer)
		}
	}
	if m.liar {
		heard["liar"] = m.lies()
	}
	m.decide()
	o := m.guard.tick(m.view(), heard, func(*seenSignatures) {})
	m.said = o.told
	m.record(o.told)
	for _, vote := range o.votes {
		m.receive(ballot{m.index, votePosition(vote)}, vote)
	}
}

func timeAt(tick int) time.Time { return time.Unix(1<<30, 0).Add(time.Duration(tick) * tickInterval) }

func (m *machine) view() view {
	v := view{
		Now: timeAt(m.now), Started: timeAt(m.started), Height: m.disk.height, Validators: m.validators,
		Following: true, Moved: m.decidedAt[m.disk.height-2] > m.started, Voted: map[address]bool{},
	}
	for voter := range m.validators {
		if vote := m.disk.votes[ballot{voter, Position{Height: v.Height, Step: stepPrevote}}]; vote != nil && vote.Timestamp.After(v.Started) {
			v.Voted[address(vote.ValidatorAddress)] = true
		}
	}
	return v
}

// record keeps, for liars to play back, the first call in which each validator was present at each height.
func (w *world) record(told map[string]bulletin) {
	for _, b := range told {
		for _, c := range b.Calls {
			if c.Says&present != 0 && !slices.ContainsFunc(w.recorded[c.Height], func(old call) bool { return old.from == c.from }) {
				w.recorded[c.Height] = append(w.recorded[c.Height], c)
			}
		}
	}
}

// lies are forgeries and recordings by turns, since nothing more is taken from a peer once it has been caught.
func (m *machine) lies() bulletin {
	b := bulletin{Following: true, Missing: true, Height: []int64{math.MaxInt64, m.disk.height, m.disk.height + 1}[m.random.IntN(3)]}
	if b.Unguarded = b.Height; m.now%2 == 0 {
		b.Calls = m.recorded[m.disk.height]
		return b
	}
	for _, v := range m.validators {
		k, _ := keyOf(v.PubKey)
		b.Calls = append(b.Calls, call{Key: k, Height: b.Height, Says: asking | present | lostState | missing, Time: timeAt(m.now + 1).UnixNano(), from: addressOf(v.PubKey)})
		b.Sightings = append(b.Sightings, sighting{k, proof{At: Position{Height: math.MaxInt64}}})
	}
	return b
}

func (m *machine) gossipFrom(peer *machine) {
	if peer.disk.height > m.disk.height+keptHeights && m.now < m.started+m.refetchTicks {
		return
	}
	for voter := range m.validators {
		for _, step := range []int8{stepPrevote, stepPrecommit} {
			b := ballot{voter, Position{Height: m.disk.height, Step: step}}
			if vote := peer.disk.votes[b]; vote != nil {
				m.receive(b, vote)
			}
		}
	}
}

func (m *machine) receive(b ballot, vote *cmtproto.Vote) {
	if m.disk.votes[b] == nil {
		m.disk.votes[b] = vote
		m.guard.policy.witness.seenSignatures.noteVote(vote)
	}
}

func (m *machine) decide() {
	m.vote(cmtproto.PrevoteType)
	if m.quorum(stepPrevote) {
		m.vote(cmtproto.PrecommitType)
	}
	if m.quorum(stepPrecommit) {
		if m.decidedAt[m.disk.height] == 0 {
			m.decidedAt[m.disk.height] = m.now
		}
		m.disk.height++
	}
}

func (m *machine) quorum(step int8) bool {
	var power, total int64
	for voter, v := range m.validators {
		total += v.VotingPower
		if m.disk.votes[ballot{voter, Position{Height: m.disk.height, Step: step}}] != nil {
			power += v.VotingPower
		}
	}
	return 3*power > 2*total
}

func (m *machine) vote(kind cmtproto.SignedMsgType) {
	vote := &cmtproto.Vote{Type: kind, Height: m.disk.height, Timestamp: timeAt(m.now), ValidatorAddress: m.key.PubKey().Address()}
	if m == m.witness() || !votePosition(vote).after(m.asked) {
		return
	}
	m.asked = votePosition(vote)
	signer := types.PrivValidator(m.guard)
	if !m.guarded {
		signer = m.guard.signer
	}
	if signer.SignVote(simChain, vote) == nil {
		m.receive(ballot{m.index, m.asked}, vote)
	}
}

// simSigner protects as much as CometBFT's file signer: by what is on its disk.
type simSigner struct {
	types.PrivValidator
	*machine
}

func (s simSigner) SignVote(chainID string, vote *cmtproto.Vote) error {
	b := ballot{s.index, votePosition(vote)}
	if !b.at.after(votePosition(s.disk.last)) {
		return errors.New("regression")
	}
	if s.signed[b] {
		s.doubled = append(s.doubled, b)
	}
	s.signed[b], s.disk.last = true, vote
	return s.PrivValidator.SignVote(chainID, vote)
}
