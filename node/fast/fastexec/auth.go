package fastexec

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	storetypes "cosmossdk.io/store/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/node/internal/mempool/typed"
)

// This file has all that the ledger knows of x/auth: how it stores an account, and what its ante handler does.

const (
	baseAccountURL   = typed.BaseAccountURL
	moduleAccountURL = "/cosmos.auth.v1beta1.ModuleAccount"
)

type account struct {
	key  []byte // in the store
	size int    // of its value there; 0 if there is none

	// The rest is zero unless it is a BaseAccount, canonically encoded. Other kinds may have coins locked.
	name, packedKey  []byte
	number, sequence uint64
	written          bool
}

func readAccount(auth storetypes.KVStore, address typed.Address) account {
	key := slices.Concat(authtypes.AddressStoreKeyPrefix, address[:])
	encoded := auth.Get(key)
	base, _ := typed.ParseAccount(encoded)
	return account{key: key, size: len(encoded), name: base.Name, packedKey: base.PackedKey, number: base.Number, sequence: base.Sequence}
}

func (a *account) isPlain() bool { return a.name != nil }

// sizes are those of the BaseAccount, and of the Any around it.
func (a *account) sizes() (base, packed int) {
	base = typed.SizeOfBytes(len(a.name)) + typed.SizeOfBytes(len(a.packedKey)) + typed.SizeOfUint(a.number) + typed.SizeOfUint(a.sequence)
	return base, typed.SizeOfBytes(len(baseAccountURL)) + typed.SizeOfBytes(base)
}

// store also writes the index by number.
func (a *account) store(auth storetypes.KVStore) {
	base, packed := a.sizes()
	encoded := typed.AppendBytes(make([]byte, 0, packed), 1, baseAccountURL)
	encoded = protowire.AppendVarint(protowire.AppendTag(encoded, 2, protowire.BytesType), uint64(base))
	encoded = typed.AppendBytes(typed.AppendBytes(encoded, 1, a.name), 2, a.packedKey)
	auth.Set(a.key, typed.AppendUint(typed.AppendUint(encoded, 3, a.number), 4, a.sequence))
	auth.Set(binary.BigEndian.AppendUint64(slices.Clip(authtypes.AccountNumberStoreKeyPrefix), a.number), a.address())
}

func (a *account) address() []byte { return slices.Clip(a.key[len(authtypes.AddressStoreKeyPrefix):]) }

// account charges nothing.
func (l *ledger) account(address typed.Address) *account {
	a := l.accounts[address]
	if a == nil {
		a = new(readAccount(l.auth, address))
		l.accounts[address] = a
	}
	return a
}

// getAccount charges for so many calls of the keeper's GetAccount.
func (l *ledger) getAccount(a *account, times int) { l.chargeReads(times, len(a.key)+a.size) }

func (l *ledger) hasAccount(address typed.Address) bool {
	l.charge(l.prices.HasCost, 1)
	return l.account(address).size > 0
}

// openAccount leaves that to the keeper, since each release of the SDK numbers accounts in its own way. The keeper
// touches no key that the ledger has changed.
func (l *ledger) openAccount(keeper banktypes.AccountKeeper, address typed.Address, txIndex int) bool {
	if keeper == nil {
		return false
	}
	l.opening = l.ctx.MultiStore().CacheMultiStore()
	meter := storetypes.NewInfiniteGasMeter()
	ctx := cosmos.AtMessage(l.ctx, txIndex, 0).WithMultiStore(l.opening).WithGasMeter(meter)
	keeper.SetAccount(ctx, keeper.NewAccountWithAddress(ctx, address[:]))
	l.charge(meter.GasConsumed(), 1)
	delete(l.accounts, address)
	return true
}

// setAccount follows the keeper's, which reads the old account to take it out of the index, and sees that the new one's place there is free.
func (l *ledger) setAccount(a *account, packedKey []byte, sequence uint64) {
	l.getAccount(a, 1)
	l.charge(l.prices.DeleteCost, 1)
	l.charge(l.prices.HasCost, 1)
	l.chargeWrite(len(authtypes.AccountNumberStoreKeyPrefix) + 8 + len(a.address()))
	l.edit(a, packedKey, sequence)
	l.chargeWrite(len(a.key) + a.size)
}

func (l *ledger) edit(a *account, packedKey []byte, sequence uint64) {
	l.signers = append(l.signers, former[account]{a, *a})
	a.packedKey, a.sequence, a.written = packedKey, sequence, true
	_, a.size = a.sizes()
}

// terms are what the ante handler reads for every transaction.
type terms struct {
	authtypes.Params
	paramsSize int
	collector  *account
	usual      bool
}

func (l *ledger) readTerms() *terms {
	if l.terms == nil {
		encoded := l.auth.Get(authtypes.ParamsKey)
		t := &terms{paramsSize: len(authtypes.ParamsKey) + len(encoded), collector: l.account(l.collector)}
		var collector authtypes.ModuleAccount
		hasCollector := collector.Unmarshal(typed.Unpack(l.auth.Get(t.collector.key), moduleAccountURL)) == nil &&
			collector.BaseAccount != nil && collector.PubKey == nil && collector.Address == l.collectorName()
		t.usual = t.Unmarshal(encoded) == nil && t.TxSigLimit > 0 && hasCollector
		l.terms = t
	}
	return l.terms
}

// ante follows the decorators of the SDK's handler, in a block. It is false if one of them would fail, unless for want of gas.
func (l *ledger) ante(tx *signedTx) bool {
	t, a := l.readTerms(), l.account(tx.Signer)
	if most := l.ctx.ConsensusParams().Block.GetMaxGas(); most > 0 && tx.Gas > uint64(most) ||
		tx.TimeoutHeight > 0 && tx.TimeoutHeight < uint64(l.ctx.BlockHeight()) || !t.usual || uint64(len(tx.Memo)) > t.MaxMemoCharacters ||
		!bytes.Equal(a.name, tx.name) || a.number != tx.number || a.sequence != tx.Sequence || a.sequence == math.MaxUint64 ||
		a.packedKey != nil && !bytes.Equal(a.packedKey, tx.PackedKey) {
		return false
	}
	l.chargeReads(3+min(1, len(tx.Memo)), t.paramsSize) // for the size, the count of signatures, their cost, and a memo
	l.charge(t.TxSizeCostPerByte, len(tx.Bytes))
	l.charge(t.SigVerifyCostSecp256k1, 1)

	l.getAccount(a, 2) // for the fee, and for its key
	if !tx.Fee.Amount.IsZero() {
		if l.getAccount(t.collector, 1); !l.send(tx.Signer, l.collector, &tx.Fee) {
			return false
		}
	}
	if a.packedKey == nil {
		l.setAccount(a, tx.PackedKey, a.sequence)
	}
	l.getAccount(a, 3) // for the signature's cost, for its sequence, and to advance that
	l.setAccount(a, a.packedKey, a.sequence+1)
	return true
}
