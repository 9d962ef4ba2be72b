package courier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	sdkmath "cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
)

// saidFor is how long an endpoint's word on the balance counts. An honest one that is away for less leaves a liar no opening.
const saidFor = time.Hour

// ErrThinReserve is of an account that can pay for a handoff, unless an endpoint lies.
var ErrThinReserve = errors.New("a lying endpoint could leave it too little for the handoff header")

// balance is what an account can buy, before its transaction with the given sequence.
type balance struct{ gas, sequence uint64 }

// said is an endpoint's word on a balance.
type said struct {
	balance
	at time.Time
}

// reading is what all the endpoints' words come to.
type reading struct {
	balance
	sure     bool // it is proven, or every endpoint has had its say
	disputed bool // it is the lowest of several, and not proven
}

// watchFunds warns of an empty account before it is needed, which may be only once.
func (h *host) watchFunds(ctx context.Context, line *line) {
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		err := h.checkFunds(ctx)
		if pause = surveyEvery; err != nil || !h.funds.covers(keptGas) {
			pause = troubledPace
		}
		if risk := riskOf(err); err == nil || risk.Cause == NoFunds { // the links report the rest
			line.report(cmp.Or(risk, h.priceRisk()))
		}
	}
}

// checkFunds goes by the lowest balance that any endpoint gives, or a liar could have the account emptied.
// If they differ it seeks a proof, or a liar could have nothing paid for.
func (h *host) checkFunds(ctx context.Context) error {
	if err := h.askBalances(ctx); err != nil {
		return err
	}
	r := h.lowestBalance()
	if r.disputed {
		if proven, err := h.provenBalance(ctx); err == nil {
			r = reading{balance: proven, sure: true}
		}
	}
	h.hear(r)

	var trouble error
	switch wanted := h.funds.wanted(r.balance); {
	case r.gas <= reserveGas: // even where gas is free, an account does not exist until it has been sent something
		trouble = fmt.Errorf("%s needs more than %s: %w", h.sender.Address(), h.priceOf(reserveGas), sdkerrors.ErrInsufficientFunds)
	case r.gas < wanted:
		trouble = fmt.Errorf("%s needs %s, or %w", h.sender.Address(), h.priceOf(wanted), ErrThinReserve)
	}
	if trouble != nil && r.disputed {
		return fmt.Errorf("%w (by the lowest balance that its endpoints give: they differ, and none is proven)", trouble)
	}
	return trouble
}

// askBalances fails only if every endpoint does.
func (h *host) askBalances(ctx context.Context) error {
	first := len(h.said) == 0
	if first {
		h.said = make([]said, h.chain.Endpoints())
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	var failures []error
	for i := range h.said {
		asking.Go(func() {
			b, err := h.askBalance(h.chain.Only(ctx, i))
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = append(failures, err)
				return
			}
			if h.said[i] = (said{b, time.Now()}); first { // nothing limits spending until then, so it cannot wait for one that hangs
				h.hear(reading{balance: h.lowestBalance().balance})
			}
		})
	}
	if asking.Wait(); len(failures) < len(h.said) {
		return nil
	}
	return errors.Join(failures...)
}

// askBalance reads the sequence first, so that a fee which is paid meanwhile is counted twice and not missed.
func (h *host) askBalance(ctx context.Context) (b balance, _ error) {
	account, err := authtypes.NewQueryClient(h.chain).AccountInfo(ctx, &authtypes.QueryAccountInfoRequest{Address: h.sender.Address()})
	if err != nil && !ibcclient.IsNotFound(err) {
		return b, err
	}
	if info := account.GetInfo(); info != nil {
		b.sequence = info.Sequence
	}
	response, err := banktypes.NewQueryClient(h.chain).Balance(ctx,
		&banktypes.QueryBalanceRequest{Address: h.sender.Address(), Denom: h.price.Denom})
	if coin := response.GetBalance(); coin != nil && !coin.Amount.IsNil() {
		b.gas = gasFor(coin.Amount, h.price.Amount)
	}
	return b, err
}

func (h *host) lowestBalance() (lowest reading) {
	heard := 0
	for _, s := range h.said {
		if time.Since(s.at) > saidFor {
			continue
		}
		if heard++; heard == 1 {
			lowest.balance = s.balance
		}
		lowest.disputed = lowest.disputed || s.balance != lowest.balance
		lowest.balance = balance{min(lowest.gas, s.gas), min(lowest.sequence, s.sequence)}
	}
	lowest.sure = heard == len(h.said)
	return lowest
}

func (h *host) hear(r reading) {
	if h.price.Amount.IsPositive() {
		h.funds.hear(r)
	}
}

func (h *host) priceOf(gas uint64) sdk.Coin {
	return ibcclient.PriceOf(gas, h.price)
}

// gasFor is how much gas an amount buys, up to more than any budget.
func gasFor(amount sdkmath.Int, price sdkmath.LegacyDec) uint64 {
	const plenty = 1 << 60
	if !amount.IsPositive() {
		return 0
	}
	if amount.GTE(price.MulInt64(plenty).TruncateInt()) {
		return plenty
	}
	return sdkmath.LegacyNewDecFromInt(amount).Quo(price).TruncateInt().Uint64()
}
