package payroll

import (
	"context"
	"slices"
	"strings"

	"cosmossdk.io/math"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/types"
)

// EventPaid is the type of the block event for each transfer to a payee. Its attributes are payee, validator and amount.
// It is not a typed event, whose values a search would have to give in JSON's quotes.
const EventPaid = "signer_paid"

var feeCollector = authtypes.NewModuleAddress(authtypes.FeeCollectorName)

// CheckPayee refuses an account that could never be paid. To name none is allowed.
func (p *Payroll) CheckPayee(payee string) error {
	if payee == "" {
		return nil
	}
	account, err := sdk.AccAddressFromBech32(payee)
	if err == nil && (p.cfg.Bank.BlockedAddr(account) || account.Equals(Account)) {
		return sdkerrors.ErrUnauthorized.Wrapf("%s may not be paid", payee)
	}
	return err
}

// PayLastCommit gives a share of the collected fees to those who voted in the last commit, by power, and disposes of the rest.
// The part of the absent goes with the rest, so nobody gains by leaving another's vote out.
//
// At most [PaidPerBlock] payees get a transfer in a block. If there are more, their pay waits in [Account] for their turn.
func (p *Payroll) PayLastCommit(ctx sdk.Context, share types.Fraction, who types.Identities) error {
	var pot sdk.Coins
	var roll types.Roll
	absent := handoff.AddressSet{}
	if share.Numerator > 0 && handoff.Fraction(share).IsShare() {
		pot = share.Of(p.Collected(ctx))
		for _, vote := range ctx.VoteInfos() {
			enrol(&roll, vote.Validator.Address, vote.Validator.Power, who)
			if vote.BlockIdFlag == cmtproto.BlockIDFlagAbsent {
				absent[types.AddressOf(vote.Validator.Address)] = true
			}
		}
	}
	accrued, err := p.accrue(ctx, pot, roll, absent)
	if err == nil && !accrued {
		_, err = p.share(ctx, pot, roll, absent, p.from(feeCollector))
	}
	if err != nil || p.cfg.PayRest == nil {
		return err
	}
	return p.cfg.PayRest(ctx)
}

// PayBonus shares an amount from the community pool among signers by power, and says what it paid.
func (p *Payroll) PayBonus(ctx sdk.Context, amount sdk.Coins, signers handoff.Set, who types.Identities) (sdk.DecCoins, error) {
	if p.cfg.PayFromPool == nil {
		return nil, nil
	}
	var roll types.Roll
	for _, signer := range signers {
		enrol(&roll, signer.Address[:], signer.Power, who)
	}
	paid, err := p.share(ctx, amount, roll, nil, p.cfg.PayFromPool)
	return sdk.NewDecCoinsFromCoins(paid...), err
}

// Collected is what the fee collector holds.
func (p *Payroll) Collected(ctx sdk.Context) sdk.Coins {
	return p.cfg.Bank.GetAllBalances(ctx, feeCollector)
}

// PayFromFees gives one validator an amount from the fee collector, if it has a payee.
func (p *Payroll) PayFromFees(ctx sdk.Context, amount sdk.Coins, validator handoff.Address, who types.Identities) error {
	var roll types.Roll
	enrol(&roll, validator[:], 1, who)
	_, err := p.share(ctx, amount, roll, nil, p.from(feeCollector))
	return err
}

func enrol(roll *types.Roll, address []byte, power int64, who types.Identities) {
	roll.TotalPower += power
	if payee := who[types.AddressOf(address)].Payee; payee != "" && power > 0 {
		roll.Earners = append(roll.Earners, types.Earner{Address: address, Power: power, Payee: payee})
	}
}

// share pays all who were there at once.
func (p *Payroll) share(ctx sdk.Context, amount sdk.Coins, roll types.Roll, absent handoff.AddressSet, send sender) (total sdk.Coins, _ error) {
	for _, earner := range roll.Earners {
		due := types.Portion(amount, earner.Power, roll.TotalPower)
		if absent[types.AddressOf(earner.Address)] || due.IsZero() {
			continue
		}
		err := p.update(ctx, earner, func(earnings *types.Earnings) {
			total = total.Add(p.pay(ctx, earner, due, earnings, send)...)
		})
		if err != nil {
			return nil, err
		}
	}
	return total, nil
}

type sender = func(ctx context.Context, amount sdk.Coins, to sdk.AccAddress) error

func (p *Payroll) from(account sdk.AccAddress) sender {
	return func(ctx context.Context, amount sdk.Coins, to sdk.AccAddress) error {
		return p.cfg.Bank.SendCoins(ctx, account, to, amount)
	}
}

// pay lets one who cannot be paid go without, so that it holds up neither the others nor the block.
func (p *Payroll) pay(ctx sdk.Context, earner types.Earner, due sdk.Coins, earnings *types.Earnings, send sender) (paid sdk.Coins) {
	payee := strings.ToLower(earner.Payee) // as an indexer will be asked for it
	err := p.CheckPayee(payee)
	if err == nil {
		paid, err = tryEach(ctx, send, due, sdk.MustAccAddressFromBech32(payee))
	}
	if !paid.IsZero() {
		ctx.EventManager().EmitEvent(sdk.NewEvent(EventPaid, sdk.NewAttribute("payee", payee),
			sdk.NewAttribute("validator", sdk.ConsAddress(earner.Address).String()), sdk.NewAttribute(sdk.AttributeKeyAmount, paid.String())))
	}
	if err != nil {
		ctx.Logger().Error("a validator could not be paid", "module", "x/"+types.ModuleName, "payee", payee, "err", err)
	}
	record := earnings.Paid.Add(slices.DeleteFunc(slices.Clone(paid), vast)...)
	if len(record) > maxDenoms {
		record = slices.DeleteFunc(record, func(coin sdk.Coin) bool { return earnings.Paid.AmountOf(coin.Denom).IsZero() })
	}
	earnings.Paid = record
	return paid
}

// tryEach sends what it can. Anyone can pay a fee in a token whose issuer restricts it, and that must not hold the others up.
func tryEach(ctx sdk.Context, send sender, amount sdk.Coins, to sdk.AccAddress) (sent sdk.Coins, err error) {
	if err = try(ctx, send, amount, to); err == nil {
		return amount, nil
	}
	return slices.DeleteFunc(slices.Clone(amount), func(coin sdk.Coin) bool { return len(amount) == 1 || try(ctx, send, sdk.Coins{coin}, to) != nil }), err
}

// try leaves no trace of a transfer that fails.
func try(ctx sdk.Context, send sender, amount sdk.Coins, to sdk.AccAddress) error {
	trial, keep := ctx.CacheContext()
	err := send(trial, amount, to)
	if err == nil {
		keep()
	}
	return err
}

func (p *Payroll) update(ctx sdk.Context, earner types.Earner, change func(*types.Earnings)) error {
	earnings, err := stored.OrZero(p.earnings.Get(ctx, earner.Address))
	if err != nil {
		return err
	}
	earnings.Address = earner.Address
	change(&earnings)
	return p.earnings.Set(ctx, earner.Address, earnings)
}

// vast reports whether one such amount in each block could ever add up to the 256 bits at which the SDK panics. Anyone can mint a token of their own.
func vast(coin sdk.Coin) bool { return coin.Amount.BigIntMut().BitLen() > math.MaxBitLen-64 }
