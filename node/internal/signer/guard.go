package signer

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	changeover "example.org/changeover/x/changeover/types"
)

// Config says what a guard protects.
type Config struct {
	ChainID string
	Signer  types.PrivValidator
	// LastSigned is what the sign state on this disk says. See Open.
	LastSigned Position
	// Adopting says that a remote signer has been at work here without a guard. It has left no
	// sign state on this disk, and yet nothing is lost: the consensus log has its votes and its lock.
	Adopting bool
	// Neighbours are the ids of the persistent peers. Waiting is shorter when all have answered.
	Neighbours []string
	// BackupFile, if set, is a file for a second copy of the last signatures.
	// It should be somewhere that isn't wiped or restored with the data. The last commit is kept beside it.
	BackupFile string
	// CallKey signs this validator's part in a roll call. If it is not the consensus
	// key, it needs the signer's warrant, which is kept in WarrantFile.
	CallKey     crypto.PrivKey
	WarrantFile string
}

// Guard is a signer that withholds signatures until they are safe. It signs
// nothing until it is attached to a running node.
type Guard struct {
	chainID string
	signer  types.PrivValidator

	mu              sync.Mutex
	policy          *policy
	view            view // as of the last tick
	signStateBackup signStateBackup
	backupErr       error
	// lostVotes are those in the sign state backup that the sign state doesn't know.
	// They may never have left this machine, and can't be signed again.
	lostVotes []*cmtproto.Vote
	// lostCommit decided the height below them. It is cast if the node finds itself there.
	lostCommit   []*cmtproto.Vote
	commitBackup commitBackup
	// Consensus asks for each vote once, and then waits for a quorum that may
	// need it. So the latest of each step is kept, to be cast when it is safe.
	heldPrevote, heldPrecommit *cmtproto.Vote

	grantee crypto.PubKey                 // waits for a grant
	grant   *changeover.HeartbeatKeyGrant // the last that was signed

	warrantFile     string
	warrantsRefused int
}

var _ types.PrivValidator = (*Guard)(nil)

var errWithheld = errors.New("withheld by the signing guard")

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
	g := &Guard{chainID: cfg.ChainID, signer: cfg.Signer, policy: j, signStateBackup: readBackup(cfg.BackupFile, cfg.ChainID, pub)}
	g.warrantFile, j.voice.warrant = cfg.WarrantFile, readWarrant(cfg.WarrantFile, &j.voice)
	j.keptPrecommit = g.signStateBackup.last[stepPrecommit-1].At
	for _, p := range g.signStateBackup.last {
		if p.At.after(j.kept) {
			j.kept = p.At
		}
		j.witness.seenSignatures.note(pub.Address(), p)
		if vote := p.vote(pub.Address()); vote != nil && p.At.after(cfg.LastSigned) {
			if vote.Type == cmtproto.PrecommitType {
				vote.Extension, vote.ExtensionSignature = g.signStateBackup.extension.Data, g.signStateBackup.extension.Signature
			}
			g.lostVotes = append(g.lostVotes, vote)
		}
	}
	g.commitBackup = commitBackupBeside(cfg.BackupFile)
	g.lostCommit = g.commitBackup.precommits(j.kept.Height - 1)
	return g, nil
}

// GetPubKey implements types.PrivValidator.
func (g *Guard) GetPubKey() (crypto.PubKey, error) { return g.signer.GetPubKey() }

// SignVote implements types.PrivValidator.
func (g *Guard) SignVote(chainID string, vote *cmtproto.Vote) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.policy.permit(votePosition(vote)); err != nil {
		g.hold(*vote)
		return fmt.Errorf("%w: %w", errWithheld, err)
	}
	g.beforeSigning(vote.Height)
	return g.signVote(chainID, vote)
}

// SignProposal implements types.PrivValidator.
func (g *Guard) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.policy.permit(proposalPosition(proposal)); err != nil {
		return fmt.Errorf("%w: %w", errWithheld, err)
	}
	g.beforeSigning(proposal.Height)
	if err := g.signer.SignProposal(chainID, proposal); err != nil {
		return err
	}
	g.remember(proposalProof(chainID, proposal))
	return nil
}

// Doubt says why the guard is withholding signatures, or nil if it isn't.
func (g *Guard) Doubt() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.policy.standing == doubting {
		return g.policy.why
	}
	return nil
}

func (g *Guard) signVote(chainID string, vote *cmtproto.Vote) error {
	if err := g.signer.SignVote(chainID, vote); err != nil {
		return err
	}
	if vote.Type == cmtproto.PrecommitType {
		g.signStateBackup.extension = extension{vote.Extension, vote.ExtensionSignature}
	}
	g.remember(voteProof(chainID, vote))
	// A sign state backup without this precommit would later be taken to show that the key holds no lock.
	if vote.Type == cmtproto.PrecommitType && errors.Is(g.backupErr, errStaleBackup) {
		vote.Signature, vote.ExtensionSignature = nil, nil
		return fmt.Errorf("%w: %w", errWithheld, g.backupErr)
	}
	return nil
}

// remember comes after the signer has saved its state, so that a crash never leaves the sign state backup ahead of it.
func (g *Guard) remember(p proof) {
	g.policy.signed(p.At)
	g.commitBackup.keep(p.At.Height - 1)
	g.backupErr = g.signStateBackup.keep(p)
}

func (g *Guard) hold(vote cmtproto.Vote) {
	if vote.Type == cmtproto.PrevoteType {
		g.heldPrevote = &vote
	} else {
		g.heldPrecommit = &vote
	}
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
	note(g.policy.witness.seenSignatures)
	g.view = v
	o := outcome{trouble: g.backupErr}
	o.told, o.liars = g.policy.tick(v, heard)
	// These are signed already, so no doubt holds them back.
	if len(g.lostCommit) > 0 && v.Following && v.Height >= g.lostCommit[0].Height {
		o.votes, g.lostCommit = g.lostCommit, nil
	}
	if g.policy.standing != doubting {
		if g.policy.votes(v) {
			g.seekWarrant(v.Height - 1)
		}
		o.votes, g.lostVotes = slices.Concat(o.votes, g.lostVotes, g.release(v.Height)), nil
	}
	return o
}

// release signs the held votes, in order. To the network they are merely late.
func (g *Guard) release(height int64) (signed []*cmtproto.Vote) {
	held := []*cmtproto.Vote{g.heldPrevote, g.heldPrecommit}
	g.heldPrevote, g.heldPrecommit = nil, nil
	if held[0] != nil && held[1] != nil && votePosition(held[0]).after(votePosition(held[1])) {
		held[0], held[1] = held[1], held[0]
	}
	for _, vote := range held {
		if vote == nil || vote.Height < height || g.policy.permit(votePosition(vote)) != nil {
			continue
		}
		// The signer refuses a vote that consensus asked for while replaying
		// its log, if the earlier life had got further.
		if g.signVote(g.chainID, vote) == nil {
			signed = append(signed, vote)
		}
	}
	return signed
}
