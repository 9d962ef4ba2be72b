package payroll

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/address"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/types"
)

// PaidPerBlock bounds the transfers of a block in which the set stays the same.
const PaidPerBlock = 8

// maxDenoms bounds the pot and each record of what was paid, which are written in every block. Fees can be in any token.
const maxDenoms = 32

// Account holds pay until its payee's turn. Nobody has its key.
var Account = sdk.AccAddress(address.Module(types.ModuleName + "/payroll"))

// accrue sets a block's pay aside, and pays those whose turn it is. It writes nothing for anyone else who was there.
// It reports false if that pay is to be shared at once.
func (p *Payroll) accrue(ctx sdk.Context, pot sdk.Coins, roll types.Roll, absent handoff.AddressSet) (bool, error) {
	was, accrual, err := p.accrued(ctx)
	if err != nil {
		return false, err
	}
	continues := sameShares(was, roll) && len(accrual.Pot) <= maxDenoms
	if !continues {
		if err := p.settle(ctx, withPayeesOf(roll, was), accrual); err != nil {
			return false, err
		}
		accrual = types.Accrual{}
	}
	if len(roll.Earners) <= PaidPerBlock || slices.ContainsFunc(pot, vast) || pot.IsZero() && !continues {
		return false, nil
	}

	unearned := roll.TotalPower
	var missed []types.Earner
	for _, earner := range roll.Earners {
		if !absent[types.AddressOf(earner.Address)] {
			unearned -= earner.Power
		} else if !pot.IsZero() {
			missed = append(missed, earner)
		}
	}
	earned := pot.Sub(types.Portion(pot, unearned, roll.TotalPower)...) // rounded up, so that there is enough for all
	if !earned.IsZero() && try(ctx, p.from(feeCollector), earned, Account) != nil {
		return false, nil //nolint:nilerr // a chain that restricts transfers may still allow those to the payees
	}
	accrual.Pot, accrual.Held = accrual.Pot.Add(pot...), accrual.Held.Add(earned...)
	for _, earner := range missed {
		err = errors.Join(err, p.update(ctx, earner, func(e *types.Earnings) { e.Settled = e.Settled.Add(pot...) }))
	}
	for range PaidPerBlock {
		err = errors.Join(err, p.payTurn(ctx, roll.Earners[accrual.Next], roll, &accrual))
		accrual.Next = (accrual.Next + 1) % uint32(len(roll.Earners))
	}
	if !continues || !slices.EqualFunc(was.Earners, roll.Earners, func(a, b types.Earner) bool { return a.Payee == b.Payee }) {
		err = errors.Join(err, p.roll.Set(ctx, roll))
	}
	return true, errors.Join(err, p.accrual.Set(ctx, accrual))
}

func (p *Payroll) payTurn(ctx sdk.Context, earner types.Earner, roll types.Roll, accrual *types.Accrual) error {
	earnings, err := stored.OrZero(p.earnings.Get(ctx, earner.Address))
	due := roll.Owed(earner, *accrual, earnings)
	if err != nil || due.IsZero() {
		return err
	}
	paid := p.pay(ctx, earner, due, &earnings, p.from(Account))
	accrual.Held = accrual.Held.Sub(paid.Min(accrual.Held)...)
	earnings.Address, earnings.Settled = earner.Address, accrual.Pot
	return p.earnings.Set(ctx, earner.Address, earnings)
}

// Settle pays all that is owed, and puts what is left over with the fees. The module calls it when a source has left power.
func (p *Payroll) Settle(ctx sdk.Context) error {
	roll, accrual, err := p.accrued(ctx)
	if err != nil {
		return err
	}
	return p.settle(ctx, roll, accrual)
}

// withPayeesOf gives an earlier roll the payees that its earners have now.
func withPayeesOf(now, was types.Roll) types.Roll {
	payees := make(map[string]string, len(now.Earners))
	for _, earner := range now.Earners {
		payees[string(earner.Address)] = earner.Payee
	}
	was.Earners = slices.Clone(was.Earners)
	for i, earner := range was.Earners {
		was.Earners[i].Payee = cmp.Or(payees[string(earner.Address)], earner.Payee)
	}
	return was
}

func (p *Payroll) settle(ctx sdk.Context, roll types.Roll, accrual types.Accrual) (err error) {
	if len(roll.Earners) == 0 {
		return nil
	}
	for _, earner := range roll.Earners {
		err = errors.Join(err, p.payTurn(ctx, earner, roll, &accrual), p.update(ctx, earner, func(e *types.Earnings) { e.Settled = nil }))
	}
	if !accrual.Held.IsZero() {
		if returned, err := tryEach(ctx, p.from(Account), accrual.Held, feeCollector); err != nil {
			ctx.Logger().Error("what was left of the pay could not be returned", "module", "x/"+types.ModuleName, "amount", accrual.Held.Sub(returned...), "err", err)
		}
	}
	return errors.Join(err, p.roll.Remove(ctx), p.accrual.Remove(ctx))
}

// Paid is all that has been paid for a key's work.
func (p *Payroll) Paid(ctx sdk.Context, validator handoff.Address) (sdk.Coins, error) {
	earnings, err := stored.OrZero(p.earnings.Get(ctx, validator[:]))
	return earnings.Paid, err
}

// Owed is what waits for each key's turn.
func (p *Payroll) Owed(ctx sdk.Context) (map[handoff.Address]sdk.Coins, error) {
	roll, accrual, err := p.accrued(ctx)
	if err != nil {
		return nil, err
	}
	owed := map[handoff.Address]sdk.Coins{}
	for _, earner := range roll.Earners {
		earnings, err := stored.OrZero(p.earnings.Get(ctx, earner.Address))
		if err != nil {
			return nil, err
		}
		owed[types.AddressOf(earner.Address)] = roll.Owed(earner, accrual, earnings)
	}
	return owed, nil
}

func (p *Payroll) accrued(ctx sdk.Context) (types.Roll, types.Accrual, error) {
	roll, rollErr := stored.OrZero(p.roll.Get(ctx))
	accrual, err := stored.OrZero(p.accrual.Get(ctx))
	return roll, accrual, errors.Join(rollErr, err)
}

// sameShares disregards payees. A validator can change its own in every block, which must not have everyone paid.
func sameShares(a, b types.Roll) bool {
	return a.TotalPower == b.TotalPower && slices.EqualFunc(a.Earners, b.Earners, func(a, b types.Earner) bool {
		return bytes.Equal(a.Address, b.Address) && a.Power == b.Power
	})
}
