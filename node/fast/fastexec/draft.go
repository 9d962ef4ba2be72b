package fastexec

import (
	"bytes"
	"math"
	"math/bits"

	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// draft is what a shortcut would write and charge. Nothing happens until it is carried out, so it can be dropped at any step.
type draft struct {
	*Ordinary
	auth, bank storetypes.KVStore // neither charges gas
	prices     storetypes.GasConfig

	gas    uint64
	writes []write
}

type write struct {
	store      storetypes.KVStore
	key, value []byte
}

func (o *Ordinary) draft(ctx *sdk.Context) *draft {
	stores := ctx.MultiStore()
	return &draft{Ordinary: o, auth: stores.GetKVStore(o.authKey), bank: stores.GetKVStore(o.bankKey), prices: ctx.KVGasConfig(), writes: make([]write, 0, 6)}
}

// charge stops at the most that gas can be, which no meter has room for.
func (d *draft) charge(price uint64, count int) {
	over, cost := bits.Mul64(price, uint64(count))
	sum, carry := bits.Add64(d.gas, cost, 0)
	if d.gas = sum; over+carry > 0 {
		d.gas = math.MaxUint64
	}
}

// read is charged as so many reads.
func (d *draft) read(store storetypes.KVStore, key []byte, times int) (value []byte) {
	for _, w := range d.writes {
		if w.store == store && bytes.Equal(w.key, key) {
			value = w.value
		}
	}
	if value == nil {
		value = store.Get(key)
	}
	d.charge(d.prices.ReadCostFlat, times)
	d.charge(d.prices.ReadCostPerByte, times*(len(key)+len(value)))
	return value
}

// has looks in the store of x/auth.
func (d *draft) has(key []byte) bool {
	d.charge(d.prices.HasCost, 1)
	return d.auth.Has(key)
}

func (d *draft) write(store storetypes.KVStore, key, value []byte) {
	d.charge(d.prices.WriteCostFlat, 1)
	d.charge(d.prices.WriteCostPerByte, len(key)+len(value))
	d.writes = append(d.writes, write{store, key, value})
}

// carryOut does nothing if the gas would run out, since it matters at which step it does.
func (d *draft) carryOut(meter storetypes.GasMeter) bool {
	if d.gas >= meter.GasRemaining() {
		return false
	}
	meter.ConsumeGas(d.gas, "an ordinary payment")
	for _, w := range d.writes {
		w.store.Set(w.key, w.value)
	}
	return true
}
