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

	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"example.org/changeover/internal/pace"
	"example.org/changeover/internal/wait"
)

const (
	sequenceAttempts = 8
	defaultMaxGas    = 100_000_000
)

// AccountOptions say how an account pays and is named. Each zero value means its default.
type AccountOptions struct {
	GasPrice sdk.DecCoin // no fee
	MaxGas   uint64      // 100 million: an endpoint's estimate can cost no more than this
	Prefix   string      // "cosmos"
	Memo     string
	// Lifetime is after how many blocks a transaction expires: never, by default. No mempool lets one be replaced, so
	// one that an endpoint takes and the validators do not would hold up the account for good.
	Lifetime uint64
}

// Account signs and submits transactions with one key. Concurrent calls share a block. It follows
// the chain's word on its sequence, so it survives restarts and others using the same key.
type Account struct {
	chain   *Chain
	key     cryptotypes.PrivKey
	address string
	options AccountOptions

	mu       sync.Mutex // held from signing until a mempool has the transaction
	known    bool
	number   uint64
	sequence uint64

	poll      sequencePoll
	lifetimes lifetimes
}

// NewAccount prepares to sign for key on chain. It does no I/O.
func NewAccount(chain *Chain, key cryptotypes.PrivKey, options AccountOptions) (*Account, error) {
	address, err := bech32.ConvertAndEncode(cmp.Or(options.Prefix, "cosmos"), key.PubKey().Address())
	if err != nil {
		return nil, err
	}
	options.MaxGas = cmp.Or(options.MaxGas, defaultMaxGas)
	return &Account{chain: chain, key: key, address: address, options: options}, nil
}

// Address is the account's bech32 address.
func (a *Account) Address() string { return a.address }

// Submit implements [Submitter]. It simulates first, so what is bound to fail costs nothing.
func (a *Account) Submit(ctx context.Context, msgs ...sdk.Msg) (*Receipt, error) {
	return a.SubmitWithGas(ctx, 0, msgs...)
}

// SubmitWithGas is Submit with a gas limit in place of the simulation, unless gas is zero.
func (a *Account) SubmitWithGas(ctx context.Context, gas uint64, msgs ...sdk.Msg) (*Receipt, error) {
	draft := Tx{ChainID: a.chain.id, Msgs: msgs, Memo: a.options.Memo, Gas: gas}
	for attempt := 1; ; attempt++ {
		tx, sequence, err := a.broadcast(ctx, draft)
		if err != nil {
			return nil, err
		}
		tip, sentAt := a.lifetimes.tip.Load(), a.lifetimes.signedAt.Load()
		receipt, err := a.chain.await(ctx, tx, a.byEffect(ctx, sequence))
		a.noteFate(ctx, tip, sentAt, sequence, err)
		if !errors.Is(err, sdkerrors.ErrWrongSequence) || attempt == sequenceAttempts {
			return receipt, err
		}
		// A block had it out of order, so it did nothing. The same bytes would be taken for a replay.
		draft.Memo += " "
	}
}

func (a *Account) broadcast(ctx context.Context, draft Tx) (_ []byte, sequence uint64, _ error) {
	ctx = pace.As(ctx, pace.Vital) // all the account's other work waits for it
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := a.load(ctx); err != nil {
		return nil, 0, err
	}
	for attempt := 1; ; attempt++ {
		tx, err := a.sign(ctx, draft)
		if err == nil {
			err = a.chain.Broadcast(ctx, tx)
		}
		if err == nil {
			a.sequence++
			return tx, a.sequence - 1, nil
		}
		expected, clash := expectedSequence(err)
		if !clash && ranMidBlock(err) {
			expected, clash = a.sequence, true
		}
		if !clash || attempt == sequenceAttempts {
			a.known = false // in case it was the account number that an endpoint got wrong
			return nil, 0, err
		}
		a.sequence = expected
		if err := wait.For(ctx, time.Duration(attempt-1)*pollInterval); err != nil {
			return nil, 0, err
		}
	}
}

func (a *Account) load(ctx context.Context) error {
	if a.known {
		return nil
	}
	info, err := a.info(ctx)
	if err != nil {
		return err
	}
	a.known, a.number, a.sequence = true, info.AccountNumber, max(a.sequence, info.Sequence)
	return nil
}

func (a *Account) info(ctx context.Context) (*authtypes.BaseAccount, error) {
	response, err := authtypes.NewQueryClient(a.chain).AccountInfo(ctx, &authtypes.QueryAccountInfoRequest{Address: a.address})
	if err != nil {
		return nil, fmt.Errorf("account %s: %w", a.address, err)
	}
	if response.Info == nil {
		return nil, fmt.Errorf("account %s: empty answer", a.address)
	}
	return response.Info, nil
}

func (a *Account) sign(ctx context.Context, tx Tx) ([]byte, error) {
	tx.AccountNumber, tx.Sequence = a.number, a.sequence
	if err := a.setTimeout(ctx, &tx); err != nil {
		return nil, err
	}
	if tx.Gas == 0 {
		trial, err := a.try(ctx, tx)
		if err != nil {
			return nil, err
		}
		trial.GasLimit = min(max(trial.GasLimit, leastGas(ctx)), a.options.MaxGas)
		if err := trial.review(ctx); err != nil {
			return nil, err
		}
		tx.Gas = trial.GasLimit
	}
	tx.Fee = a.feeFor(tx.Gas)
	return tx.Sign(a.key)
}

func (a *Account) try(ctx context.Context, tx Tx) (Trial, error) {
	if gas := givenGas(ctx); gas > 0 {
		return Trial{Msgs: tx.Msgs, GasUsed: gas, GasLimit: gas, Sequence: tx.Sequence}, nil
	}
	tx.Fee = a.feeFor(1) // paying a fee takes gas too, however small it is
	draft, err := tx.Sign(a.key)
	if err != nil {
		return Trial{}, err
	}
	simulated, err := a.chain.simulate(ctx, draft)
	return simulated.trialOf(tx, a.options.MaxGas), err
}

func (a *Account) feeFor(gas uint64) sdk.Coins {
	price := a.options.GasPrice
	if price.Denom == "" {
		return nil
	}
	if fee := PriceOf(gas, price); fee.IsPositive() {
		return sdk.Coins{fee}
	}
	return nil
}

// ranMidBlock reports whether a stock node failed to make an account, as for a new recipient, between a block's execution and its commit.
// It then has the block's accounts, but remembers the next account number from before them. Only the stack tells, since the transfer module panics again over the first.
func ranMidBlock(err error) bool {
	return errors.Is(err, sdkerrors.ErrPanic) && strings.Contains(err.Error(), ".SetAccount(")
}

var sequenceMismatch = regexp.MustCompile(`account sequence mismatch, expected (\d+)`)

// expectedSequence reads from a refusal the sequence that the node wanted. Unlike a query, that
// counts the transactions in its mempool.
func expectedSequence(err error) (uint64, bool) {
	match := sequenceMismatch.FindStringSubmatch(err.Error())
	if match == nil {
		return 0, false
	}
	sequence, err := strconv.ParseUint(match[1], 10, 64)
	return sequence, err == nil
}
