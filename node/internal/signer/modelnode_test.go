package signer

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/tmhash"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	changeover "example.org/changeover/x/changeover/types"
)

// A modelNode is a real guard, with its real files, around a sketch of Tendermint that has rounds, locks and leases.
type modelNode struct {
	*model
	name  string
	key   int
	pause int    // ticks between blocks
	hsm   *local // its remote signer, if any
	cut   bool
	halts bool // its application refuses the next block
	// It gets no proposals, or its precommits and its blocks reach nobody.
	blind, unheard bool
	// holds is for how many more ticks it keeps the old set's last block from consensus, behind stock nodes that have it.
	holds int

	home   modelHome
	memory string // its machine's
	booted int    // a tick

	guard   *Guard // nil while it is down
	started int
	said    map[string]bulletin
	turn    Position // the last that consensus has asked for
	due     int      // the tick at which the height begins
	timeout int      // the tick at which it stops waiting in this step, or zero
	claims  map[int]*changeover.MsgLease
}

type modelBlock struct {
	id     cmtproto.BlockID
	time   time.Time
	leases map[int]changeover.Lease // after it
	commit []*cmtproto.Vote
}

// A modelLog is what consensus has of the undecided height.
type modelLog struct {
	votes     map[ballot]*cmtproto.Vote
	proposals map[int32]*modelBlock
	locked    *modelBlock
	round     int32
}

func newModelLog() modelLog {
	return modelLog{votes: map[ballot]*cmtproto.Vote{}, proposals: map[int32]*modelBlock{}}
}

func (l modelLog) copy() modelLog {
	l.votes, l.proposals = maps.Clone(l.votes), maps.Clone(l.proposals)
	return l
}

func (n *modelNode) height() int64     { return int64(len(n.home.chain)) }
func (n *modelNode) last() *modelBlock { return n.home.chain[n.height()-1] }

// clock is never the same on two nodes, so that their votes differ.
func (n *modelNode) clock() time.Time {
	return timeAt(n.now).Add(time.Duration(slices.Index(n.nodes, n)))
}

func (n *modelNode) start() {
	if inUse, _ := n.keyUse().read(); n.guard != nil || inUse && n.hsm == nil {
		return
	}
	key, state := keyNumber(n.key), filepath.Join(n.home.dir, modelSignState)
	last, _ := readSignState(state, simChain, key.PubKey())
	cfg := Config{
		ChainID: simChain, CallKey: key, LastSigned: last.At, SignStateFile: state, Launched: timeAt(n.now),
		BackupFile: filepath.Join(n.home.dir, modelBackup), WarrantFile: filepath.Join(n.home.dir, modelWarrant),
		Home: homeNamed(n.home.p2p, n.home.born), P2P: homeNamed(n.home.p2p, "anywhere"),
		Machine:  Machine{n.memory, func() (time.Time, time.Duration) { return timeAt(n.now), timeAt(n.now).Sub(timeAt(n.booted)) }},
		Unlogged: func() bool { return !n.home.logged },
		WatchLease: func(crypto.Address) func() changeover.LeaseState {
			return func() changeover.LeaseState {
				return changeover.LeaseState{Lease: n.last().leases[n.key], Awaited: n.height() <= n.lastOld}
			}
		},
	}
	signer := &local{key, last}
	if n.hsm != nil {
		signer, cfg.CallKey = n.hsm, n.home.p2p
		cfg.VotedSince = func(height int64, round int32) (bool, error) {
			last := signer.last.At
			return (last.Step > stepPropose || last.Round == 0) && !(Position{height, round, stepPropose}).after(last), nil
		}
		cfg.Confirms = func() bool { return signer.last.At == n.guard.policy.remembered }
		cfg.HasSigned = func(last proof) bool { return slices.Equal(signer.last.Signature, last.Signature) }
	}
	cfg.recorder = &recorded{PrivValidator: watched{signer, n}, path: state}
	cfg.Signer = cfg.recorder
	for _, peer := range n.nodes {
		if peer.key != n.key {
			cfg.Neighbours = append(cfg.Neighbours, peer.name)
		}
	}
	var err error
	n.guard, err = New(cfg)
	require.NoError(n.t, err)
	n.guard.begin()
	n.started, n.said, n.claims = n.now, nil, map[int]*changeover.MsgLease{}
	n.due = n.now + n.pause
	n.enter(n.home.log.round)
	for _, block := range n.home.chain {
		n.see(block.commit...)
	}
	n.see(slices.Collect(maps.Values(n.home.log.votes))...)
}

func (n *modelNode) keyUse() keyUseFile {
	return keyUseFileBeside(filepath.Join(n.home.dir, modelSignState), keyNumber(n.key).PubKey().Address())
}

func (n *modelNode) takeKey() { require.NoError(n.t, n.keyUse().write(true)) }

func (n *modelNode) crash() { n.guard = nil }

func (n *modelNode) reboot() { n.memory, n.booted = n.t.TempDir(), n.now }

func (n *modelNode) stop() {
	if n.guard != nil {
		n.guard.end()
	}
	n.crash()
}

