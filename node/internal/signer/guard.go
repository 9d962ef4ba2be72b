package signer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/nodestatus"
	changeover "example.org/changeover/x/changeover/types"
)

// Config says what a guard protects.
type Config struct {
	ChainID string
	Signer  types.PrivValidator
	// LastSigned is what the sign state on this disk says. See Open.
	LastSigned Position
	// SignStateFile, if set, is where that is. The key's lock is kept beside it.
	SignStateFile string
	// Adopting says that a remote signer has been at work here without a guard. It has left no
	// sign state on this disk, or an old one, and yet nothing is lost: the consensus log has its votes and its lock.
	Adopting bool
	// Neighbours are the ids of the persistent peers. Waiting is shorter when all have answered.
	Neighbours []string
	// HasSeeds says that the node expects to find peers that it does not list.
	HasSeeds bool
	// BackupFile, if set, is a file for a second copy of the last signatures.
	// It should be somewhere that isn't wiped or restored with the data. The lock, and what makes it good, are kept beside it.
	BackupFile string
	// CallKey signs this validator's part in a quorum probe. If it is not the consensus
	// key, it needs the signer's warrant, which is kept in WarrantFile.
	CallKey     crypto.PrivKey
	WarrantFile string
	// FormerFolder, if set, is where an earlier life may have kept those two files.
	FormerFolder string
	// Reach, if set, is asked at every tick.
	Reach func() Reach
	// WatchLease, if set, returns the way to read a key's lease after the node's last block, or nil if the chain has no leases.
	WatchLease func(crypto.Address) func() changeover.LeaseState
	// Home is the same at each start from one home, and differs in a copy of it.
	Home []byte
	// P2P names the p2p key, and so is the same in a copy too.
	P2P []byte
	// VotedSince, if set, reports whether a remote signer says that its last signature is a vote or a block's proposal, in a round or after it. It fails if the signer is away.
	VotedSince func(height int64, round int32) (bool, error)
	// HasSigned, if set, reports whether a remote signer shows that it is the one that made the last signature of this node.
	HasSigned func(last proof) bool
	// Confirms, if set, reports whether a remote signer has just shown that its last signature is this node's.
	Confirms func() bool
	// Unlogged, if set, reports whether the consensus log has no recent vote that this node made with the key. A sign state that no guard kept here then came from elsewhere.
	Unlogged func() bool
	// Launched, if set, is when the process began, and has the guard measure the node's absence.
	Launched time.Time
	Machine  Machine
	// LastBlock is the time of the last that the node has stored.
	LastBlock time.Time
	// UpgradeHeight is that of the last upgrade for which the node halted. Unexecuted is a block that it has
	// stored and not executed, which is all that a halt under an earlier binary may have left. Either may be zero.
	UpgradeHeight, Unexecuted int64

	disk     *reader
	recorder *recorded // within Signer, or nil
	// loggedLock, if set, returns the key's last precommit for a block in the consensus log.
	loggedLock func() proof
}

// Guard is a signer that withholds signatures until they are safe. It signs
// nothing until it is attached to a running node.
type Guard struct {
	chainID  string
	signer   types.PrivValidator
	reach    func() Reach
	confirms func() bool

	mu              sync.Mutex
	policy          *policy
	view            view  // as of the last tick
	last            proof // in the sign state, unless a grant has followed it
	signStateBackup signStateBackup
	backupErr       error
	failure         failure // of the last vote
	lock            lock
	lockFiles       lockFiles
	presenceFile    presenceFile
	memo            memoFile
	looked, woke    time.Time     // see [Guard.noticeGap]
	fresh           time.Time     // see [Guard.startedAt]
	up              time.Duration // the machine's, when it looked
	keyUse          keyUseFile
	keyIsInUse      chan struct{}
	held            heldVotes
	claimant        claimant
	prevoted        prevotedFolder       // only consensus writes to it, once the guard is attached
	logged          loggedBlocks         // fixed from then on
	beforeVote      func(*cmtproto.Vote) // nil until then

	grantee crypto.PubKey                 // waits for a grant
	grant   *changeover.HeartbeatKeyGrant // the last that was signed

	knowledge  atomic.Pointer[knowledge]
	warrant    atomic.Pointer[changeover.HeartbeatKeyGrant] // the last that the signer gave
	owedSince  atomic.Pointer[time.Time]                    // see [timed]
	lastStatus atomic.Pointer[nodestatus.Signing]

	warrantFile string
	// A signer that refuses a warrant is asked again from this height, after a pause that doubles.
	warrantDue, warrantPause int64
	// signerPassed is the last height at which the signer said that it had no place left for one.
	signerPassed int64
}

