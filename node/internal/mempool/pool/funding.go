package pool

import (
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/holiman/uint256"

	"example.org/changeover/node/internal/mempool/typed"
)

// Any earlier transaction may bring the coins that a later one spends, and that one would lose its fee if it came first. So a block
// takes a transaction out of its turn only if the committed state pays for it. See journal/out-of-turn.md.

// mayGo is that rule. A turn that goes by age brings an entry's turn about, if it has the room.
func (t *turn) mayGo(e *entry) bool {
	if e.class == heartbeats || t.oldestLeft() == e || t.findsPaid(e) {
		return true
	}
	for t.takes == byAge && t.take(t.oldestLeft()) {
		if t.oldestLeft() == e {
			return t.size < t.limit
		}
	}
	return false
}

// findsPaid bounds the work of a pass over a long queue. It asks about every entry once, and again about a block's worth of them.
func (t *turn) findsPaid(e *entry) bool {
	if e.wasUnpaid && t.unpaid > t.blockLimits.enough {
		return false
	}
	paid := t.isPaid(e)
	if !paid && e.wasUnpaid {
		t.unpaid += t.weight(e)
	}
	e.wasUnpaid = !paid
	return paid
}

// oldestLeft returns the entry whose turn it is: the block has all that came before it.
func (p *proposal) oldestLeft() (oldest *entry) {
	for c := protocolTxs; c < classes; c++ {
		left := p.left[c]
		for len(left) > 0 && (left[0].gone || left[0].takenBy == p.queue.proposals) {
			left = left[1:]
		}
		if p.left[c] = left; len(left) > 0 && (oldest == nil || left[0].arrival < oldest.arrival) {
			oldest = left[0]
		}
	}
	return oldest
}

// isPaid reports whether each signer's funds cover what an entry takes, beside all that the block has taken from them so far.
func (p *proposal) isPaid(e *entry) bool {
	takes := takingsOf(e.tx)
	if takes.unknown || e.opaque {
		return false
	} else if len(takes.coins) == 0 {
		return true // its check has found the fee
	}
	for ; p.counted < len(p.chosen); p.counted++ {
		p.spent.charge(p.chosen[p.counted], takingsOf(p.chosen[p.counted].tx))
	}
	for purse, amount := range takes.from(e) {
		if spent, funds := p.spent[purse], p.blockLimits.funds(purse); addUpTo(&amount, &spent).Gt(&funds) {
			return false
		}
	}
	return true
}

func (d debts) charge(e *entry, takes takings) {
	for purse, amount := range takes.from(e) {
		spent := d[purse]
		d[purse] = *addUpTo(&spent, &amount)
	}
}

// addUpTo stops at the largest number.
func addUpTo(sum, more *uint256.Int) *uint256.Int {
	if _, overflow := sum.AddOverflow(sum, more); overflow {
		sum.SetAllOne()
	}
	return sum
}

// spendable is 0 if it cannot be read.
func (v *view) spendable(of purse) (amount uint256.Int) {
	defer func() { _ = recover() }() // the state may have been pruned meanwhile
	held, store := v.balance(of), v.ctx.MultiStore()
	if held.Eq(new(uint256.Int).SetAllOne()) {
		return amount
	}
	if _, plain := typed.ParseAccount(store.GetKVStore(v.accounts).Get(accountKey(of.account))); !plain {
		if vesting, ok := v.account(store, of.account).(interface{ LockedCoins(time.Time) sdk.Coins }); ok {
			if _, short := held.SubOverflow(&held, uint256.MustFromBig(vesting.LockedCoins(v.ctx.BlockTime()).AmountOf(of.denom).BigInt())); short {
				return amount
			}
		}
	}
	return held
}