func (n *modelNode) see(votes ...*cmtproto.Vote) {
	for _, vote := range votes {
		n.guard.policy.witness.seenSignatures.noteVote(vote)
	}
}

func (n *modelNode) receive(voter int, vote *cmtproto.Vote) {
	if b := (ballot{voter, votePosition(vote)}); vote.Height == n.height() && n.home.log.votes[b] == nil {
		n.home.log.votes[b] = vote
		n.see(vote)
	}
}

func (n *modelNode) tick() {
	heard, heights, asked := map[string]bulletin{}, map[string]int64{}, map[string]bool{}
	holding := false
	for _, peer := range n.nodes {
		if peer.key == n.key || peer.guard == nil || peer.cut || n.cut {
			continue
		}
		heights[peer.name], asked[peer.name] = peer.height(), true
		if n.height() == n.lastOld && peer.height() > n.lastOld && n.holds > 0 {
			holding = true
		} else {
			heard[peer.name] = peer.said[n.name]
			n.gossipFrom(peer)
		}
	}
	v := n.view()
	v.Heights, v.Asked, v.UnguardedAbove, v.Reach.Halted = heights, asked, holding, n.halts
	o := n.guard.tick(v, heard, func(*seenSignatures) {})
	if n.guard.keepPresence(); hasFoundItsKeyInUse(n.guard) {
		n.stop()
		return
	}
	n.said = o.told
	for _, vote := range o.votes {
		n.receive(n.key, vote)
	}
	select {
	case <-n.guard.claimant.outbox:
		n.claims[n.key] = n.guard.claimant.last
	default:
	}
	if holding {
		n.holds--
		_ = n.guard.SignAhead(n.ballot(cmtproto.PrevoteType, Position{Height: n.lastOld + 1}, nil), nil, nil)
	} else if n.holds == 0 || n.height() != n.lastOld {
		n.decide()
	}
}

func (n *modelNode) view() view {
	height := n.height()
	started, fresh := n.guard.startedAt(timeAt(n.started).Add(time.Microsecond), n.clock())
	v := view{
		Now: n.clock(), Started: started, Height: height, Validators: n.setAt(height), Next: n.setAt(height + 1),
		Following: true, Moved: n.last().time.After(fresh), Genesis: height == 1, NewSet: height > 1 && height == n.lastOld+1,
		Late: n.now > n.due+settleTicks, Locked: n.home.log.locked != nil, Voted: map[address]bool{}, Prevoted: map[int32][]byte{},
		Turn: Position{height, n.turn.Round, min(n.turn.Step, stepPrevote)},
	}
	for _, vote := range n.home.log.votes {
		if vote.Timestamp.After(fresh) {
			v.Voted[address(vote.ValidatorAddress)] = true
		}
	}
	v.AwaitsOwnPrevote = n.turn.Step == stepPrevote && 3*powerOf(v, func(a address) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(n.home.log.votes)), func(vote *cmtproto.Vote) bool {
			return vote.Round == n.turn.Round && address(vote.ValidatorAddress) == a
		})
	}) > 2*totalPower(v)
	for round := range n.turn.Round + 1 {
		if _, agreed := n.tally(round, stepPrevote); agreed != nil {
			v.Prevoted[round] = agreed[0].BlockID.Hash
		}
	}
	return v
}

func (n *modelNode) gossipFrom(peer *modelNode) {
	if peer.height() > n.height() && !peer.unheard {
		n.commit(peer.home.chain[n.height()])
	}
	if peer.height() != n.height() {
		return
	}
	for b, vote := range peer.home.log.votes {
		if b.at.Step != stepPrecommit || b.voter != peer.key || !peer.unheard {
			n.receive(b.voter, vote)
		}
	}
	for round, block := range peer.home.log.proposals {
		if n.home.log.proposals[round] == nil && !n.blind {
			n.home.log.proposals[round] = block
		}
	}
	for key, claim := range peer.claims {
		if n.claims[key] == nil || claim.Height > n.claims[key].Height {
			n.claims[key] = claim
		}
	}
}

// tally reports whether over two-thirds have voted in a step, and returns their votes if so many agree.
func (n *modelNode) tally(round int32, step int8) (quorum bool, agreed []*cmtproto.Vote) {
	var all int64
	power, votes, total := map[string]int64{}, map[string][]*cmtproto.Vote{}, totalPower(view{Validators: n.setAt(n.height())})
	for _, voter := range n.votersAt(n.height()) {
		if vote := n.home.log.votes[ballot{voter, Position{n.height(), round, step}}]; vote != nil {
			id := string(vote.BlockID.Hash)
			all, power[id], votes[id] = all+n.powers[voter], power[id]+n.powers[voter], append(votes[id], vote)
			if 3*power[id] > 2*total {
				agreed = votes[id]
			}
		}
	}
	return 3*all > 2*total, agreed
}

func (n *modelNode) blockOf(votes []*cmtproto.Vote) *modelBlock {
	for _, block := range n.home.log.proposals {
		if votes != nil && slices.Equal(block.id.Hash, votes[0].BlockID.Hash) {
			return block
		}
	}
	return nil
}

