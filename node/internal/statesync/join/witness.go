package join

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cometbft/cometbft/light"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/admit"
)

// Validators who have left can still sign a block that follows from the trusted one. Only another server can show that up.

var errFork = errors.New("two RPC servers show different blocks that the chain's validators have signed")

// crossCheck holds an answer against what the other servers have proven: it must follow from that too.
func (l *lightClient) crossCheck(ctx context.Context, a answer) (err error) {
	defer admit.Recover(&err)
	ctx, cancel := context.WithTimeout(ctx, lightTimeout)
	defer cancel()
	a.from.forget()
	for _, other := range l.dialled {
		known := other.verified.atOrBelow(a.block.Height)
		if other == a.from || known == nil || known.Height <= l.trust.Height {
			continue
		}
		if err := a.from.leadsOn(ctx, known, a.block); err != nil {
			if own, failure := a.from.block(ctx, known.Height); failure == nil && !sameBlock(own, known) {
				return fmt.Errorf("%w, at height %d: the other is %s", errFork, known.Height, other.rpc)
			}
			return fmt.Errorf("its block %d does not follow from block %d of %s: %w", a.block.Height, known.Height, other.rpc, err)
		}
	}
	return nil
}

// hearWitnesses is for an answer that one server alone has proven. Another may be honest and prove nothing, as when
// it has pruned the trusted block. That cannot be told from a liar, so the answer must fit the chain that it shows.
func (l *lightClient) hearWitnesses(ctx context.Context, a answer) (err error) {
	defer admit.Recover(&err)
	ctx, cancel := context.WithTimeout(ctx, lightTimeout)
	defer cancel()
	for _, witness := range l.dialled {
		if witness == a.from || witness.latest == nil || witness.latest.Height < l.trust.Height {
			continue
		}
		if err := witness.bearsOut(ctx, a); err != nil {
			return fmt.Errorf("only %s proves block %d, and it does not fit the chain of %s: %w: name another in rpc_servers",
				a.from.rpc, a.block.Height, witness.rpc, err)
		}
	}
	return nil
}

// bearsOut fails unless another server's answer is on the same chain as the latest block that this one has shown.
func (s *server) bearsOut(ctx context.Context, a answer) error {
	s.forget()
	// It has the prover's connection and none of its blocks, since what it verifies rests on a block that is not proven.
	prover := &server{rpc: a.from.rpc, chainID: s.chainID, trust: s.trust, lead: a.from.lead, fetches: map[int64]*fetch{}, verified: verified{s.latest}}
	shown, err := s.latest, error(nil)
	if shown.Height > a.block.Height {
		shown, err = s.unverified(ctx, a.block.Height)
	}
	if err != nil {
		if shown, err = prover.descend(ctx, a.block.Height); err != nil {
			return err
		}
	} else if sameBlock(shown, a.block) && !samePriorities(shown.ValidatorSet, a.block.ValidatorSet) {
		return errProposers
	}
	return prover.leadsOn(ctx, shown, a.block)
}

// leadsOn fails unless a block is another, or the server can prove it from that lower one.
func (s *server) leadsOn(ctx context.Context, from, block *cmttypes.LightBlock) error {
	switch {
	case from.Height == block.Height && !sameBlock(from, block):
		return errors.New("their hashes differ")
	case from.Height == block.Height, light.HeaderExpired(from.SignedHeader, s.trust.Period, time.Now()):
		return nil
	}
	return s.climb(ctx, from, block)
}

func sameBlock(a, b *cmttypes.LightBlock) bool { return bytes.Equal(a.Hash(), b.Hash()) }
