package ibcclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/internal/pace"
	"example.org/changeover/internal/wait"
)

const (
	rebroadcastEvery = 2 * time.Second
	inclusionTimeout = time.Minute
	blindBlocks      = 3 // in which a transaction that cannot be looked up has most likely run
)

// Submitter gets messages into one chain. [Account] is the real one.
type Submitter interface {
	// Address is the signer that the messages must name.
	Address() string
	// Submit sends the messages as one transaction and waits for its block. If the chain says no,
	// the error is a [*Refusal]. After any other error the transaction may still take effect.
	Submit(ctx context.Context, msgs ...sdk.Msg) (*Receipt, error)
}

// Receipt describes a transaction that is in a block and succeeded.
type Receipt struct {
	Hash   []byte
	Height int64
	Events []abci.Event
}

// Attribute is the value of key in the first event of the given type.
func (r *Receipt) Attribute(eventType, key string) (string, error) {
	for _, event := range r.Events {
		if event.Type != eventType {
			continue
		}
		if value, ok := Attributes(event)[key]; ok {
			return value, nil
		}
	}
	return "", fmt.Errorf("transaction %X has no %s.%s", r.Hash, eventType, key)
}

// Attributes are an event's values, by key.
func Attributes(event abci.Event) map[string]string {
	values := make(map[string]string, len(event.Attributes))
	for _, attribute := range event.Attributes {
		values[attribute.Key] = attribute.Value
	}
	return values
}

// noBlockYet is how an SDK node refuses every signature between its start and its first commit. It takes itself
// to be at genesis, where all accounts sign with the number 0. That is the endpoint's trouble, and not the chain's "no".
const noBlockYet = "please verify account number (0)"

// catchingUp is how a node of ours says that its state may be old, so that another may do better.
const catchingUp = "catching up"

// lacksEarlier also comes after catchingUp. But a node names the sequence that it expects with it only once a fresh block has confirmed the gap.
const lacksEarlier = "lacks an earlier transaction of the signer"

// refusedForNow is how a node of ours that is at the tip passes on the application's refusal of bytes that may be valid later.
var refusedForNow = regexp.MustCompile(`(?s)this node has not kept the transaction, which the application refuses for now \((\S*) (\d+)\): (.*)`)

// Broadcast hands a signed transaction to a mempool. It is no error if the node already has it.
func (c *Chain) Broadcast(ctx context.Context, tx []byte) error {
	refusal, err := callEndpoints(ctx, c, func(ctx context.Context, e *endpoint) (*Refusal, error) {
		// A node of ours may wait for the block, and hold up the account's next transaction. Stock nodes ignore "hasty".
		var result coretypes.ResultBroadcastTx
		_, err := e.plain.Call(ctx, "broadcast_tx_sync", map[string]any{"tx": cmttypes.Tx(tx), "hasty": true}, &result)
		refusal, err := refusalIn(result, err)
		switch {
		case refusal != nil && strings.Contains(refusal.Log, noBlockYet):
			return nil, fmt.Errorf("the node seems to have committed no block since it started: %s", refusal.Log)
		case refusal != nil && isLocal(refusal):
			return nil, refusal // so that the next endpoint is asked
		}
		return refusal, err
	})
	if refusal != nil {
		return refusal
	}
	return err
}

// refusalIn reads the application's "no" from a stock node's code, or from the error that a node of ours gives unless the bytes can never run.
func refusalIn(result coretypes.ResultBroadcastTx, err error) (*Refusal, error) {
	if err == nil {
		if result.Code == abci.CodeTypeOK || errors.Is(&Refusal{result.Codespace, result.Code, ""}, sdkerrors.ErrTxInMempoolCache) {
			return nil, nil
		}
		return &Refusal{result.Codespace, result.Code, result.Log}, nil
	}
	text := err.Error()
	if said := refusedForNow.FindStringSubmatch(text); said != nil {
		code, _ := strconv.ParseUint(said[2], 10, 32)
		return &Refusal{said[1], uint32(code), said[3]}, nil
	}
	switch {
	case strings.Contains(text, mempool.ErrTxInCache.Error()):
		return nil, nil
	case sequenceMismatch.MatchString(text) && (!strings.Contains(text, catchingUp) || strings.Contains(text, lacksEarlier)):
		return &Refusal{sdkerrors.ErrWrongSequence.Codespace(), sdkerrors.ErrWrongSequence.ABCICode(), text}, nil
	}
	return nil, err
}

// isLocal reports whether a refusal is by one node's own settings or load, and says nothing of the others.
func isLocal(refusal error) bool {
	return errors.Is(refusal, sdkerrors.ErrInsufficientFee) || errors.Is(refusal, sdkerrors.ErrMempoolIsFull)
}

var errInNoBlock = errors.New("in no block yet")

