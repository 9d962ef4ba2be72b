package pool

import (
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/holiman/uint256"
)

// purse is an account's balance of one denomination.
type purse struct{ account, denom string }

// fee is one coin of what a transaction pays.
type fee struct {
	purse
	amount uint256.Int
}

// feesOf is for a transaction that the ante handler has accepted, so that a granter has agreed to pay.
func feesOf(tx sdk.Tx) (fees []fee) {
	paying, ok := tx.(sdk.FeeTx)
	if !ok || len(paying.GetFee()) == 0 { // as a heartbeat's is, which has no payer
		return nil
	}
	payer := paying.FeeGranter()
	if len(payer) == 0 {
		payer = paying.FeePayer()
	}
	for _, coin := range paying.GetFee() {
		if amount, overflow := uint256.FromBig(coin.Amount.BigInt()); coin.IsPositive() && !overflow {
			fees = append(fees, fee{purse{string(payer), coin.Denom}, *amount})
		}
	}
	return fees
}

// debts are the sums of the fees that wait. They let an account's transactions be checked apart, and in any order.
type debts map[purse]uint256.Int

func (d debts) change(fees []fee, operate func(z, x, y *uint256.Int) *uint256.Int) {
	for _, f := range fees {
		owed := d[f.purse]
		if d[f.purse] = *operate(&owed, &owed, &f.amount); owed.IsZero() {
			delete(d, f.purse)
		}
	}
}

// refuse has the ante handler's words, unless each purse's funds cover its fee as well as what it owes.
func (d debts) refuse(fees []fee, funds []uint256.Int) error {
	for i, f := range fees {
		var left uint256.Int
		if owed := d[f.purse]; owed.Lt(&funds[i]) {
			left.Sub(&funds[i], &owed)
		}
		if left.Lt(&f.amount) {
			return sdkerrors.ErrInsufficientFunds.Wrapf("spendable balance %s%s is smaller than %s%s: insufficient funds", left.Dec(), f.denom, f.amount.Dec(), f.denom)
		}
	}
	return nil
}