func (n *modelNode) enter(round int32) {
	n.home.log.round, n.turn, n.timeout = round, Position{Height: n.height(), Round: round}, 0
}

func (n *modelNode) commit(block *modelBlock) {
	n.noteDecided(n.height(), block)
	n.home.chain, n.home.log, n.due = append(slices.Clip(n.home.chain), block), newModelLog(), n.now+n.pause
	n.enter(0)
}

// waited starts the step's timer if it is not running, and reports whether it has run out.
func (n *modelNode) waited(ticks int) bool {
	if n.timeout == 0 {
		n.timeout = n.now + ticks
	}
	return n.now >= n.timeout
}

func (n *modelNode) decide() {
	var latest int32
	for b := range n.home.log.votes {
		latest = max(latest, b.at.Round)
	}
	for round := range latest + 1 {
		precommitted, commit := n.tally(round, stepPrecommit)
		if block := n.blockOf(commit); block != nil {
			decided := *block
			decided.commit = commit
			n.commit(&decided)
			return
		}
		if precommitted && round > n.turn.Round {
			n.enter(round)
		}
	}
	if n.now >= n.due {
		n.step()
	}
}

func (n *modelNode) step() {
	log, round := &n.home.log, n.turn.Round
	prevoted, polka := n.tally(round, stepPrevote)
	precommitted, _ := n.tally(round, stepPrecommit)
	switch {
	case n.turn.Step == 0:
		n.turn.Step = stepPropose
		n.propose()
	case n.turn.Step == stepPropose && log.locked != nil:
		n.vote(cmtproto.PrevoteType, log.locked)
	case n.turn.Step == stepPropose && (log.proposals[round] != nil || n.waited(10)):
		n.vote(cmtproto.PrevoteType, log.proposals[round])
	case n.turn.Step == stepPrevote && polka != nil:
		log.locked = n.blockOf(polka)
		n.vote(cmtproto.PrecommitType, log.locked)
	case n.turn.Step == stepPrevote && (prevoted || precommitted) && n.waited(3):
		n.vote(cmtproto.PrecommitType, nil)
	case n.turn.Step == stepPrecommit && precommitted && n.waited(3):
		n.enter(round + 1)
	}
}

func (n *modelNode) propose() {
	height, voters, block := n.height(), n.votersAt(n.height()), n.home.log.locked
	if voters[(int(height)+int(n.turn.Round))%len(voters)] != n.key || n.blind {
		return
	}
	if block == nil {
		hash := tmhash.Sum(fmt.Append(nil, n.name, n.now))
		block = &modelBlock{id: cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}, leases: maps.Clone(n.last().leases)}
		if commit := n.last().commit; commit != nil {
			block.time = slices.MinFunc(commit, func(a, b *cmtproto.Vote) int { return a.Timestamp.Compare(b.Timestamp) }).Timestamp
		}
		for key, claim := range n.claims {
			if !n.claimless && block.leases[key].OpenAt(claim.Height) && claim.CheckAge(height) == nil {
				block.leases[key] = changeover.Lease{Holder: claim.Holder, Since: height}
			}
		}
	}
	proposal := &cmtproto.Proposal{Type: cmtproto.ProposalType, Height: height, Round: n.turn.Round, BlockID: block.id, Timestamp: timeAt(n.now)}
	if n.guard.SignProposal(simChain, proposal) == nil {
		n.home.log.proposals[n.turn.Round] = block
	}
}

func (n *modelNode) ballot(kind cmtproto.SignedMsgType, at Position, block *modelBlock) *cmtproto.Vote {
	vote := &cmtproto.Vote{Type: kind, Height: at.Height, Round: at.Round, Timestamp: n.clock(), ValidatorAddress: types.Address(n.guard.policy.address)}
	if block != nil {
		vote.BlockID = block.id
	}
	return vote
}

func (n *modelNode) vote(kind cmtproto.SignedMsgType, block *modelBlock) {
	n.turn.Step, n.timeout = steps[kind], 0
	if vote := n.ballot(kind, n.turn, block); slices.Contains(n.votersAt(n.height()), n.key) && n.guard.SignVote(simChain, vote) == nil {
		n.receive(n.key, vote)
	}
}

// watched shows the model every vote that a key signs, whether or not it leaves the node.
type watched struct {
	types.PrivValidator
	node *modelNode
}

func (s watched) SignVote(chainID string, vote *cmtproto.Vote) error {
	err := s.PrivValidator.SignVote(chainID, vote)
	if err == nil {
		s.node.home.logged = true
		s.node.noteSigned(s.node.key, vote)
	} else if hsm := s.node.hsm; hsm != nil && hsm.last.At.Height == vote.Height && hsm.last.At.Round == vote.Round {
		return fmt.Errorf("conflicting data: %w", err)
	}
	return err
}

func (s watched) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	err := s.PrivValidator.SignProposal(chainID, proposal)
	if hsm := s.node.hsm; err != nil && hsm != nil && hsm.last.At.Height > proposal.Height {
		return fmt.Errorf("height regression: %w", err)
	}
	return err
}
