package signer

import (
	"time"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// EarlierVotes are those that a guard has found on its disk, and will give to consensus.
func (g *Guard) EarlierVotes() []*cmtproto.Vote { return g.held.earlier }

// CallAgain has a guard make a call, as one on a chain with leases does whenever a block is late.
func (g *Guard) CallAgain() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.policy.voice.last.Says |= leased
}

// HeardSince reports whether a guard has a validator's call from after some time.
func (g *Guard) HeardSince(validator crypto.PubKey, since time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.policy.probeTable[addressOf(validator)].signedAfter(since)
}
