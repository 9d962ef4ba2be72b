package ibcclient

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/internal/wait"
)

const (
	rebroadcastEvery = 2 * time.Second
	inclusionTimeout = time.Minute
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

// refusedForNow is how a node of ours that is at the tip passes on the application's refusal of bytes that may be valid later.
var refusedForNow = regexp.MustCompile(`(?s)this node has not kept the transaction, which the application refuses for now \((\S*) (\d+)\): (.*)`)

// Broadcast hands a signed transaction to a mempool. It is no error if the node already has it.
func (c *Chain) Broadcast(ctx context.Context, tx []byte) error {
	refusal, err := callEndpoints(ctx, c, func(ctx context.Context, e *endpoint) (*Refusal, error) {
		// A node of ours may wait for the block, and hold up the account's next transaction. Stock nodes ignore "hasty".
		var result coretypes.ResultBroadcastTx
		_, err := e.plain.Call(ctx, "broadcast_tx_sync", map[string]any{"tx": cmttypes.Tx(tx), "hasty": true}, &result)
		switch {
		case err != nil && strings.Contains(err.Error(), mempool.ErrTxInCache.Error()):
			return nil, nil
		case err != nil && sequenceMismatch.MatchString(err.Error()): // a node of ours gives a code only once another transaction has used it
			return &Refusal{sdkerrors.ErrWrongSequence.Codespace(), sdkerrors.ErrWrongSequence.ABCICode(), err.Error()}, nil
		case err != nil && refusedForNow.MatchString(err.Error()):
			said := refusedForNow.FindStringSubmatch(err.Error())
			code, _ := strconv.ParseUint(said[2], 10, 32)
			return &Refusal{said[1], uint32(code), said[3]}, nil
		case err != nil:
			return nil, err
		case result.Code != abci.CodeTypeOK && strings.Contains(result.Log, noBlockYet):
			return nil, fmt.Errorf("the node seems to have committed no block since it started: %s", result.Log)
		case result.Code != abci.CodeTypeOK:
			return &Refusal{result.Codespace, result.Code, result.Log}, nil
		}
		return nil, nil
	})
	if refusal != nil {
		return refusal
	}
	return err
}

// Await waits for a broadcast transaction to be in a block. It offers the transaction again now and
// then, which both survives the death of the node that held it and reveals that it was evicted.
func (c *Chain) Await(ctx context.Context, tx []byte) (*Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, inclusionTimeout)
	defer cancel()
	hash := cmttypes.Tx(tx).Hash()

	var overtaken error // its sequence is used up: by itself, if the index is only late
	for offered := time.Now(); wait.For(ctx, pollInterval) == nil; {
		receipt, err := c.receipt(ctx, hash)
		if err == nil || isRefusal(err) {
			return receipt, err
		}
		if time.Since(offered) < rebroadcastEvery {
			continue
		}
		offered = time.Now()
		c.Rotate() // an endpoint may take a transaction and pass it on to nobody
		switch err := c.Broadcast(ctx, tx); {
		case errors.Is(err, sdkerrors.ErrWrongSequence) && overtaken != nil:
			// Not a Refusal: we cannot be sure that it had no effect.
			return nil, fmt.Errorf("%s: transaction %X was not seen in a block: %s", c.id, hash, err.Error())
		case errors.Is(err, sdkerrors.ErrWrongSequence):
			overtaken = err
		case isRefusal(err):
			return nil, err
		}
	}
	return nil, fmt.Errorf("%s: transaction %X is in no block yet: %w", c.id, hash, ctx.Err())
}

func (c *Chain) receipt(ctx context.Context, hash []byte) (*Receipt, error) {
	tx, err := callEndpoints(ctx, c, func(ctx context.Context, e *endpoint) (committedTx, error) {
		tx, err := e.tx(ctx, hash)
		switch {
		case err == nil && tx.Height == 0:
			err = errors.New("the answer names no block")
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
var tooLarge = regexp.MustCompile(`(?i)tx size is too big|tx too large|transaction is too large|request body too large|status: 413`)

// IsTooLarge reports whether a transaction was turned away for its size in bytes.
func IsTooLarge(err error) bool { return err != nil && tooLarge.MatchString(err.Error()) }

// FoundNoRoom reports whether a transaction was turned away by a mempool that is full.
func FoundNoRoom(err error) bool {
	return err != nil && (strings.Contains(err.Error(), "mempool is full") || strings.Contains(err.Error(), "mempool has no room"))
}

func isRefusal(err error) bool {
	var refusal *Refusal
	return errors.As(err, &refusal)
}
