package mempool

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/copies"
	"example.org/changeover/node/internal/lazy"
	"example.org/changeover/node/internal/txindex"
)

const (
	// verdictPatience is how long a refusal waits for the index to reach the last block, and for a turn to search it.
	verdictPatience = 2 * time.Second
	searchPatience  = 200 * time.Millisecond
	// signaturesSought is more than the SDK lets a transaction have by default.
	signaturesSought = 16
	// shortestSignature keeps a stranger from a search for nothing, which CometBFT takes for the start of many values.
	shortestSignature = 32
)

var searchesAtOnce = max(1, runtime.GOMAXPROCS(0)/4)

// verdict is the last word on a transaction that does not wait here: the block that ran it, or a code if none has and none can.
// It returns neither an answer nor an error if a block may yet run it. cause is why the backend does not hold it, and may be nil.
func (f *Front) verdict(ctx context.Context, r Request, cause error) (*Answer, error) {
	brief, cancel := context.WithTimeout(ctx, verdictPatience)
	defer cancel()
	t, last := f.Ledger.termsOf(r.Tx), f.Tip.Last()
	fate := f.Ledger.fateOf(t, last)
	refusal, refused := errors.AsType[Refusal](cause)
	malformed := refused && fate.end == nil && f.isMalformed(r.Tx, refusal)
	if malformed {
		fate.end, fate.neverRan = cause, true
	} else if !refused && fate.end != nil {
		cause = fate.end
	}
	if fate.end != nil || len(t.claims) == 0 {
		run, err := f.findRun(brief, r, t, fate, last.Height)
		switch {
		case run != nil:
			return f.ranAnswer(ctx, r, run.Height, run)
		case errors.Is(err, copies.ErrCopied):
			return nil, err
		case err != nil && fate.end != nil:
			return nil, explained{err, cause}
		}
	}
	if fate.end == nil || fate.expired && (!refused || !refusal.isForDeadline()) { // an application need not heed deadlines
		return nil, nil
	}
	if malformed && hasEnvelope(r.Tx) { // the next version may take it
		return nil, nil
	}
	if !malformed && f.Ledger.fateOf(t, f.vouched()).end == nil && f.Tip.AwaitVouched(brief, last.Height) != nil {
		return nil, explained{errNotYet, cause}
	}
	if refused {
		return &Answer{Check: *refusal.ResponseCheckTx}, nil
	}
	codespace, code, log := errorsmod.ABCIInfo(cause, false)
	return &Answer{Check: abci.ResponseCheckTx{Codespace: codespace, Code: code, Log: log}}, nil
}

func (r Refusal) isForDeadline() bool {
	return r.Codespace == sdkerrors.RootCodespace && (r.Code == sdkerrors.ErrTxTimeoutHeight.ABCICode() || r.Code == sdkerrors.ErrTxTimeout.ABCICode())
}

// hasEnvelope is false of bytes that lack even the envelope of a transaction, which no version of an application can run.
func hasEnvelope(tx cmttypes.Tx) bool {
	var raw txtypes.TxRaw
	return raw.Unmarshal(tx) == nil && len(raw.BodyBytes) > 0 && len(raw.AuthInfoBytes) > 0
}

// isMalformed needs the application to have said so too, since its BaseApp may have a decoder that reads more.
func (f *Front) isMalformed(tx cmttypes.Tx, refusal Refusal) bool {
	defer f.AppTurn()()
	defer f.Ledger.awaitDecoding(tx)()
	codespace, code, _ := errorsmod.ABCIInfo(FlawOf(f.Ledger.decode, tx), false)
	return codespace == refusal.Codespace && code == refusal.Code
}

// ranAnswer waits until the block is vouched for, since the client's next query is answered at that height.
// Code 0 is true without that, and so comes once the call can wait no longer. A result is not.
func (f *Front) ranAnswer(ctx context.Context, r Request, height int64, run *abci.TxResult) (*Answer, error) {
	if f.Tip.Await(ctx, height) != nil {
		return nil, errNoBlock
	}
	if r.Seat != nil && f.Tip.Vouched() < height {
		var cancel func()
		ctx, cancel = lazy.Either(ctx, r.Seat)
		defer cancel()
	}
	if f.Tip.AwaitVouched(ctx, height) != nil && r.Mode == Commit {
		return nil, errNoBlock
	}
	return &Answer{Run: run}, nil
}

