package signer

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/nodestatus"
)

// A failure is that of the signer, or of the disk, to give a vote that the policy allowed.
type failure struct {
	height int64
	err    error
}

// inability says why a key that may sign cannot, or nil. A failure lapses as blocks come, since
// a key that has lost its seat is asked for no more votes, and gets it back only by a heartbeat.
func (g *Guard) inability() error {
	switch {
	case errors.Is(g.backupErr, errStaleBackup):
		return fmt.Errorf("%w: %w", nodestatus.ErrCannotSign, g.backupErr)
	case g.failure.err != nil && g.view.Height <= g.failure.height+recentHeights:
		return fmt.Errorf("%w: %w", nodestatus.ErrCannotSign, g.failure.err)
	}
	return nil
}

// retryBackup finds that the disk has been mended, though no vote is asked for.
func (g *Guard) retryBackup() {
	if errors.Is(g.backupErr, errStaleBackup) && g.policy.age%retryTicks == 0 {
		g.backupErr = g.signStateBackup.keep(g.last)
	}
}

// silentAfter is how long a signer may take before that is reported. CometBFT's client gives up on a dead one only after minutes.
const silentAfter = 5 * time.Second

var errSilent = fmt.Errorf("%w: its signer has given no answer for over %s", nodestatus.ErrCannotSign, silentAfter)

// timed notes since when a signer has owed an answer, for those who cannot wait for it.
type timed struct {
	types.PrivValidator
	owedSince *atomic.Pointer[time.Time]
}

func (s timed) time(request func() error) error {
	asked := time.Now()
	s.owedSince.CompareAndSwap(nil, &asked)
	err := request()
	if err == nil || time.Since(asked) < silentAfter {
		s.owedSince.Store(nil)
	}
	return err
}

func (s timed) GetPubKey() (pub crypto.PubKey, err error) {
	err = s.time(func() error { pub, err = s.PrivValidator.GetPubKey(); return err })
	return pub, err
}

func (s timed) SignVote(chainID string, vote *cmtproto.Vote) error {
	return s.time(func() error { return s.PrivValidator.SignVote(chainID, vote) })
}

func (s timed) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	return s.time(func() error { return s.PrivValidator.SignProposal(chainID, proposal) })
}