var _ types.PrivValidator = (*Guard)(nil)

var (
	errWithheld = errors.New("withheld by the signing guard")
	errLocked   = errors.New("this key is locked on another block, and prevotes for that unless a later quorum has released it")
)

// New wraps a signer.
func New(cfg Config) (*Guard, error) {
	pub, err := cfg.Signer.GetPubKey()
	if err != nil {
		return nil, fmt.Errorf("ask the signer for its key: %w", err)
	}
	j, err := newPolicy(cfg, pub)
	if err != nil {
		return nil, fmt.Errorf("the signer's key: %w", err)
	}
	cfg.disk = cmp.Or(cfg.disk, new(reader))
	g := &Guard{chainID: cfg.ChainID, reach: cfg.Reach, confirms: cfg.Confirms, policy: j, fresh: cfg.LastBlock, keyIsInUse: make(chan struct{}), signStateBackup: readBackup(cfg.disk, cfg.BackupFile, cfg.ChainID, pub)}
	g.signer = timed{cfg.Signer, &g.owedSince}
	if cfg.recorder != nil {
		cfg.recorder.beside = g.signStateBackup.draftWith
	}
	g.warrantFile, j.voice.warrant = cfg.WarrantFile, readWarrant(cfg.WarrantFile, &j.voice)
	g.prevoted, g.lockFiles = prevotedFolderBeside(cfg.BackupFile), lockFilesBeside(cfg.SignStateFile, cfg.BackupFile)
	g.signStateBackup.remote = cfg.CallKey == nil || !cfg.CallKey.PubKey().Equals(pub)
	g.recollect(cfg, pub)
	g.recollectFormer(cfg.disk, cfg.FormerFolder)
	if w := j.voice.warrant; w != nil && w.Round == 0 {
		g.warrant.Store(w.grant())
	}
	g.recollectPresence(cfg)
	if cfg.disk.err != nil {
		return nil, fmt.Errorf("read what the key has signed: %w", cfg.disk.err)
	}
	g.presenceFile.save(j.presence) // before the node executes the block that shows a halt
	g.recollectSharing(cfg)
	g.claimant.votedSince = cfg.VotedSince
	if cfg.WatchLease != nil {
		g.claimant.state, g.claimant.outbox = cfg.WatchLease(pub.Address()), make(chan []byte, 1)
	}
	if g.claimant.state != nil {
		j.lease.self, j.lease.remote = holderOf(cfg.Home), g.signStateBackup.remote
	}
	g.recollectKeyUse(cfg)
	g.lastStatus.Store(new(g.status()))
	return g, nil
}

