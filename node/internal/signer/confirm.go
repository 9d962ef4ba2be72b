package signer

import (
	"sync"
	"sync/atomic"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A standby on the holder's remote signer may vote with no lease, and so without the holder's hearing of it. Only the
// signer can tell that none has: it gives its last signature again, and no earlier one.

const (
	confirmEvery, confirmedFor = time.Second, 3 * time.Second
	// confirmWait is the longest that an answer is waited for. A later one serves the next time.
	confirmWait = 100 * time.Millisecond
)

// confirming is a remote signer that can be asked whether this node's last signature is still its own last.
type confirming struct {
	types.PrivValidator
	once    types.PrivValidator // the same, asked with no retries
	chainID string
	address types.Address

	mu   sync.Mutex // so that the signer is never asked to go back
	last proof

	confirmed atomic.Pointer[time.Time]
	asking    atomic.Bool
}

func (c *confirming) SignVote(chainID string, vote *cmtproto.Vote) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.PrivValidator.SignVote(chainID, vote)
	if err == nil {
		c.note(voteProof(chainID, vote))
	}
	return err
}

func (c *confirming) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.PrivValidator.SignProposal(chainID, proposal)
	if err == nil {
		c.note(proposalProof(chainID, proposal))
	}
	return err
}

func (c *confirming) note(last proof) {
	c.last = last
	c.confirmed.Store(new(time.Now()))
}

// confirms is [Config.Confirms].
func (c *confirming) confirms() bool {
	within := func(age time.Duration) bool {
		at := c.confirmed.Load()
		return at != nil && time.Since(*at) < age
	}
	if !within(confirmEvery) && c.asking.CompareAndSwap(false, true) {
		answered := make(chan struct{})
		go func() {
			defer close(answered)
			pause := confirmedFor // a signer may log a refusal as an attack
			if c.ask() {
				pause = 0
			}
			time.AfterFunc(pause, func() { c.asking.Store(false) })
		}()
		select {
		case <-answered:
		case <-time.After(confirmWait):
		}
	}
	return within(confirmedFor)
}

// ask needs no leave of [policy.rule], since it is for the very bytes that the key last signed.
func (c *confirming) ask() (repeated bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if vote := c.last.vote(c.address); vote != nil {
		repeated = c.once.SignVote(c.chainID, vote) == nil
	} else if proposal := c.last.proposal(); proposal != nil {
		repeated = c.once.SignProposal(c.chainID, proposal) == nil
	}
	if repeated {
		c.note(c.last)
	}
	return repeated
}

// SignsAlone reports whether a remote signer has just shown that no other node has used it since this one did. It waits only for a moment.
func (g *Guard) SignsAlone() bool { return g.confirms == nil || g.confirms() }

// signerUnsure is [view.SignerUnsure]. It asks only in a stall, and only if the node's word could count.
func (g *Guard) signerUnsure(v view) bool {
	asks := v.Late && g.policy.votes(v) && (g.policy.standing == sure || !g.policy.lostStateLately(v.Height))
	return g.confirms != nil && (!asks || !g.confirms())
}