// await waits for a broadcast transaction to be in a block. It offers the transaction again now and
// then, which both survives the death of the node that held it and reveals that it was evicted.
func (c *Chain) await(ctx context.Context, tx []byte, quick shortcut) (*Receipt, error) {
	ctx, cancel := context.WithTimeout(pace.As(ctx, pace.Polling), inclusionTimeout)
	defer cancel()
	hash := cmttypes.Tx(tx).Hash()

	var overtaken error // its sequence is used up: by itself, if the index is only late
	var unseen error    // why the last look did not find it
	var blindSince int64
	look := func() (*Receipt, error) {
		if quick != nil && overtaken == nil {
			switch receipt, err := quick(ctx); {
			case err != nil:
				return nil, err
			case receipt != nil:
				receipt.Hash = hash
				return receipt, nil
			}
			quick = nil
		}
		return c.receipt(ctx, hash)
	}
	for offered, offering := time.Now(), ctx; wait.For(ctx, pollInterval) == nil; {
		receipt, err := look()
		if err == nil || isRefusal(err) {
			return receipt, err
		}
		if ctx.Err() == nil {
			unseen = err
		}
		// No endpoint will ever show it. It is given its time all the same, or the caller would pay for its work again.
		if errors.Is(err, ErrNoIndex) && !errors.Is(err, ErrNotIndexed) {
			height, _ := c.polledHeight(ctx)
			if blindSince = cmp.Or(blindSince, height); height >= blindSince+blindBlocks {
				return nil, fmt.Errorf("transaction %X was sent, but cannot be looked up: %w", hash, err)
			}
		}
		if time.Since(offered) < rebroadcastEvery {
			continue
		}
		offered, offering = time.Now(), c.movedOn(offering) // an endpoint may take a transaction and pass it on to nobody
		switch err := c.offerAgain(offering, tx); {
		case errors.Is(err, sdkerrors.ErrWrongSequence) && overtaken != nil:
			// Not a Refusal: we cannot be sure that it had no effect.
			return nil, fmt.Errorf("%s: transaction %X was not seen in a block: %s", c.id, hash, err.Error())
		case errors.Is(err, sdkerrors.ErrWrongSequence):
			overtaken = err
		case errors.Is(err, sdkerrors.ErrTxTimeoutHeight): // not a Refusal either
			return nil, fmt.Errorf("%s: transaction %X was seen %w, and has expired: the validators may want a higher gas price", c.id, hash, errInNoBlock)
		case isRefusal(err) && !isLocal(err): // or else the node that took it may hold it still
			return nil, err
		}
	}
	return nil, fmt.Errorf("%s: transaction %X is %w: %w (%v)", c.id, hash, errInNoBlock, ctx.Err(), unseen) //nolint:errorlint // that is no cause to match
}

// offerAgain also goes to the endpoints that are behind, which have no turns. Their answers are about the past.
func (c *Chain) offerAgain(ctx context.Context, tx []byte) error {
	_, chosen := c.Chosen(ctx)
	for i, e := range c.endpoints {
		if !chosen && e.behind.Load() {
			go func() { _ = c.Broadcast(c.Only(ctx, i), tx) }()
		}
	}
	return c.Broadcast(InTurn(ctx), tx)
}

// CheckIndexes fails with [ErrNoIndex] if any endpoints say that they have none, and names them.
func (c *Chain) CheckIndexes(ctx context.Context) error {
	lacking := make([]error, len(c.endpoints))
	var asking sync.WaitGroup
	for i := range c.endpoints {
		asking.Go(func() {
			if _, err := c.receipt(c.Only(ctx, i), cmttypes.Tx(nil).Hash()); errors.Is(err, ErrNoIndex) {
				lacking[i] = errors.Unwrap(err)
			}
		})
	}
	asking.Wait()
	return errors.Join(lacking...)
}

func (c *Chain) receipt(ctx context.Context, hash []byte) (*Receipt, error) {
	tx, err := callEndpoints(ctx, c, func(ctx context.Context, e *endpoint) (committedTx, error) {
		tx, err := e.tx(ctx, hash)
		switch {
		case err == nil && tx.Height == 0:
			err = errors.New("the answer names no block")
		case err != nil && strings.Contains(err.Error(), "indexing is disabled"):
			err = fmt.Errorf("%s %w", e.name, ErrNoIndex)
		case err != nil && strings.Contains(err.Error(), "not found"):
			err = fmt.Errorf("%w: %w", ErrNotIndexed, err)
		}
		return tx, err
	})
	if err != nil {
		return nil, err
	}
	if outcome := tx.Result; outcome.Code != abci.CodeTypeOK {
		return nil, &Refusal{outcome.Codespace, outcome.Code, outcome.Log}
	}
	return &Receipt{Hash: hash, Height: tx.Height, Events: tx.Result.Stock().Events}, nil
}

// tooLarge is in the words of a block's limit, a mempool's, the RPC server's and a proxy's. None of them has a code.
var tooLarge = regexp.MustCompile(`(?i)tx size is too big|tx too '?large|transaction is too large|request body too large|status: 413`)

var noRoom = regexp.MustCompile(`mempool is '?full|mempool has no room`)

// IsTooLarge reports whether a transaction was turned away for its size in bytes.
func IsTooLarge(err error) bool {
	return err != nil && (errors.Is(err, sdkerrors.ErrTxTooLarge) || tooLarge.MatchString(err.Error()))
}

// FoundNoRoom reports whether a transaction was turned away by a mempool that is full.
func FoundNoRoom(err error) bool {
	return err != nil && (errors.Is(err, sdkerrors.ErrMempoolIsFull) || noRoom.MatchString(err.Error()))
}

func isRefusal(err error) bool {
	var refusal *Refusal
	return errors.As(err, &refusal)
}
