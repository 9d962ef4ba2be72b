package mempool

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	errorsmod "cosmossdk.io/errors"
	cmtmempool "github.com/cometbft/cometbft/mempool"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/tip"
)

// Errors that begin with "catching up" tell a client that another node may do better.
// Those that say "may still take effect", "may have been saved" or "timed out waiting" leave the outcome open.
var (
	errNoBlock = fmt.Errorf("%w, or cut off, or the chain is slow: no block is known to have the transaction yet. "+
		"It waits here and may still take effect; send the same bytes to another node too", tip.ErrCatchingUp)
	errNoSeat = fmt.Errorf("%w, or crowded: too many clients are waiting for a block, so this call does not. "+
		"The transaction waits here and may still take effect; look it up, or send the same bytes again", tip.ErrCatchingUp)
	errNoCommit = errors.New("timed out waiting for tx to be included in a block")
	errOnlyKept = fmt.Errorf("%w: it is in no block yet, and may still take effect", cmtmempool.ErrTxInCache)
	errDropped  = errors.New("this node has dropped the transaction, which a block made invalid while it waited. " +
		"It may still take effect, or a copy of it may have under another hash: look at the account before paying again")
	errMaybeKept  = errors.New("the application refuses the transaction for now, but its mempool may have kept it, so it may still take effect")
	errNotYet     = fmt.Errorf("%w: it is not yet known here whether a block has run this very transaction, which may have been saved", tip.ErrCatchingUp)
	errUnsearched = errors.New("this very transaction may have been saved, or a copy of it, in a block that this node cannot search; ask one that has older blocks")

	errStopping       = fmt.Errorf("%w: this node is stopping, and has not kept the transaction", tip.ErrCatchingUp)
	errTooManyWaiters = fmt.Errorf("%w, or cut off: too many clients are waiting for an answer, so this node has not kept the transaction", tip.ErrCatchingUp)
)

// codeWords are those of which the SDK's clients make a code, wherever they stand in an error.
var codeWords = regexp.MustCompile(`(?i)(mempool is|tx too|tx already exists in) (full|large|cache)`)

// isTurnedAway is true of the refusals that overload brings.
func isTurnedAway(err error) bool { return errors.Is(err, ErrFull) || errors.Is(err, ErrAhead) }

// explained is an error that quotes a refusal.
type explained struct{ verdict, cause error }

func (e explained) Error() string {
	cause := e.cause.Error()
	if !isTurnedAway(e.cause) { // which are in our own words, and come by the thousand
		cause = codeWords.ReplaceAllString(strings.ToValidUTF8(cause, "\uFFFD"), "$1 '$2'")
	}
	return e.verdict.Error() + ": " + cause
}

func (e explained) Unwrap() []error { return []error{e.verdict, e.cause} }

var (
	errNotKept = errors.New("this node has not kept the transaction")
	errAdrift  = fmt.Errorf("%w, or cut off, so %w", tip.ErrCatchingUp, errNotKept)
)

// isAdrift reports whether a refusal says little of the chain. A node that is two blocks behind counts as waiting what those have run.
func isAdrift(now tip.Snapshot) bool {
	return now.Overdue || now.Standing < tip.Following || now.View.Proven > now.Height+1
}

// notKept is the answer for a transaction that may be valid elsewhere, or later.
func (f *Front) notKept(cause error) error {
	if refusal, refused := errors.AsType[Refusal](cause); refused && f.OwnCheck && refusal.Codespace == errorsmod.UndefinedCodespace {
		return explained{errMaybeKept, cause} // as an EVM's mempool does with a nonce that is ahead, or what it has already
	}
	if isAdrift(f.Tip.Now()) || errors.Is(cause, ErrAhead) || errors.Is(cause, ErrClosed) {
		return explained{errAdrift, cause}
	} else if refusal, refused := errors.AsType[Refusal](cause); refused {
		return explained{fmt.Errorf("%w, which the application refuses for now (%s %d)", errNotKept, refusal.Codespace, refusal.Code), cause}
	}
	return explained{errNotKept, cause}
}

// notRead is the answer of a node that takes no broadcast just now. It may have had the same bytes before.
func (f *Front) notRead(tx cmttypes.Tx, why error) error {
	if !errors.Is(why, errStopping) && !errors.Is(why, errTooManyWaiters) { // only these say that it has not kept them
		return why
	}
	switch key, last := tx.Key(), f.Tip.Last(); {
	case f.Backend.Holds(key):
		return errNoBlock
	case f.Blocks.ranAt(key) > 0, !f.Ledger.mayPlainlyRun(tx, last.Height) && f.Ledger.fateOf(f.Ledger.termsOf(tx), last).end != nil:
		return errNotYet
	}
	return why
}