// findRun returns the place where a block up to a height ran a transaction. With no error either, none ran it or a copy of it.
// It looks for the hash even if the state says that none did: an upgrade may have changed what is well formed.
func (f *Front) findRun(ctx context.Context, r Request, t terms, fate fate, height int64) (*abci.TxResult, error) {
	cannotHave := fate.inTurn || fate.neverRan && !hasEnvelope(r.Tx)
	if f.Index == nil && cannotHave {
		return nil, nil
	} else if f.Index == nil {
		return nil, errUnsearched
	}
	for f.Index.Last() < height {
		if !wait.Sleep(ctx, 5*time.Millisecond) {
			return nil, errNotYet
		}
	}
	endTurn, err := f.searches.Await(ctx, r.From)
	if err != nil {
		return nil, errNotYet
	}
	defer endTurn()
	found, searched, failure := f.Index.Tx(ctx, r.Tx.Hash())
	if found != nil && ran(&found.Result) {
		return found, nil
	} else if cannotHave || fate.neverRan && failure == nil && searched.First <= 1 {
		return nil, nil
	}
	rival, err := f.rivalOf(ctx, r.Tx, t.claims)
	switch err = errors.Join(failure, err); {
	case rival != nil && bytes.Equal(rival.Tx, r.Tx):
		return rival, nil
	case rival != nil && (copies.IsCopy(rival.Tx, r.Tx) || copies.IsAssembly(rival.Tx, r.Tx)):
		return nil, copies.ErrCopied
	case rival != nil:
		return nil, nil
	case errors.Is(err, txindex.ErrFilling):
		return nil, errNotYet
	case errors.Is(err, txindex.ErrNoIndex):
		return nil, fmt.Errorf("%w: %w", errUnsearched, err)
	case err != nil || searched.First > 1 || !f.IndexesAll:
	case len(t.claims) == 0: // unordered, so nothing need have taken its place
		return nil, nil
	case f.Index.Names(sdk.EventTypeTx + "." + sdk.AttributeKeyAccountSequence): // what used the sequence left no event, as a copy that took effect would have
		return nil, nil
	}
	return nil, errUnsearched
}

// rivalOf returns what has used a transaction's first claim or, if it makes none, its signature; or nil. It goes by the ante handler's events.
func (f *Front) rivalOf(ctx context.Context, tx cmttypes.Tx, claims []Claim) (*abci.TxResult, error) {
	ctx, cancel := context.WithTimeout(ctx, searchPatience)
	defer cancel()
	if len(claims) > 0 {
		first := fmt.Sprintf("%s/%d", sdk.AccAddress(claims[0].Account), claims[0].Sequence)
		return f.findByEvent(ctx, sdk.AttributeKeyAccountSequence, first, func(other cmttypes.Tx) bool {
			return slices.Contains(f.Ledger.termsOf(other).claims, claims[0]) // a chain's own handler may leave that event of an unordered transaction too
		})
	}
	signatures := slices.DeleteFunc(copies.Signatures(tx), func(signature []byte) bool { return len(signature) < shortestSignature })
	for _, signature := range signatures[:min(len(signatures), signaturesSought)] {
		rival, err := f.findByEvent(ctx, sdk.AttributeKeySignature, base64.StdEncoding.EncodeToString(signature), func(other cmttypes.Tx) bool {
			return copies.IsCopy(other, tx)
		})
		if rival != nil || err != nil {
			return rival, err
		}
	}
	return nil, nil
}

func (f *Front) findByEvent(ctx context.Context, key, value string, fits func(cmttypes.Tx) bool) (*abci.TxResult, error) {
	q, err := query.New(fmt.Sprintf("%s.%s='%s'", sdk.EventTypeTx, key, value))
	if err != nil {
		return nil, err
	}
	found, err := txindex.HeldTxs(ctx, f.Index, q)
	for _, other := range found {
		if fits(other.Tx) {
			return other, nil
		}
	}
	return nil, err
}