// recollect gathers what earlier lives left on the disk.
func (g *Guard) recollect(cfg Config, pub crypto.PubKey) {
	j, backup := g.policy, &g.signStateBackup
	var tenures []tenure
	g.lock, tenures = g.lockFiles.read(cfg.disk, cfg.ChainID, pub)
	j.lease.tenure.resume(cfg, tenures)
	j.keptPrecommit = backup.last[stepPrecommit-1].At
	for _, p := range backup.last {
		if p.At.after(j.kept) && !backup.damaged {
			j.kept = p.At
		}
		if backup.copied && p.At.after(g.lock.Lost.At) {
			g.lock.Lost = p // whatever was signed after the copy was made is lost
		}
		j.witness.seenSignatures.note(pub.Address(), p)
	}
	var err error
	g.last, err = readSignState(cfg.SignStateFile, cfg.ChainID, pub)
	cfg.disk.note(err)
	if cfg.loggedLock != nil && g.last.At.Round > 0 && g.last.At.after(j.kept) {
		g.lock.take(cfg.loggedLock()) // an unmodified node keeps it nowhere else, and consensus goes on if it cannot replay its log
	}
	if j.history = g.historyFound(cfg); j.history == partialHistory && g.last.At.after(g.lock.Lost.At) {
		g.lock.Lost = g.last
	}
	j.lostBefore = slices.MaxFunc([]Position{g.lock.Lost.At, {Height: g.lock.Restored}}, Position.compare)
	for _, c := range g.lock.LossReports {
		if c.Height > j.lossReports[c.from].Height {
			j.lossReports[c.from] = c
		}
	}
	g.lock.LossReports = j.lossReports.words()

	g.held.earlier = append(backup.precommits(j.kept.Height-1), g.prevoted.votes()...)
	signatures := slices.Clone(backup.last[:])
	if g.last.At.after(j.kept) {
		signatures = append(signatures, g.last)
	}
	for _, p := range signatures {
		g.lock.take(p)
		if vote := p.vote(pub.Address()); vote != nil {
			if p.At == j.keptPrecommit {
				vote.Extension, vote.ExtensionSignature = backup.extension.Data, backup.extension.Signature
			}
			g.held.earlier = append(g.held.earlier, vote)
		}
	}
}

// GetPubKey implements types.PrivValidator.
func (g *Guard) GetPubKey() (crypto.PubKey, error) { return g.signer.GetPubKey() }

// SignVote implements types.PrivValidator. Once the guard is attached, only consensus may call it.
func (g *Guard) SignVote(chainID string, vote *cmtproto.Vote) error {
	if g.beforeVote != nil {
		g.beforeVote(vote)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	defer g.prevoted.await()
	g.look()
	asked, err := *vote, g.policy.permit(votePosition(vote))
	if err == nil && g.lock.forbids(vote) {
		err = errLocked
	}
	if err != nil {
		g.held.hold(asked)
		return g.withheld(err)
	}
	g.beforeSigning(vote.Height)
	if err = g.signVote(chainID, vote); err != nil {
		g.retry(asked)
	}
	return err
}

// SignProposal implements types.PrivValidator.
func (g *Guard) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.look()
	if err := g.policy.permit(proposalPosition(proposal)); err != nil {
		return g.withheld(err)
	}
	g.beforeSigning(proposal.Height)
	if err := g.prepare(proposal.Height); err != nil {
		return err
	}
	if err := g.signer.SignProposal(chainID, proposal); err != nil {
		return err
	}
	g.remember(proposalProof(chainID, proposal))
	g.memo.noteSigned(proposalPosition(proposal))
	if errors.Is(g.backupErr, errStaleBackup) { // see [policy.mayHaveProposed]
		proposal.Signature = nil
		return fmt.Errorf("%w: %w", errWithheld, g.backupErr)
	}
	return nil
}

// Doubt says why the guard is withholding signatures or cannot get them, or nil if the key signs.
func (g *Guard) Doubt() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.policy.standing == doubting {
		return g.policy.why
	}
	return g.inability()
}

// SignedAt reports whether the key's last known signature is at a height.
func (g *Guard) SignedAt(height int64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.policy.remembered.Height == height
}

// look comes before each signature, since the next tick would be too late.
func (g *Guard) look() {
	g.noticeGap()
	g.readLease()
}

// prepare saves what must not be lost once the key has signed at a height.
func (g *Guard) prepare(height int64) error {
	if err := g.keepLock(height); err != nil {
		return err
	}
	g.signStateBackup.keepCommit(height - 1) // after the lock, since the backup then no longer shows that it was a copy
	return nil
}

