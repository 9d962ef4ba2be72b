package fastexec

import (
	"bytes"
	"slices"
	"strconv"
	"unicode/utf8"

	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/holiman/uint256"

	"example.org/changeover/node/internal/mempool/typed"
)

// This file has all that the ledger knows of x/bank: how it stores a balance, and what it does to send a coin.

type denom struct {
	name  string
	index uint32
	valid bool

	// What the bank said, if it has been asked whether the coin may be sent, and what it charged for saying so.
	asked, sendable bool
	gas             uint64
}

func isValidDenom(name []byte) bool {
	return sdk.ValidateDenom(string(name)) == nil && utf8.Valid(name) && bytes.IndexByte(name, 0) < 0 // which ends it in the index of holders
}

func (l *ledger) denom(name []byte) *denom {
	d := l.denoms[string(name)]
	if d == nil {
		d = &denom{name: string(name), index: uint32(len(l.denoms))}
		d.valid = isValidDenom(name)
		l.denoms[d.name] = d
	}
	return d
}

func (l *ledger) isSendable(bank bankkeeper.SendKeeper, name []byte) bool {
	d := l.denom(name)
	if d.valid && !d.asked {
		meter := storetypes.NewInfiniteGasMeter()
		d.sendable = bank.IsSendEnabledCoins(l.ctx.WithGasMeter(meter), sdk.Coin{Denom: d.name}) == nil
		d.asked, d.gas = true, meter.GasConsumed()
	}
	l.charge(d.gas, 1)
	return d.sendable
}

type holding struct {
	owner typed.Address
	denom uint32
}

type balance struct {
	key     []byte // in the store
	size    int    // of its value there; 0 if there is none
	denom   *denom
	amount  uint256.Int
	written bool
}

func balanceKey(owner typed.Address, denom []byte) []byte {
	return slices.Concat(banktypes.BalancesPrefix, []byte{byte(len(owner))}, owner[:], denom)
}

// digits appends nothing for 0, which is not stored.
func (b *balance) digits(to []byte) []byte {
	switch {
	case b.amount.IsZero():
		return to
	case b.amount.IsUint64():
		return strconv.AppendUint(to, b.amount.Uint64(), 10)
	default:
		return append(to, b.amount.Dec()...)
	}
}

// store also writes the index of a denomination's holders.
func (b *balance) store(bank storetypes.KVStore, owner typed.Address) {
	holder := slices.Concat(banktypes.DenomAddressPrefix, []byte(b.denom.name), []byte{0, byte(len(owner))}, owner[:])
	if b.amount.IsZero() {
		bank.Delete(holder)
		bank.Delete(b.key)
		return
	}
	bank.Set(holder, []byte{})
	bank.Set(b.key, b.digits(make([]byte, 0, b.size)))
}

// getBalance returns nil for one that is stored in some older way.
func (l *ledger) getBalance(owner typed.Address, d *denom) *balance {
	b := l.balances[holding{owner, d.index}]
	if b == nil {
		key := balanceKey(owner, []byte(d.name))
		encoded := l.bank.Get(key)
		amount, ok := typed.ParseAmount(encoded)
		if encoded != nil && !ok {
			return nil
		}
		b = &balance{key: key, size: len(encoded), denom: d, amount: amount}
		l.balances[holding{owner, d.index}] = b
	}
	l.chargeReads(1, len(b.key)+b.size)
	return b
}

// change is false if the balance would overflow, or be negative.
func (l *ledger) change(b *balance, operate func(z, x, y *uint256.Int) (*uint256.Int, bool), by *uint256.Int) bool {
	if b == nil {
		return false
	}
	l.amounts = append(l.amounts, former[balance]{b, *b})
	_, overflow := operate(&b.amount, &b.amount, by)
	var room [20]byte
	if b.size, b.written = len(b.digits(room[:0])), true; b.size == 0 {
		l.charge(l.prices.DeleteCost, 2)
	} else {
		l.chargeWrite(len(b.key) + 1) // the index has the same parts in its key, a byte between them, and no value
		l.chargeWrite(len(b.key) + b.size)
	}
	return !overflow
}

// send follows the keeper's SendCoins. It is false if that would fail, or would open an account.
func (l *ledger) send(from, to typed.Address, coin *typed.Coin) bool {
	return l.move(from, to, coin) && l.hasAccount(to)
}

// move is SendCoins as far as the balances go.
func (l *ledger) move(from, to typed.Address, coin *typed.Coin) bool {
	sender, d := l.account(from), l.denom(coin.Denom)
	l.getAccount(sender, 1) // for coins that are locked
	return sender.isPlain() && d.valid &&
		l.change(l.getBalance(from, d), (*uint256.Int).SubOverflow, &coin.Amount) &&
		l.change(l.getBalance(to, d), (*uint256.Int).AddOverflow, &coin.Amount)
}
