package guard

import (
	"fmt"
	"sync"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// Config says what a guard protects.
type Config struct {
	ChainID string
	Signer  types.PrivValidator
	// LastSigned is what the sign state on this disk says. See Open.
	LastSigned Position
	// Neighbours are the ids of the persistent peers. Waiting is shorter when all have answered.
	Neighbours []string
}

// Guard is a signer that withholds signatures until they are safe. It signs
// nothing until it is attached to a running node.
type Guard struct {
	chainID string
	signer  types.PrivValidator

	mu    sync.Mutex
	judge *judge
	// Consensus asks for each vote once, and then waits for a quorum that may
	// need it. So the latest of each step is kept, to be cast when it is safe.
	heldPrevote, heldPrecommit *cmtproto.Vote
}

var _ types.PrivValidator = (*Guard)(nil)

// New wraps a signer.
func New(cfg Config) (*Guard, error) {
	pub, err := cfg.Signer.GetPubKey()
	if err != nil {
		return nil, fmt.Errorf("ask the signer for its key: %w", err)
	}
	j, err := newJudge(cfg.ChainID, pub, cfg.LastSigned, cfg.Neighbours)
	if err != nil {
		return nil, fmt.Errorf("the signer's key: %w", err)
	}
	return &Guard{chainID: cfg.ChainID, signer: cfg.Signer, judge: j}, nil
}

// GetPubKey implements types.PrivValidator.
func (g *Guard) GetPubKey() (crypto.PubKey, error) { return g.signer.GetPubKey() }

// SignVote implements types.PrivValidator.
func (g *Guard) SignVote(chainID string, vote *cmtproto.Vote) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	at := votePosition(vote)
	if err := g.judge.permit(at); err != nil {
		g.hold(*vote)
		return fmt.Errorf("withheld by the signing guard: %w", err)
	}
	return g.sign(at, func() error { return g.signer.SignVote(chainID, vote) })
}

// SignProposal implements types.PrivValidator.
func (g *Guard) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	at := proposalPosition(proposal)
	if err := g.judge.permit(at); err != nil {
		return fmt.Errorf("withheld by the signing guard: %w", err)
	}
	return g.sign(at, func() error { return g.signer.SignProposal(chainID, proposal) })
}

// Doubt says why the guard is withholding signatures, or nil if it isn't.
func (g *Guard) Doubt() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.judge.standing == doubting {
		return g.judge.why
	}
	return nil
}

func (g *Guard) sign(at Position, sign func() error) error {
	if err := sign(); err != nil {
		return err
	}
	g.judge.signed(at)
	return nil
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
	bulletin bulletin
	liars    map[string]error
	votes    []*cmtproto.Vote // signed at last, and to be given to consensus
}

// tick lets the judge weigh what the node sees and hears. note feeds the
// ledger; it must not call into consensus, which may be waiting for our lock.
func (g *Guard) tick(v view, heard map[string]bulletin, note func(*ledger)) outcome {
	g.mu.Lock()
	defer g.mu.Unlock()
	note(g.judge.witness.ledger)
	var o outcome
	o.bulletin, o.liars = g.judge.tick(v, heard)
	if g.judge.standing != doubting {
		o.votes = g.release(v.Height)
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
		if vote == nil || vote.Height < height || g.judge.permit(votePosition(vote)) != nil {
			continue
		}
		// The signer refuses a vote that consensus asked for while replaying
		// its log, if the earlier life had got further.
		if g.sign(votePosition(vote), func() error { return g.signer.SignVote(g.chainID, vote) }) == nil {
			signed = append(signed, vote)
		}
	}
	return signed
}