func (g *Guard) keepLock(height int64) error {
	if j := g.policy; j.lostStateNow(height) && j.shown.At != (Position{}) {
		g.lock.Lost = j.shown
	}
	return g.lockFiles.keep(g.lockToSave(), height)
}

// lockToSave says what the home lacks, since a file that is written anew is no longer a copy.
func (g *Guard) lockToSave() lock {
	j := g.policy
	g.lock.Restored, g.lock.History, g.lock.Tenure = j.lostBefore.Height, j.historyToSave(), j.lease.tenure
	return g.lock
}

func (g *Guard) signVote(chainID string, vote *cmtproto.Vote) error {
	defer g.publish()
	if votePosition(vote) == g.policy.remembered {
		if err := repeat(g.last, chainID, vote); err != nil {
			return err
		}
	}
	err := g.prepare(vote.Height)
	if err == nil {
		err = g.signer.SignVote(chainID, vote)
	}
	if g.failure = (failure{vote.Height, err}); err != nil {
		return err
	}
	if vote.Type == cmtproto.PrecommitType {
		g.signStateBackup.extension = extension{vote.Extension, vote.ExtensionSignature}
	}
	g.remember(voteProof(chainID, vote))
	g.memo.noteVote(vote)
	// A sign state backup without this precommit would later be taken to show that the key holds no lock.
	if vote.Type == cmtproto.PrecommitType && errors.Is(g.backupErr, errStaleBackup) {
		vote.Signature, vote.ExtensionSignature = nil, nil
		return fmt.Errorf("%w: %w", errWithheld, g.backupErr)
	}
	return nil
}

// remember comes after the signer has saved its state, so that a crash never leaves the sign state backup ahead of it.
func (g *Guard) remember(p proof) {
	g.last = p
	g.policy.signed(p.At)
	g.policy.witness.seenSignatures.own.add(p)
	g.lock.take(p)
	g.backupErr = g.signStateBackup.keep(p)
}

// An outcome is what one tick leaves for the reactor to do.
type outcome struct {
	told    map[string]bulletin // by peer
	liars   map[string]error
	votes   []*cmtproto.Vote // signed at last or in an earlier life, and to be given to consensus
	trouble error            // with the sign state backup
}

// tick lets the policy weigh what the node sees and hears. note feeds the
// ledger; it must not call into consensus, which may be waiting for our lock.
func (g *Guard) tick(v view, heard map[string]bulletin, note func(*seenSignatures)) outcome {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.look()
	if v.Started.Before(g.woke) {
		v.Started, v.Moved, v.Voted = g.woke, false, nil
	}
	note(g.policy.witness.seenSignatures)
	v.Locked = v.Locked || g.lock.holdsAt(v.Height) // consensus may have lost its own
	v.SignerUnsure = g.signerUnsure(v)
	g.view = v
	g.retryBackup()
	o := outcome{trouble: g.backupErr}
	o.told, o.liars = g.policy.tick(v, heard)
	g.lock.review(v)
	g.keepLossReports(v)
	if g.policy.standing == sure && g.lock.History != wholeHistory || g.lock.Tenure.Shared != g.policy.lease.tenure.Shared {
		_ = g.keepLock(v.Height) // or else before its first signature
	}
	if v.Late && g.policy.votes(v) {
		_ = g.askSigner() // it is asked again
	}
	g.publish()
	o.votes = append(g.held.due(v), g.provenPrecommits(v)...)
	if g.policy.standing != doubting {
		// Also outside the set: at a new validator's first height it is too late, since its receipt has used the one before.
		if v.Following {
			g.seekWarrant(v.Height - 1)
		}
		g.unstick(v)
		o.votes = append(o.votes, g.release(v)...)
	} else {
		g.seekWarrantInDoubt(v)
	}
	g.seekWarrantInStall(v)
	o.votes = append(o.votes, g.dueAbstention()...)
	g.claim(v.Height - 1)
	g.reviewKeyUse(v)
	return o
}
